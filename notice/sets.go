package notice

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Sets is the evidence about AS sets in a notice of FormatSets.
type Sets struct {
	// Proven are the sets, under version 7 of the rules, that the notice speaks of.
	Proven []SetLookup `json:"proven,omitempty"`
	// Pages are the texts of pages that stood, although their list was set aside. That list has their hashes.
	Pages []string `json:"pages,omitempty"`
	// Paged are the holder's sets that the writer found to lack a page of version 6, or to have one back.
	Paged []PagedSet `json:"paged,omitempty"`
}

// A SetLookup proves one set in the recovered state.
type SetLookup struct {
	Name  string `json:"set"`
	Proof []byte `json:"proof"`
}

// Query is what the proof answers.
func (l SetLookup) Query() state.Query { return state.Query{Kind: state.QuerySet, Set: l.Name} }

// A PagedSet is one that lacks a page of version 6, or that has one back.
type PagedSet = inforce.PagedSet

// Incomplete is an AS set that lacks a page, and so is in no filter.
type Incomplete struct {
	Set string `json:"set"`
	// Draft is the ID of the change that would replace it with all its members, if the writer offered one.
	Draft entry.ID `json:"draft,omitzero"`
}

// IsZero reports whether there is no evidence.
func (s Sets) IsZero() bool { return len(s.Proven)+len(s.Pages)+len(s.Paged) == 0 }

// readSets checks the proofs of sets, and gathers the pages that the file shows.
func (n *Notice) readSets(v *certificate.Verified, f *File) (answers []*state.Answer, _ error) {
	if !f.mayHaveForms() && (f.Format == FormatSets) == f.Sets.IsZero() {
		return nil, fmt.Errorf("%q has sets, and no earlier format has", FormatSets)
	}
	for _, lookup := range f.Sets.Proven {
		answer, err := state.Verify(v.Record.StateRoot, lookup.Query(), lookup.Proof)
		if err != nil {
			return nil, fmt.Errorf("the set %.200q is not proven: %w", lookup.Name, err)
		}
		answers = append(answers, answer)
	}
	n.pages = inforce.Pages{}
	for _, text := range f.Sets.Pages {
		n.pages.Add(text)
	}
	for _, u := range n.Undone {
		if set, _, text := inforce.PageIn(u.Change.Op); set != "" {
			n.pages.Add(text)
		}
	}
	return answers, nil
}

// addPaged is given what readSets returned.
func (n *Notice) addPaged(v *certificate.Verified, f *File, proven []*state.Answer) error {
	for _, set := range f.Sets.Paged {
		if name, _, err := routes.ParseSetName(set.Name); err != nil || name != set.Name || set.Holder != n.Holder {
			return fmt.Errorf("%.200q is not named as one of the holder's sets", set.Name)
		}
		if !n.BearsOut(set) {
			return fmt.Errorf("no change that was set aside bears out what it says of the pages of %s", set.Name)
		}
		if set.IsRestored() {
			n.Routing = inforce.WithRestored(n.Routing, set, n.Handle)
			continue
		}
		draft, err := n.completion(v, set, proven)
		if err != nil {
			return err
		}
		n.Incomplete = append(n.Incomplete, Incomplete{set.Name, draft})
	}
	if len(f.Sets.Paged) > 0 {
		n.NotProven = append(n.NotProven, "Which sets had which pages, or that no others lack one. Check each of yours with cadastre route as-set show.")
	}
	return nil
}

// BearsOut reports whether the changes in Undone account for a set: one of them is to the address of the page that
// is back, or the holder's own pages have each member that it lacks. So no notice can slip a stranger into a draft.
func (n *Notice) BearsOut(set PagedSet) bool {
	if set.IsRestored() {
		return slices.ContainsFunc(n.Undone, func(u Undone) bool {
			numbers, _ := entry.Addresses(u.Change.Op)
			return numbers.Overlaps(set.RestoredPage)
		})
	}
	if len(set.Lacks) == 0 {
		return true
	}
	signed := map[string]bool{}
	for _, u := range n.Undone {
		if name, _, text := inforce.PageIn(u.Change.Op); u.Own && name == set.Name {
			members, _ := routes.ParseMembers(text) // a bad page has none
			for _, member := range members {
				signed[member] = true
			}
		}
	}
	return !slices.ContainsFunc(set.Lacks, func(member string) bool { return !signed[member] })
}

// completion drafts the replacement of an incomplete set by what is left of it and what it lacks, if that is known.
func (n *Notice) completion(v *certificate.Verified, set PagedSet, proven []*state.Answer) (draft entry.ID, _ error) {
	if len(set.Lacks) == 0 {
		return draft, nil
	}
	at := slices.IndexFunc(proven, func(a *state.Answer) bool { return a.Query.Set == set.Name })
	if at < 0 || proven[at].Next != nil {
		return draft, fmt.Errorf("it offers to complete %s, and does not prove what is left of that", set.Name)
	}
	left, _ := proven[at].Set.Members() // the error says that it is incomplete
	members := slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, set.Lacks))))
	// Its stamp comes before that of any other draft.
	list, pages, err := rules.DraftSet(v.Record.Context(), entry.Stamp{Seen: v.Opening.Tree.Size}, n.Holder, rules.SetReplace, set.Name, members)
	if err != nil {
		return draft, err
	}
	n.drafts = append(n.drafts, Draft{list, pages})
	return list.ID(), nil
}
