package audit

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/trust"
)

// An entry that the sources prove, and that more than the liars' word shows may have been saved, is given up
// only for a rival. Package head makes its offers by that rule. A record was drafted from other sources
// than those at hand, so a trustee's check and each later run of the recovery hold it to the rule again.

// forsaken describes what a record with this head gives up against that rule, or is empty. Where the
// evidence also fits a right record, it returns the sizes of the histories to whose loss the trustees may agree.
func forsaken(ev head.Evidence, risk atRisk, pool *stitch.Pool, tree *stitch.Tree, record *trust.Record) (kept string, inDoubt []uint64) {
	if sizes := ev.Unlinked(pool, tree); len(sizes) > 0 && len(record.Lost) > 0 {
		return fmt.Sprintf("the end of a history of %d entries that a mirror may have saved", slices.Max(sizes)), sizes
	}
	if more := head.LeftOut(ev, pool, tree); more != nil {
		return fmt.Sprintf("a history of %d entries, with root %s, that a quorum of witnesses vouches for", more.Size(), more.Root()), nil
	}
	if len(record.Abandoned) == 0 { // its answers prove that nothing was saved past its head
		return "", nil
	}
	ev.Denied = risk.denied
	if more := head.StopsShort(ev, pool, tree); more != nil {
		return fmt.Sprintf("a history of %d entries, with root %s, that may have been saved", more.Size(), more.Root()), nil
	}
	for _, t := range risk.rounds {
		if !tree.Contains(t.Size, t.Root) && isMistakenFor(t, record.Abandoned) {
			return fmt.Sprintf("a history of %d entries, with root %s, that may have been saved, that is not the one of that size which it names,", t.Size, t.Root), nil
		}
	}
	if sizes := risk.lostBy(tree, ev.GivenUp, record.Abandoned); len(sizes) > 0 {
		return describeAtRisk(sizes), sizes
	}
	return "", nil
}

// retainedFor asks the witnesses what the ruling of a record had to keep or to name, if it gives up a branch.
func (a *Auditor) retainedFor(ctx context.Context, record *trust.Record, heard Heard, copies *Copies) ([]head.Answer, atRisk) {
	if len(record.Abandoned) == 0 {
		return nil, atRisk{}
	}
	t, ev := a.timeline(heard), a.evidence(heard, copies)
	ev.Retained = t.lastHeld(ctx, ev, copies.Pool)
	return ev.Retained, a.weighRisk(ctx, t, ev, copies)
}

// findUnopenedHead says where the hashes are that hiddenUnderRecord lacks.
const findUnopenedHead = "give as a --source the directory of the upkeep or recovery whose epoch never opened, or the one that an upkeep left beside a trustee's ledger"

// hiddenUnderRecord is head.Evidence.Unlinked for the head of an epoch that never opened. That head may end
// in a round that only one mirror has, and no ruling can give it up. It returns the sizes of the histories that
// end among some missing entries, past all that is shown to be saved.
func (s *Standing) hiddenUnderRecord(chain *trust.Chain, missing []stitch.Span) (hidden []uint64) {
	var sizes []uint64
	for _, src := range s.Copies.Opened {
		sizes = append(sizes, src.Size())
	}
	for _, e := range chain.Epochs() {
		for _, c := range cosignedIn(e, s.Copies.Notes...) {
			sizes = append(sizes, c.Note.Size)
		}
	}
	saved := s.SavedPrefix(chain)
	for _, size := range sizes {
		isAmong := slices.ContainsFunc(missing, func(m stitch.Span) bool { return m.First < size && size < m.End })
		if isAmong && saved < size && size < chain.Current().Record.Head.Size {
			hidden = append(hidden, size)
		}
	}
	slices.Sort(hidden)
	return slices.Compact(hidden)
}
