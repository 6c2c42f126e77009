package records

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// noteRagged lists a name under its covering prefix, unless it is that prefix.
func (s *Shard) noteRagged(k key, name *number.Range) {
	if prefix := rules.CoveringPrefix(*name); prefix != *name {
		s.ragged[prefix] = append(s.ragged[prefix], k)
		s.mostRagged = max(s.mostRagged, len(s.ragged[prefix]))
	}
}

// crowd yields, up to date, the records with name's covering prefix. It is nil if there
// are too few to matter.
func (s *Shard) crowd(name *entry.Name) iter.Seq2[entry.Name, rules.Record] {
	const kinds = 2
	if s.mostRagged+kinds < rules.MaxCrowd {
		return nil
	}
	return func(yield func(entry.Name, rules.Record) bool) {
		prefix := rules.CoveringPrefix(name.Range)
		ragged := s.ragged[prefix]
		if len(ragged)+kinds < rules.MaxCrowd {
			return
		}
		aligned := []key{s.keyOf(&entry.Name{Kind: entry.KindHolding, Range: prefix}), s.keyOf(&entry.Name{Kind: entry.KindAssignment, Range: prefix})}
		others := reader{shard: s} // the shard's own holds the change in hand
		var other entry.Name
		for _, keys := range [][]key{aligned, ragged} {
			for _, k := range slices.Backward(keys) { // the newest are the least likely to be gone
				r := s.seek(k)
				if r.size == 0 {
					continue
				}
				s.nameOf(r, &other)
				if !yield(other, others.current(r, &other, &other.Range)) {
					return
				}
			}
		}
	}
}
