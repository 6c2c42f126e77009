package head

import (
	"slices"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// withoutUnsaved returns the longest history that a quorum is proven to have witnessed, if nothing outside it was saved, or nil.
//
// With no fault at all, a fence can find 20 witnesses on a round that no mirror has. Only that round contains a quorum's
// answers, and the mirrors exclude it. The history before it leaves nothing to decide, so it takes no cut. The proof
// is the one that trust.Epoch.CheckDraft wants of a record with such a head.
//
// isExcluded says that the history with a quorum's answers is held, and excluded. Otherwise the sources may lack
// a round that a quorum witnessed, and only a cut gives such a round up.
func (ev *Evidence) withoutUnsaved(pool *stitch.Pool, effort stitch.Effort, isExcluded bool) *Head {
	if ev.Escrow || ev.Purpose != ForRecovery {
		return nil
	}
	trees := append(treesOf(slices.Concat(ev.Witnesses, ev.Mirrors)), ev.Floor)
	for _, c := range ev.Cosigned {
		trees = append(trees, c.Note.Tree)
	}
	slices.SortFunc(trees, byTree)
	for _, t := range slices.Backward(slices.Compact(trees)) {
		tree := ev.prove(pool, t, effort)
		if tree == nil {
			continue
		}
		h := ev.place(tree)
		if len(h.LackedNotes()) > 0 {
			continue
		}
		if w := ev.weigh(h, pool, effort); w.Standing == trust.Vouched && w.Complete && (isExcluded || !w.MoreWitnessed) {
			h.Unsaved = h.Abandoned()
			return h
		}
	}
	return nil
}
