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

// forsaken describes what a record with this head gives up against that rule, or is empty.
func forsaken(ev head.Evidence, pool *stitch.Pool, tree *stitch.Tree, record *trust.Record) string {
	if more := head.LeftOut(ev, pool, tree); more != nil {
		return fmt.Sprintf("a history of %d entries, with root %s, that a quorum of witnesses vouches for", more.Size(), more.Root())
	}
	if len(record.Abandoned) > 0 { // otherwise its answers prove that nothing was saved past its head
		if more := head.StopsShort(ev, pool, tree); more != nil {
			return fmt.Sprintf("a history of %d entries, with root %s, that may have been saved", more.Size(), more.Root())
		}
	}
	if size := ev.Unlinked(pool, tree); size > 0 && len(record.Lost) > 0 {
		return fmt.Sprintf("the end of a history of %d entries that a mirror may have saved", size)
	}
	return ""
}

// retainedFor asks the witnesses what the ruling of a record had to keep, if it gives up a branch.
func (a *Auditor) retainedFor(ctx context.Context, record *trust.Record, heard Heard, copies *Copies) []head.Answer {
	if len(record.Abandoned) == 0 {
		return nil
	}
	return a.timeline(heard).lastHeld(ctx, a.evidence(heard, copies), copies.Pool)
}

// findUnopenedHead says where the hashes are that hiddenUnderRecord lacks.
const findUnopenedHead = "give as a --source the directory of the upkeep or recovery whose epoch never opened, or the one that an upkeep left beside a trustee's ledger"

// hiddenUnderRecord is head.Evidence.Unlinked for the head of an epoch that never opened. That head may end
// in a round that only one mirror has, and no ruling can give it up. It returns the size of a history that
// ends among some missing entries, past all that is shown to be saved, or 0.
func (s *Standing) hiddenUnderRecord(chain *trust.Chain, missing []stitch.Span) uint64 {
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
			return size
		}
	}
	return 0
}
