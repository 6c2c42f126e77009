package claims

import (
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
)

// A scope is the part of the registry on which some claims depend. Most notes lie outside it.
type scope struct {
	// holders has each that made a claim, and is true if one was to its own country.
	holders map[entry.HolderID]bool
	// firsts are the first numbers of the assignments, by which their holdings' records are chosen.
	firsts []number.Range
	// watched are the numbers whose transfers matter. Both lists are sorted and disjoint.
	watched []number.Range
}

// scopeOf leaves out the assignments before index start, which have been judged for good.
func scopeOf(claims iter.Seq[Claim], start uint64) *scope {
	s, firsts := &scope{holders: map[entry.HolderID]bool{}}, map[number.Range]bool{}
	for c := range claims {
		switch op := c.Op.(type) {
		case *entry.SetFields:
			s.holders[op.Holder] = true
		case *entry.RecordOp:
			if c.Index < start {
				continue
			}
			firsts[firstOf(op)] = true
			if _, known := s.holders[op.Holder]; !known {
				s.holders[op.Holder] = false
			}
		}
	}
	s.firsts = union(firsts)
	return s
}

func firstOf(op *entry.RecordOp) number.Range {
	return number.Single(op.Addresses.Family, op.Addresses.First)
}

func union(set map[number.Range]bool) []number.Range {
	return number.Union(slices.Collect(maps.Keys(set))...)
}

// widen watches all of each holding's record over a first number, and all that those who chose a country have held.
func (s *scope) widen(h *History) {
	watched := map[number.Range]bool{}
	for _, first := range s.firsts {
		for name := range h.base.Records(first) {
			if name.Kind == entry.KindHolding {
				watched[name.Range] = true
			}
		}
	}
	for holder, choseCountry := range s.holders {
		if choseCountry {
			for held := range h.base.EachHeld(holder) {
				watched[held] = true
			}
		}
	}
	for n := range h.notes {
		switch {
		case n.Kind == stage.Transferred && s.holders[n.Holder]:
			watched[n.Numbers] = true
		case n.Kind >= stage.EditedFacts && s.has(n):
			watched[n.Record] = true
		}
	}
	s.watched = union(watched)
}

func (s *scope) has(n *stage.Note) bool {
	switch n.Kind {
	case stage.Transferred:
		return len(spans.Overlapping(s.watched, n.Numbers)) > 0
	case stage.SetCountry:
		_, madeAClaim := s.holders[n.Holder]
		return madeAClaim
	}
	return len(spans.Overlapping(s.firsts, n.Record)) > 0
}
