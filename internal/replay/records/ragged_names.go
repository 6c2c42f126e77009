package records

import (
	"iter"
	"math/bits"
	"unsafe"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// raggedNames lists the names that are not prefixes, by the hash of their covering prefix. A
// real registry has millions, nearly all alone in their buckets, so it has no pointers and no prefixes.
type raggedNames struct {
	chains []chain
	// longest is the length of the longest chain.
	longest uint32
}

// A chain has the place of its first record in the table, plus one. The newest comes first.
type chain struct{ first, length uint32 }

// reset empties the lists, for a table with so many places.
func (n *raggedNames) reset(places int) { *n = raggedNames{chains: make([]chain, places/8)} }

func (n *raggedNames) memory() int64 {
	return int64(len(n.chains)) * int64(unsafe.Sizeof(chain{}))
}

// chainOf returns that of a name's covering prefix.
func (s *Shard) chainOf(name *number.Range) *chain {
	host := uint(number.Number{Hi: name.First.Hi ^ name.Last.Hi, Lo: name.First.Lo ^ name.Last.Lo}.BitLen())
	high, low := name.First.Hi>>(max(host, 64)-64), name.First.Lo>>host
	hash := s.plan.Hash(s.plan.Hash(high, uint64(host))^low, uint64(name.Family))
	place, _ := bits.Mul64(hash, uint64(len(s.ragged.chains)))
	return &s.ragged.chains[place]
}

// noteRagged lists a record under its covering prefix, unless its name is that prefix.
func (s *Shard) noteRagged(r *record, name *number.Range) {
	if !name.IsPrefix() {
		n, c := &s.ragged, s.chainOf(name)
		r.next, c.first, c.length = c.first, s.table.placeOf(r)+1, c.length+1
		n.longest = max(n.longest, c.length)
	}
}

// mayBeCrowded reports whether name's bucket may have as many records as a bucket should.
func (s *Shard) mayBeCrowded(name *entry.Name) bool {
	const kinds = 2
	return s.ragged.longest+kinds >= rules.MaxCrowd && s.chainOf(&name.Range).length+kinds >= rules.MaxCrowd
}

// crowd yields, up to date, the records with name's covering prefix. It is nil if there
// are too few to matter.
func (s *Shard) crowd(name *entry.Name) iter.Seq2[entry.Name, rules.Record] {
	if !s.mayBeCrowded(name) {
		return nil
	}
	return func(yield func(entry.Name, rules.Record) bool) {
		prefix := rules.CoveringPrefix(name.Range)
		others := reader{shard: s} // the shard's own holds the change in hand
		var other entry.Name
		for r := range s.bucket(&prefix) {
			if s.nameOf(r, &other); r.size > 0 && !yield(other, others.current(r, s.packedOf(r), &other, &other.Range)) {
				return
			}
		}
	}
}

// bucket yields the records in the table that have a covering prefix, even if they are empty.
func (s *Shard) bucket(prefix *number.Range) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for _, kind := range [...]entry.Kind{entry.KindHolding, entry.KindAssignment} {
			if r := s.seek(s.keyOf(&entry.Name{Kind: kind, Range: *prefix})); r.tag != 0 && !yield(r) {
				return
			}
		}
		var name entry.Name
		for at := s.chainOf(prefix).first; at != 0; at = s.table.records[at-1].next { // the newest are the least likely to be gone
			r := &s.table.records[at-1]
			s.nameOf(r, &name)
			if rules.CoveringPrefix(name.Range) == *prefix && !yield(r) {
				return
			}
		}
	}
}
