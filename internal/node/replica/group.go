package replica

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/rules"
)

// A sale ends what only a later change can write again, and a hold that began between the two would refuse that change.
// So a sender may put them in a group. One hold of the leader's lock admits all of it or none, so one round saves or drops it whole.

var (
	errWithGroup     = &rules.Refusal{Code: "group", Reason: api.ReasonGroup}
	errGroupTooLarge = &rules.Refusal{Code: "group", Reason: "its group is more than a leader takes at once: send the changes in smaller groups"}
	errGroupInDoubt  = errors.New("it is not yet known what became of another change of its group: send them all again")
)

// A group is a run of one batch's changes with the same api.Submission.Group.
type group struct {
	first, end int // its places in the batch
	culprit    int // the place of the change that stopped its admission, or -1
	// undo takes back what has been admitted of it. It is nil until something is.
	undo func()
}

// groupsIn yields where each of a batch's groups begins and ends. A change in no group is yielded alone.
func groupsIn(batch []server.Submission) iter.Seq2[int, int] {
	return func(yield func(first, end int) bool) {
		for first, end := 0, 1; first < len(batch); first, end = end, end+1 {
			for end < len(batch) && batch[end].Continues(batch[end-1]) {
				end++
			}
			if !yield(first, end) {
				return
			}
		}
	}
}

// hasGroup reports whether any two of a batch's changes must be admitted together.
func hasGroup(batch []server.Submission) bool {
	for first, end := range groupsIn(batch) {
		if end-first > 1 {
			return true
		}
	}
	return false
}

// formGroups gives each of a batch's grouped submissions its group.
func (b *pendingBatch) formGroups(batch []server.Submission) {
	for first, end := range groupsIn(batch) {
		if end-first == 1 {
			continue
		}
		g := &group{first: first, end: end}
		for i := first; i < end; i++ {
			b.prepared[i].group = g
		}
		b.groups = append(b.groups, g)
	}
}

// awaitingTurn returns the change for which the batch needs a wide change's turn.
// The first of a group would not do, since anyone can put another holder's saved change there.
func (b *pendingBatch) awaitingTurn() logged {
	if g := b.prepared[b.next].group; g != nil {
		return b.changes[g.culprit]
	}
	return b.changes[b.next]
}

// admitGroup admits all of g, or else none that has no place yet. It returns the cause of a
// refusal, which is rules.ErrTooWide if the group needs a wide change's turn. Stands is false if a later attempt has voided this one. The caller holds m.mu.
func (m *admitter) admitGroup(b *pendingBatch, g *group, limit int, stands bool) error {
	start := m.sealed.size() + uint64(len(m.next.entries))
	why := m.obstacleTo(b, g)
	g.culprit = -1
	if !stands {
		why = errNotLeading
	}
	for i, reads := g.first, 0; i < g.end && why == nil; i++ {
		if b.decisions[i].Outcome != "" { // it is saved
			continue
		}
		result := &b.admissions[i]
		if result.limit, result.denied = limit, b.denied; reads > api.MaxGroupReads { // or one request could stall all other writes
			result.limit = rules.FewReads
		}
		result.place, result.refusal = m.admit(b.changes[i], b.prepared[i], &result.allowance)
		g.culprit, why, reads = i, result.refusal, reads+result.reads
	}
	if why == nil {
		return nil
	}
	if g.undo != nil {
		g.undo()
		g.undo = nil
	}
	if errors.Is(why, rules.ErrTooWide) && limit == unlimitedReads {
		why = errGroupTooLarge
	}
	// The others' refusal stands when the culprit's does, and is as temporary.
	others := why
	if f, ok := errors.AsType[*fault](why); ok {
		size := min(f.size, start) // no round will reach the entries that were taken back
		why, others = &fault{f.error, f.run, size}, &fault{errWithGroup, f.run, size}
	}
	for i := g.first; i < g.end; i++ {
		result := &b.admissions[i]
		at, placed := m.placeOf(b.changes[i])
		switch result.place, result.refusal = at, others; {
		case placed && !errors.Is(why, rules.ErrTooWide):
			result.refusal = nil
		case i == g.culprit:
			result.refusal = why
		}
	}
	return why
}

// obstacleTo returns why g cannot be admitted whole, if that shows before any of it is tried. The caller holds m.mu.
func (m *admitter) obstacleTo(b *pendingBatch, g *group) error {
	var sizes []int
	for i := g.first; i < g.end; i++ {
		switch b.decisions[i].Outcome {
		case api.Refused:
			return errWithGroup
		case api.Unknown:
			return errGroupInDoubt
		case api.Saved:
		default:
			if _, placed := m.placeOf(b.changes[i]); !placed {
				sizes = append(sizes, b.prepared[i].size)
			}
		}
	}
	switch {
	case m.next.takesAll(sizes):
		return nil
	case new(draft).takesAll(sizes):
		return errOverloaded
	}
	return errGroupTooLarge
}

// savepoint returns what takes the draft and its state back to where they are now. The caller holds m.mu until it has used that.
func (m *admitter) savepoint() (undo func()) {
	d, before := m.next, m.txn.Commit()
	entries, documents, bytes, largest := len(d.entries), len(d.documents), d.bytes, d.largest
	return func() {
		m.txn = before.Begin()
		d.entries, d.documents, d.bytes, d.largest = d.entries[:entries], d.documents[:documents], bytes, largest
		maps.DeleteFunc(d.changes, func(_ entry.ID, index uint64) bool { return index >= m.sealed.size()+uint64(entries) })
	}
}

// recheckGroups looks again for the refused changes of each group of which another is saved. Each
// was sought in the log by itself, and this replica may have caught up between two of those looks.
func (f *changeFinder) recheckGroups(ctx context.Context, batch []server.Submission, decisions []decision) {
	for first, end := range groupsIn(batch) {
		if !slices.ContainsFunc(decisions[first:end], func(d decision) bool { return d.Outcome == api.Saved }) {
			continue
		}
		for i := first; i < end; i++ {
			if d := decisions[i]; d.Outcome == api.Refused && d.Retry {
				decisions[i] = f.unlessSaved(ctx, f.submitted(batch[i].Change), d)
			}
		}
	}
}

// keepTogether has every unsaved change of a group sent again, if its decisions differ in that. A sender
// repeats only the changes that have no lasting outcome, and the leader would take those for the whole group.
func keepTogether(decisions []decision) {
	if len(decisions) < 2 {
		return
	}
	type advice struct{ lasts, busy, again bool }
	given := map[advice]bool{}
	for _, d := range decisions {
		if d.Outcome != api.Saved {
			given[advice{d.Outcome == api.Refused && !d.Retry, d.Busy, d.Again}] = true
		}
	}
	if len(given) < 2 {
		return
	}
	for i, d := range decisions {
		if d.Outcome != api.Saved {
			decisions[i] = decision{Outcome: d.Outcome, Reason: cmp.Or(d.Reason, errGroupInDoubt.Error()), Retry: d.Outcome == api.Refused, Reads: d.Reads}
		}
	}
}
