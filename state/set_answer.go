package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A SetHead names an AS set that has lists. No answer about sets shows who holds
// the AS number, so the reader must check that it is not the pool, whose sets count for nothing.
type SetHead struct {
	Name string `json:"name"`
	// Numbers is its one AS number.
	Numbers number.Range `json:"numbers"`
	// Size is that of all its lists, as limits count it.
	Size uint64 `json:"size"`
	Origin
}

// A Set is an AS set's head and its lists, in the order in which they apply.
type Set struct {
	SetHead
	Lists []SetList `json:"lists"`
}

// A SetList is the members that one entry has added to a set, or removed from it.
type SetList struct {
	Verb  rules.ListVerb `json:"verb"`
	Index uint64         `json:"index"`
	// Signed is the stamp of an order, and zero for any other change.
	Signed entry.Stamp `json:"order_stamp,omitzero"`
	Text   string      `json:"text"`
}

// Why a set's members cannot be given.
var (
	ErrNoSet         = errors.New("there is no such set")
	ErrIncompleteSet = errors.New("it had lost a page of members before the registry adopted version 7 of the rules")
)

// Members returns the sorted members of s, which must have all its lists, or be nil.
// With an error that wraps ErrIncompleteSet, it returns those that are left.
func (s *Set) Members() ([]string, error) {
	if s == nil || !s.IsWellNamed() {
		return nil, ErrNoSet
	}
	// A member is in the set by the last list that names it, unless an order was held back past a later one.
	in, latestOrder := map[string]bool{}, map[string]entry.Stamp{}
	failure := ErrNoSet
	for _, list := range s.Lists {
		members := strings.FieldsFunc(list.Text, func(c rune) bool { return c == ' ' || c == '\n' })
		switch {
		case slices.ContainsFunc(members, isMisspelt):
			continue
		case list.Verb == rules.ListGap:
			failure = fmt.Errorf("%s must be signed again: %w", s.Name, ErrIncompleteSet)
			continue
		case list.Verb == rules.ListAdds && errors.Is(failure, ErrNoSet):
			failure = nil
		}
		for _, member := range members {
			if list.Signed != (entry.Stamp{}) {
				if list.Signed.Less(latestOrder[member]) {
					continue
				}
				latestOrder[member] = list.Signed
			}
			if in[member] = true; list.Verb == rules.ListRemoves {
				delete(in, member)
			}
		}
	}
	return slices.Sorted(maps.Keys(in)), failure
}

func isMisspelt(member string) bool {
	parsed, _ := routes.ParseMember(member)
	return parsed != member
}

// IsWellNamed reports whether h's name is in its one spelling. Any other set counts for nothing.
func (h SetHead) IsWellNamed() bool {
	name, _, err := routes.ParseSetName(h.Name)
	return err == nil && name == h.Name
}

func showSetHead(id rules.SetID, h rules.SetHead) SetHead {
	return SetHead{Name: h.Name, Numbers: id.Numbers(), Size: h.Size, Origin: Origin{Index: h.Last.Index, Order: h.Last.Order}}
}

func showSetList(l rules.SetList) SetList {
	return SetList{Verb: l.Verb, Index: l.Index, Signed: l.Signed, Text: string(l.Text)}
}

// ShowSet returns a set with all its lists, or nil.
func (s *State) ShowSet(name string) *Set {
	id, ok := rules.SetIDOf(name)
	head := s.SetHead(id)
	if !ok || !head.HasLists() {
		return nil
	}
	set := &Set{SetHead: showSetHead(id, head)}
	for list := range s.SetLists(id, entry.Stamp{}) {
		set.Lists = append(set.Lists, showSetList(list))
	}
	return set
}
