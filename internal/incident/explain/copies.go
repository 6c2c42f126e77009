package explain

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/verdict"
)

// SpareCopies takes back each void of a change that fell already, if it would also take a copy
// that stood and was not selected. A void covers every later entry with its ID, and the ID does
// not cover the signatures, so anyone can log a failing copy before the one that its parties signed.
// before and after are the findings without and with the amended ruling. It returns how many it took back.
func (d *Drafter) SpareCopies(before, after Case) int {
	if d.rule != Void {
		return 0
	}
	selected, stood := map[uint64]bool{}, map[entry.ID]bool{}
	for _, act := range d.acts {
		selected[act.Index] = true
	}
	earlier := before.VerdictFinder()
	for v := range after.All() {
		if old := earlier(v.Index); v.Class == verdict.Voided && !selected[v.Index] && (old == nil || old.Partly()) {
			stood[v.ID] = true
		}
	}
	named := len(d.ruling.Void)
	earlier = before.VerdictFinder()
	d.ruling.Void = slices.DeleteFunc(d.ruling.Void, func(void ruling.DraftVoid) bool {
		old := earlier(*void.Index)
		return selected[*void.Index] && old != nil && !old.Partly() && stood[old.ID]
	})
	return named - len(d.ruling.Void)
}
