package inforce

import (
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/verdict"
)

// The adoption of version 7 keeps no page's address or hash. So if a change falls from
// before it, only the recovered state as it was just before the adoption shows what that did to pages.

// AdoptionHidesPages reports whether that can matter to the recovered state s, and returns the adoption's index.
func (u *Undoing) AdoptionHidesPages(s *state.State) (index uint64, hides bool) {
	for id := range s.SetHeads(number.ASN.All()) {
		if u.isConverted(s, id) {
			before := u.beforeAdoption()
			return u.adoption, len(before.sellers)+len(before.written) > 0
		}
	}
	return u.adoption, false
}

// PagedAtAdoption is PagedSets for the state just before the adoption.
func (u *Undoing) PagedAtAdoption(before *state.State) []PagedSet {
	return u.beforeAdoption().pagedInRecords(before)
}

func (u *Undoing) beforeAdoption() *Undoing {
	return NewUndoing(func(yield func(*verdict.Verdict, entry.Op) bool) {
		for v, op := range u.fallen {
			if v.Index >= u.adoption || !yield(v, op) {
				return
			}
		}
	}, u.signersAt, u.epochs)
}

// isConverted reports whether a set still has the lists of the conversion, which come first.
func (u *Undoing) isConverted(s *state.State, id rules.SetID) bool {
	for list := range s.SetLists(id, entry.Stamp{}) {
		return list.Index == u.adoption
	}
	return false
}

// notEditedSince leaves out the members that a change has added or removed since the conversion.
func notEditedSince(s *state.State, id rules.SetID, members []string) []string {
	if len(members) == 0 {
		return nil
	}
	edited := map[string]bool{}
	for list := range s.SetLists(id, entry.Stamp{}) {
		if !list.ID.IsZero() {
			for member := range strings.FieldsSeq(string(list.Text)) {
				edited[member] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(members), func(member string) bool { return edited[member] })
}
