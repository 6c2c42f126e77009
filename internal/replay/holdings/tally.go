package holdings

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// A Tally is what a replay gathers in order, besides the state and the skips.
type Tally struct {
	// Reviewable counts the enrolments, and the changes that were applied on the authority of the pool's
	// contacts. Transfers to the pool and the pool's records are not among them.
	Reviewable uint64
	// Erasures are the marks of the valid Erase changes, in order.
	Erasures []rules.Mark
	// Opened counts the epochs that were opened.
	Opened   int
	Disputes Disputes
}

// copy returns a tally that can be added to without changing t.
func (t Tally) copy() Tally {
	t.Erasures = slices.Clip(t.Erasures)
	t.Disputes = slices.Clone(t.Disputes)
	return t
}

// tallyQuick adds to t a routine that succeeded quickly.
func (w *Work) tallyQuick(t *Tally, st *step) {
	if st.owner < holderShards && t.Disputes.hasHash(st.contact) {
		w.tally(t, &result{act: w.act(st.ref), applied: true})
	}
}

// tally adds to t the result of the next change. It appends to w.Skips all that the judge must see of it.
func (w *Work) tally(t *Tally, r *result) {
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
	w.notes = append(w.notes, r.notes...)
	if t.Disputes.has(a.Op) {
		w.Skips = append(w.Skips, stage.Skip{Act: a, Repair: true})
	}
	if op, ok := a.Op.(*entry.Erase); ok {
		t.Erasures = append(t.Erasures, rules.Erasure(op, r.order))
	}
	if !r.order && isRegistrars(a.Op) {
		w.Review = append(w.Review, a)
		t.Reviewable++
	}
}

// isRegistrars reports whether op stands on the registrar's word: it enrols a holder, or acts for the pool and not on a record.
func isRegistrars(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.Enrol:
		return true
	case *entry.RecordOp:
		return false
	case *entry.SetFields: // this is common, and Parties allocates
		return op.Holder == entry.Pool
	}
	return op.Parties()[0] == entry.Pool
}
