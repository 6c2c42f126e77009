package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// MaxReview is how many of the registrar's newest actions a Tally lists.
const MaxReview = 100_000

// A Tally is what a replay gathers in order, besides the state and the skips.
type Tally struct {
	// Review is the newest MaxReview of the Reviewable changes that were
	// applied on the authority of the pool's contacts, in order. Transfers to
	// the pool and the pool's records are not among them.
	Review     []stage.Action
	Reviewable uint64
	// Erasures are the marks of the valid Erase changes, in order.
	Erasures []rules.Mark
	// Opened counts the epochs that were opened.
	Opened   int
	Disputes Disputes
}

// copy returns a tally that can be added to without changing t.
func (t Tally) copy() Tally {
	t.Review, t.Erasures, t.Disputes = slices.Clip(t.Review), slices.Clip(t.Erasures), slices.Clone(t.Disputes)
	return t
}

// add takes in the result of the next change, and its skips. It appends to w.Skips all that the judge must see of it.
func (t *Tally) add(w *Work, it *item, r *result, skips []stage.Skip) {
	if r.routine && len(skips) == 0 && t.Disputes == nil {
		return // without reading the item, which is in another core's cache
	}
	a := &it.Act
	if len(skips) > 0 {
		w.Skips = append(w.Skips, skips...)
		t.Disputes.Add(a.Op)
	}
	if r.why != (stage.Reasons{}) {
		w.Skips = append(w.Skips, stage.Skip{Act: a, Remark: new(r.why)})
	}
	if !r.applied {
		return
	}
	if t.Disputes.has(a.Op) {
		w.Skips = append(w.Skips, stage.Skip{Act: a, Repair: true})
	}
	if op, ok := a.Op.(*entry.Erase); ok {
		t.Erasures = append(t.Erasures, rules.Erasure(op, r.order))
	}
	if !r.routine && !r.order && isForPool(a.Op) {
		if len(t.Review) >= 2*MaxReview {
			t.Review = slices.Clone(t.Review[MaxReview:])
		}
		t.Review = append(t.Review, stage.NewAction(a))
		t.Reviewable++
	}
}
