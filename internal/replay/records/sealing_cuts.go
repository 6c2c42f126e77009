package records

import (
	"bytes"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// prompt is what a sealer needs to cut and prune records at once, as a replica does.
type prompt struct {
	// names has those in the shard's table, by kind.
	names [2]orderedNames
	// lastTitle is where the latest of them lay.
	lastTitle *title
	sale      sale
	sold      []entry.Name
	// expiring has, by period, the records that had a tombstone which expires then.
	expiring map[uint64][]entry.Name
	// pruneAt is the index of the chunk's first change, until that is reached.
	pruneAt uint64
}

// A sale is a transfer whose records are yet to be cut. One can move many ranges, and each cut copies a record.
type sale struct {
	// numbers span all that it moved, and are zero if there is none.
	numbers          number.Range
	ranges           []number.Range
	index            uint64
	dropsAssignments bool
	// whole is the one title that it moved, or nil.
	whole *title
}

func (s *sale) drops(kind entry.Kind) bool { return kind != entry.KindAssignment || s.dropsAssignments }

func (s *sale) cutsIn(r number.Range) int { return len(spans.Overlapping(s.ranges, r)) }

func newPrompt() prompt { return prompt{names: noNames(), expiring: map[uint64][]entry.Name{}} }

func noNames() [2]orderedNames { return [...]orderedNames{newOrderedNames(0), newOrderedNames(1)} }

// memory is about the bytes of its names. z may be nil.
func (z *sealer) memory() int64 {
	if z == nil {
		return 0
	}
	return z.names[0].memory() + z.names[1].memory()
}

func (z *sealer) index(name *entry.Name) {
	u := &z.shard.upper
	z.names[name.Kind].add(&name.Range)
	if z.lastTitle = u.covering(&name.Range, z.lastTitle); z.lastTitle == nil {
		u.unbound(name.Range)
	}
}

func (u *upper) unbound(r number.Range) {
	for t := range u.titles.Overlapping(r) {
		t.Value.bounded = false
	}
}

// noteMove is told of a stage.Moved before the titles are.
func (z *sealer) noteMove(e *stage.Effect) {
	u := &z.shard.upper
	next := sale{numbers: e.Numbers, ranges: z.sale.ranges[:0], index: e.Index, dropsAssignments: e.Flag}
	if u.near = u.titles.Find(e.Numbers, u.near[:0]); len(u.near) == 1 && u.near[0].Range == e.Numbers {
		next.whole = u.near[0]
	} else {
		u.unbound(e.Numbers) // titles that begin elsewhere will take their place
	}
	if earlier := z.sale.numbers; earlier.Family != 0 { // the ranges of one transfer ascend
		next.numbers.First, next.whole, next.ranges = earlier.First, nil, z.sale.ranges
	}
	next.ranges = append(next.ranges, e.Numbers)
	z.sale, z.due = next, min(z.due, e.Index+1)
}

// cutSold cuts the records of a transfer before index.
func (z *sealer) cutSold(index uint64) {
	s, sale := z.shard, z.sale
	if sale.numbers.Family == 0 || sale.index >= index {
		return
	}
	z.sale.numbers = number.Range{}
	for _, name := range z.overlapping(&sale) {
		if !sale.drops(name.Kind) {
			continue
		}
		r, _ := s.find(&name)
		if part, _ := name.Range.Intersect(sale.numbers); r.size > 0 {
			const eachFound = 256 // bytes take about as long as the search
			was := s.packedOf(r)
			// Each range that was moved may add a copy of the fields, in a step that nothing can stop.
			if z.spend(eachFound + len(was)*sale.cutsIn(part)); z.hasGivenUp() {
				return
			}
			is := s.reader.current(r, was, &name, &part)
			if s.plan.CostLimit.Counts(sale.index) {
				s.plan.CostLimit.SpendWithCopies(stage.Cost{Reads: int64(len(is)) / stage.BytesPerRead}, growth(&name, was, is))
			}
			s.storeIfChanged(r, is)
		}
	}
}

func (s *Shard) storeIfChanged(r *record, value rules.Record) {
	if !bytes.Equal(value, s.packedOf(r)) {
		s.store(r, value)
	}
}

// overlapping lists the names that have any of a sale's numbers. It may leave out those that the sale keeps.
func (z *sealer) overlapping(sale *sale) []entry.Name {
	s, r := z.shard, sale.numbers
	z.sold = z.sold[:0]
	if sale.whole == nil || !sale.whole.Value.bounded {
		// One that begins earlier has the first of them, and so is in a bucket on that number's path.
		var name entry.Name
		for length := range r.Family.Bits() {
			prefix := number.Prefix(r.Family, r.First, length)
			if prefix.First == r.First {
				break
			}
			if s.plan.ShardOfPrefix(&prefix) != s.number {
				continue
			}
			for earlier := range s.bucket(&prefix) {
				if s.nameOf(earlier, &name); name.Range.First.Less(r.First) && name.Range.Overlaps(r) {
					z.sold = append(z.sold, name)
				}
			}
		}
		if sale.whole != nil {
			sale.whole.Value.bounded = len(z.sold) == 0
		}
	}
	for kind := range z.names {
		if sale.drops(entry.Kind(kind)) {
			z.sold = z.names[kind].appendWithin(z.sold, r)
		}
	}
	if s.base != nil {
		s.noteBaseErr(s.base.Overlapping(r, func(name entry.Name) {
			if sale.drops(name.Kind) && s.plan.ShardOfRange(name.Range) == s.number && s.seek(s.keyOf(&name)).tag == 0 {
				z.sold = append(z.sold, name)
			}
		}))
	}
	return z.sold
}

// prune drops the tombstones that have expired, if the chunk's first change is at or before index. A chunk is one period.
func (z *sealer) prune(index uint64) {
	if z.pruneAt > index {
		return
	}
	s := z.shard
	index, z.pruneAt = z.pruneAt, math.MaxUint64
	s.addImported()
	s.pruneSets(index)
	for period, names := range z.expiring {
		if period > rules.Period(index) {
			continue
		}
		delete(z.expiring, period)
		for _, name := range names {
			if r, _ := s.find(&name); r.size > 0 && !r.is(whole) {
				s.storeIfChanged(r, s.editor.Prune(name, s.packedOf(r), index))
			}
		}
	}
}
