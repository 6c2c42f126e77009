package ruling

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A large change to an AS set is logged as pages and then a list, but its holder knows only the list's entry.

// IsPageOf reports whether page is the very change that list needs as one of its pages. Whoever signed the list has then vouched for it.
func IsPageOf(page, list *entry.Change) bool {
	if page.Stamp != list.Stamp || page.Context != list.Context || !slices.Equal(page.Parties(), list.Parties()) {
		return false
	}
	p, _ := rules.SetChangeOf(rules.SetsVersion, page.Op)
	l, _ := rules.SetChangeOf(rules.SetsVersion, list.Op)
	return p.Action == rules.SetPage && p.Name == l.Name && p.For == list.ID() && slices.Contains(l.Pages, rules.PageHash(p.Text))
}

// UnexceptedPages returns, by stolen key, the pages that a theft takes although it excepts their list.
func UnexceptedPages(ruling rules.Ruling, r *replay.Result) map[sig.PublicKey][]uint64 {
	lists := fallenExceptions(ruling, r)
	if len(lists) == 0 {
		return nil
	}
	pages := map[sig.PublicKey][]uint64{}
	var decoder entry.Decoder
	var change entry.Change
	for line := range r.Ledger.Lines(0) {
		if !line.Decode(&decoder, &change) {
			continue
		}
		page, _ := rules.SetChangeOf(rules.SetsVersion, change.Op)
		for _, list := range lists[page.For] {
			theft := list.theft
			isNeeded := line.Index < list.Index && IsPageOf(&change, list.Change) && list.needs(line)
			if isNeeded && line.Index >= theft.From && !slices.Contains(theft.Except, line.Index) {
				pages[theft.Key] = append(pages[theft.Key], line.Index)
			}
		}
	}
	return pages
}

// RefuseUnexceptedPages refuses a ruling that leaves any. The trustees would be told that their change stands.
func RefuseUnexceptedPages(f *findings.Findings) *findings.Refusal {
	for _, theft := range f.Ruling.Stolen {
		var pages []string
		for _, index := range f.UnexceptedPages[theft.Key] {
			pages = append(pages, fmt.Sprint(index))
		}
		if len(pages) > 0 {
			return &findings.Refusal{
				Cause:  findings.UnmatchedRuling,
				Reason: fmt.Sprintf("the ruling excepts a change to an AS set from the theft of %s, and not its pages, at entries %s", theft.Key, findings.FirstFew(pages)),
				WayOn:  fmt.Sprintf(`Except all under "unexcepted_pages" in %s too, or give the change to cadastre rule --except, which adds them.`, workdir.FindingsFile),
			}
		}
	}
	return nil
}

// An exceptedList is a change with pages, and the theft that excepts it.
type exceptedList struct {
	replay.Action
	theft rules.Theft
	// signed has, for each page so far, the most signers of the list that one copy of it had.
	signed map[entry.ID]int
}

// needs is given the copies of its pages in order. An intruder can log any number, so only one with more signers than before counts.
func (l exceptedList) needs(page *replay.Line) bool {
	signers := slices.DeleteFunc(page.Action().Signers, func(key sig.PublicKey) bool { return !slices.Contains(l.Signers, key) })
	if !slices.Contains(signers, l.theft.Key) || len(signers) <= l.signed[page.ID] {
		return false
	}
	l.signed[page.ID] = len(signers)
	return true
}

// fallenExceptions returns, by ID, those that fall all the same.
func fallenExceptions(ruling rules.Ruling, r *replay.Result) map[entry.ID][]exceptedList {
	lists := map[entry.ID][]exceptedList{}
	for _, theft := range ruling.Stolen {
		for _, index := range theft.Except {
			fallen := findings.FallenAt(r, index)
			if fallen.Change == nil {
				continue
			}
			if set, _ := rules.SetChangeOf(rules.SetsVersion, fallen.Change.Op); len(set.Pages) > 0 {
				id := fallen.Change.ID()
				lists[id] = append(lists[id], exceptedList{fallen, theft, map[entry.ID]int{}})
			}
		}
	}
	return lists
}
