package state

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// RecordParts returns a family's records in at most about count parts, which can be read
// at the same time. One after another they are Records(f.All()). They are cut where
// the family's holdings start, which the caller gives in order.
func (s *State) RecordParts(f number.Family, holdings []rules.Holding, count int) (parts []iter.Seq2[entry.Name, rules.Record]) {
	rest := f.All()
	for some := range slices.Chunk(holdings, len(holdings)/count+1) {
		if part, ok := rest.Below(some[0].Range); ok {
			parts, rest.First = append(parts, s.recordsStartingIn(part)), some[0].Range.First
		}
	}
	return append(parts, s.recordsStartingIn(rest))
}

func (s *State) recordsStartingIn(r number.Range) iter.Seq2[entry.Name, rules.Record] {
	return func(yield func(entry.Name, rules.Record) bool) {
		for name, record := range s.Records(r) {
			if !name.Range.First.Less(r.First) && !yield(name, record) {
				return
			}
		}
	}
}
