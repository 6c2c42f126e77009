package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// MaxReview is how many of the registrar's newest actions a Tally lists.
const MaxReview = 100_000

// MaxReviewBytes bounds their bodies together, since a stolen key can sign any number of large ones.
const MaxReviewBytes = 32 << 20

// A Tally is what a replay gathers in order, besides the state and the skips.
type Tally struct {
	// Review is the newest MaxReview of the Reviewable changes that were
	// applied on the authority of the pool's contacts, in order. Transfers to
	// the pool and the pool's records are not among them.
	Review     []stage.Action
	Reviewable uint64
	// untrimmed counts the bytes added to Review since it was last cut to its limits.
	untrimmed int
	// Erasures are the marks of the valid Erase changes, in order.
	Erasures []rules.Mark
	// Opened counts the epochs that were opened.
	Opened   int
	Disputes Disputes
}

// copy returns a tally that can be added to without changing t.
func (t Tally) copy() Tally {
	t.Review = slices.Clip(t.Review)
	t.Erasures = slices.Clip(t.Erasures)
	t.Disputes = slices.Clone(t.Disputes)
	return t
}

// addQuick takes in a routine that succeeded quickly.
func (t *Tally) addQuick(w *Work, st *step) {
	if st.owner < holderShards && t.Disputes.hasHash(st.contact) {
		t.add(w, &result{act: w.act(st.ref), applied: true})
	}
}

// add takes in the result of the next change. It appends to w.Skips all that the judge must see of it.
func (t *Tally) add(w *Work, r *result) {
	a := r.act
	if r.skip != nil {
		w.Skips = append(w.Skips, *r.skip)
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
	if !r.order && isForPool(a.Op) {
		if len(t.Review) >= 2*MaxReview || t.untrimmed > MaxReviewBytes {
			t.trimReview()
			t.Review = slices.Clone(t.Review) // which frees the rest
		}
		action := stage.NewAction(a)
		t.Review = append(t.Review, action)
		t.untrimmed += bodySize(action)
		t.Reviewable++
	}
}

// trimReview leaves the newest changes that fit both limits.
func (t *Tally) trimReview() {
	t.Review, t.untrimmed = t.Review[max(0, len(t.Review)-MaxReview):], 0
	size := 0
	for i, a := range slices.Backward(t.Review) {
		size += bodySize(a)
		if size > MaxReviewBytes {
			t.Review = t.Review[i+1:]
			return
		}
	}
}

func bodySize(a stage.Action) int {
	var usual [256]byte
	return len(a.Change.AppendBody(usual[:0]))
}

// isForPool reports whether op acts for the pool, and not on a record.
func isForPool(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp, *entry.Enrol:
		return false
	case *entry.SetFields: // this is common, and Parties allocates
		return op.Holder == entry.Pool
	}
	return op.Parties()[0] == entry.Pool
}
