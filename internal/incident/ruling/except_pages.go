package ruling

import (
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// A large change to an AS set is logged as pages and then a list, but its holder knows only the list's entry.

// IsPageOf reports whether page is the very change that list needs as one of its pages. Whoever signed the list has then vouched for it.
func IsPageOf(page, list *entry.Change) bool {
	if page.Context != list.Context || !slices.Equal(page.Parties(), list.Parties()) {
		return false
	}
	p, inLayer := rules.SetChangeOf(rules.SetsVersion, page.Op)
	if !inLayer {
		return isStoredPageOf(page.Op, list.Op)
	}
	l, _ := rules.SetChangeOf(rules.SetsVersion, list.Op)
	return page.Stamp == list.Stamp && p.Action == rules.SetPage && p.Name == l.Name && p.For == list.ID() && slices.Contains(l.Pages, rules.PageHash(p.Text))
}

// isStoredPageOf is for a list from before version 7, which names a page's address and hash. The page's change must alter nothing else.
func isStoredPageOf(pageOp, listOp entry.Op) bool {
	name, hash, _ := inforce.PageIn(pageOp)
	page, _ := pageOp.(*entry.RecordOp)
	list, _ := listOp.(*entry.RecordOp)
	if name == "" || list == nil || !page.IsMerge() {
		return false
	}
	_, _, merged := page.Fields.Cut()
	for field := range merged.All() {
		if !routes.IsPageField(field) {
			return false
		}
	}
	written := routes.Data{Numbers: list.Name.Range}
	for field, value := range list.Fields.All() {
		_ = written.Read(field, value) // a bad value names no page
	}
	set, _ := written.Set(name)
	return slices.Contains(set.AllPages(), routes.Page{At: page.Name.Range, Hash: hash})
}

// UnexceptedPages returns, by stolen key, the pages that a theft takes although it excepts their list.
// certified is the earlier quarantine, or nil: no exception brings back what is in that. read gives entries of the log.
func UnexceptedPages(ruling rules.Ruling, r *replay.Result, certified *verdict.Store, read func([]uint64) [][]byte) map[sig.PublicKey][]uint64 {
	if !slices.ContainsFunc(ruling.Stolen, func(theft rules.Theft) bool { return len(theft.Except) > 0 }) {
		return nil
	}
	fallen, anyStored := fallenPages(r, certified)
	if len(fallen) == 0 {
		return nil
	}
	pages := map[sig.PublicKey][]uint64{}
	for _, theft := range ruling.Stolen {
		// From version 7 on, a list that lacks a page falls.
		lists := slices.DeleteFunc(slices.Clone(theft.Except), func(index uint64) bool {
			return certified.Finder().Find(index) != nil || !anyStored && r.Ledger.Finder().Find(index) == nil
		})
		var needed []uint64
		for i, logged := range read(lists) {
			if list, err := entry.ParseChange(logged); err == nil {
				needed = append(needed, fallen.neededBy(replay.Action{Index: lists[i], Change: list, Signers: signers.Of(list)}, theft.Key, r)...)
			}
		}
		slices.Sort(needed)
		counts := func(index uint64) bool { return index < theft.From || slices.Contains(theft.Except, index) }
		if needed = slices.DeleteFunc(slices.Compact(needed), counts); len(needed) > 0 {
			pages[theft.Key] = needed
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

// pageCopies has the indexes of the entries that write each page, in order, by its hash.
type pageCopies map[string][]uint64

// fallenPages returns those with a new verdict, and whether any is from before version 7.
func fallenPages(r *replay.Result, certified *verdict.Store) (_ pageCopies, anyStored bool) {
	copies, earlier := pageCopies{}, certified.Finder()
	var decoder entry.Decoder
	var change entry.Change
	for line := range r.Ledger.Lines(0) {
		if !line.Decode(&decoder, &change) {
			continue
		}
		if set, hash, _ := inforce.PageIn(change.Op); set != "" && earlier.Find(line.Index) == nil {
			_, inLayer := rules.SetChangeOf(rules.SetsVersion, change.Op)
			copies[hash], anyStored = append(copies[hash], line.Index), anyStored || !inLayer
		}
	}
	return copies, anyStored
}

// neededBy returns the pages of a list that a stolen key signed. An intruder can log
// any number of copies, so only one with more of the list's signers than those before counts.
func (fallen pageCopies) neededBy(list replay.Action, stolen sig.PublicKey, r *replay.Result) (needed []uint64) {
	for _, edit := range inforce.SetEditsIn(list.Change.Op) {
		for _, hash := range edit.Pages {
			most := 0
			before, _ := slices.BinarySearch(fallen[hash], list.Index)
			for _, index := range fallen[hash][:before] {
				page := findings.FallenAt(r, index)
				shared := slices.DeleteFunc(page.Signers, func(key sig.PublicKey) bool { return !slices.Contains(list.Signers, key) })
				if len(shared) > most && slices.Contains(shared, stolen) && IsPageOf(page.Change, list.Change) {
					needed, most = append(needed, index), len(shared)
				}
			}
		}
	}
	return needed
}
