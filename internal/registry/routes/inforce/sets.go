package inforce

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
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

// listedSize is the size of one AS number's sets up to which an answer lists their members.
const listedSize = 32 << 10

// An Ask answers queries, all from one state.
type Ask func(state.Query) *state.Answer

// MayHaveSets reports whether a lookup of some numbers, with this holder or none, shows their sets.
func MayHaveSets(numbers number.Range, holder *state.Holder) bool {
	return numbers.Family == number.ASN && numbers.First == numbers.Last && holder != nil && holder.ID != entry.Pool
}

// Shown returns an AS number's sets as an answer shows them.
func Shown(asn number.Range, ask Ask) routes.Data {
	page := ask(state.Query{Kind: state.QuerySets, Range: asn})
	heads := slices.Clone(page.Sets)
	if page.Next != nil { // a long page waits for its turn, so the first is short
		page = ask(state.Query{Kind: state.QuerySets, Range: asn, After: page.Next.After, Limit: state.MaxLimit})
		heads = append(heads, page.Sets...)
	}
	slices.SortFunc(heads, byName)
	var sets []routes.Set
	room := uint64(listedSize)
	for _, head := range heads {
		var whole *state.Set
		if head.IsWellNamed() && head.Size <= room {
			room, whole = room-head.Size, ask(state.Query{Kind: state.QuerySet, Set: head.Name}).Set
		}
		sets = appendShown(sets, head, whole)
	}
	return routes.Data{Numbers: asn, Sets: sets, MoreSets: page.Next != nil}
}

// WithSets adds what Shown has returned to what counts of the records that cover the AS number.
func WithSets(all []routes.Data, shown routes.Data) []routes.Data {
	if len(shown.Sets) == 0 && !shown.MoreSets {
		return all
	}
	own := slices.IndexFunc(all, func(d routes.Data) bool { return d.Numbers == shown.Numbers })
	if own < 0 {
		return slices.Insert(all, 0, shown)
	}
	all[own].Sets, all[own].MoreSets = shown.Sets, shown.MoreSets
	return all
}

// Named returns the set with this parsed name as an answer shows it, or none.
func Named(name string, ask Ask) []routes.Set {
	first := ask(state.Query{Kind: state.QuerySet, Set: name, Limit: 1})
	switch {
	case first.Set == nil:
		return nil
	case first.Set.Size > listedSize:
		return appendShown(nil, first.Set.SetHead, nil)
	case first.Next == nil:
		return appendShown(nil, first.Set.SetHead, first.Set)
	}
	return appendShown(nil, first.Set.SetHead, ask(state.Query{Kind: state.QuerySet, Set: name}).Set)
}

// appendShown appends a set, if it counts. Without whole, it is only named.
func appendShown(sets []routes.Set, head state.SetHead, whole *state.Set) []routes.Set {
	if whole == nil && head.IsWellNamed() {
		return append(sets, routes.Set{Name: head.Name, Unlisted: true})
	}
	members, err := whole.Members()
	if errors.Is(err, state.ErrNoSet) {
		return sets
	}
	return append(sets, routes.Set{Name: head.Name, Members: members, Incomplete: err != nil})
}
