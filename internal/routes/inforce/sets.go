package inforce

import (
	"cmp"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

// Members returns the members of the set with this parsed name. Any error but state.ErrNoSet means that it is incomplete.
func Members(s *state.State, name string) ([]string, error) {
	_, owner, err := routes.ParseSetName(name)
	if err != nil || !isAMembers(s, owner.Range()) {
		return nil, state.ErrNoSet
	}
	if set, found := At(s, owner.Range()).Set(name); found { // before version 7 of the rules
		return set.AllMembers(func(at number.Range) map[string]string { return firstCell(Name(at), s.Record(Name(at))).Fields.Map() })
	}
	return s.ShowSet(name).Members()
}

// isAMembers reports whether an AS number has a holder other than the pool.
func isAMembers(s *state.State, asn number.Range) bool {
	held := s.Holdings(asn, nil)
	return len(held) > 0 && held[0].Holder != entry.Pool
}

// Sets yields the AS number and name of each set in a range, by number. [Members] tells whether it counts.
func Sets(s *state.State, numbers number.Range) iter.Seq2[number.Range, string] {
	var heads []state.SetHead
	for id, head := range s.SetHeads(numbers) {
		heads = append(heads, state.SetHead{Name: head.Name, Numbers: id.Numbers()})
	}
	slices.SortFunc(heads, byName)
	if !s.Meta().HasSets() {
		for d := range Overlapping(s, numbers) {
			for _, set := range d.Sets {
				heads = append(heads, state.SetHead{Name: set.Name, Numbers: d.Numbers})
			}
		}
	}
	return func(yield func(number.Range, string) bool) {
		for _, head := range heads {
			if !yield(head.Numbers, head.Name) {
				return
			}
		}
	}
}

func byName(a, b state.SetHead) int {
	return cmp.Or(a.Numbers.Compare(b.Numbers), cmp.Compare(a.Name, b.Name))
}
