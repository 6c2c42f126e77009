package simulation

import (
	"errors"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/audit/head"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/trust"
)

// continueFrom is upkeep as the product does it. It returns nil to refuse.
func continueFrom(f *fence, found *head.Head) (*trust.Record, uint64) {
	if found == nil {
		return nil, 0
	}
	kept, err := tail.Of(found.Tree, max(found.Saved, f.floor.tree.Size))
	if err != nil {
		return nil, 0
	}
	record := f.draft(trust.Upkeep, treeOf(found.Tree))
	record.Proofs = f.epoch.ProveHead(record, found.Tree)
	return record, kept.First
}

// tryUpkeep reports whether the trustees signed an upkeep. The replica may draft its own.
func (f *fence) tryUpkeep(found *head.Head) bool {
	record, first := f.upkeep(f, found)
	if record == nil {
		return false
	}
	f.require(f.approve(&f.epoch, record) == nil, stopped, "the trustees refuse the upkeep at %v", record.Head)
	claim := f.any()
	hostile := f.draft(trust.Upkeep, claim.tree)
	hostile.Proofs = f.epoch.ProveHead(hostile, claim)
	if f.approve(&f.epoch, hostile) == nil {
		for _, h := range f.signed {
			f.require(!h.isSaved() || claim.contains(h), dropped, "the trustees would sign an upkeep at %v, which lacks %v", claim, h)
		}
	}
	kept := f.find(record.Head)
	f.checkHead(kept, nil)
	// A mirror is the only home of what was saved before the tail, so it must be fed on from there.
	f.tails = append(f.tails, span{kept, first})
	f.tally.upkeeps++
	f.tell("upkeep at %v", kept)
	f.open(record, kept)
	return true
}

// recover opens the next epoch at the head that was found, or else by a ruling.
func (f *fence) recover(found *head.Head, err error) {
	var abandoned []checkpoint.Tree
	if err != nil {
		stuck, ok := errors.AsType[*head.Stuck](err)
		f.require(ok, stopped, "%v", err)
		found, abandoned = f.rule(stuck)
	}
	record, kept := f.certify(found, abandoned, err != nil)
	f.tryToCallSavedUnsaved()
	f.replay(record, kept)
	f.seed, f.tails = kept, nil
	f.tally.recoveries++
	f.tell("recovered at %v, giving up %v", kept, f.histories(abandoned))
	f.open(record, kept)
}

// certify holds a recovery's head to the promises, and has the trustees check its record.
func (f *fence) certify(found *head.Head, abandoned []checkpoint.Tree, ruled bool) (*trust.Record, *history) {
	kept := f.find(treeOf(found.Tree))
	f.checkHead(kept, f.histories(abandoned))
	record := f.draft(trust.Recovery, kept.tree)
	record.Abandoned = abandoned
	if !ruled {
		f.checkUnruled(kept)
	}
	(&audit.Standing{Head: found}).Prove(&f.epoch, record)
	if record.Cosigned != nil {
		record.Cosigned = f.withSignatures(record.Cosigned.Tree)
	}
	_, err := f.epoch.CheckDraft(record)
	f.require(err == nil, stopped, "the trustees refuse the recovery at %v: %v", kept, err)
	return record, kept
}

// tryToCallSavedUnsaved drafts a recovery at each history that lacks a saved round, with
// all else named as unsaved, and with every proof that the log key's holder can make.
func (f *fence) tryToCallSavedUnsaved() {
	for _, claim := range f.signed {
		lacks := slices.IndexFunc(f.signed, func(h *history) bool { return h.isSaved() && !claim.contains(h) })
		if lacks < 0 {
			continue
		}
		hostile := f.draft(trust.Recovery, claim.tree)
		for _, h := range f.signed {
			if !claim.contains(h) {
				hostile.Unsaved = append(hostile.Unsaved, h.tree)
			}
			if h.tree.Size > claim.tree.Size {
				branch, _ := trust.ProveBranch(h.tree, h, claim.tree.Size) // Hash never fails.
				hostile.Branches = append(hostile.Branches, branch)
			}
		}
		hostile.Proofs = f.epoch.ProveHead(hostile, claim)
		_, err := f.epoch.CheckDraft(hostile)
		f.require(err != nil, dropped, "the trustees would sign a recovery at %v, which calls %v unsaved", claim, f.signed[lacks])
	}
}

// rule checks every cut that a refusal lists, and takes one.
func (f *fence) rule(stuck *head.Stuck) (*head.Head, []checkpoint.Tree) {
	ev := f.evidence(true)
	cuts, risk := f.options(f), head.AtRisk(ev, f.pool)
	f.require(len(cuts) > 0, stopped, "no cut helps: %v", stuck)
	for _, c := range cuts {
		kept := f.find(c.Tree)
		for _, h := range f.signed {
			if h.isSaved() && !kept.contains(h) {
				f.require(!c.Marked, dropped, "the marked cut %v lacks %v", kept, h)
				f.require(h.tree.Size <= risk.End, dropped, "the cut %v lacks %v, and only %v are said to be at risk", kept, h, risk)
			}
		}
		if c.Marked {
			f.tally.cuts++
		}
	}
	at := cuts[f.rng.IntN(len(cuts))].Tree
	chosen, err := head.CutAt(ev, f.pool, at)
	f.require(err == nil, stopped, "the cut at %v is refused: %v", at, err)
	f.tally.rulings++
	if len(cuts) > 1 {
		f.tally.doubts++
	}
	return chosen, chosen.Abandoned()
}

func (f *fence) histories(trees []checkpoint.Tree) (all []*history) {
	for _, t := range trees {
		all = append(all, f.find(t))
	}
	return all
}

// play runs one schedule.
func (w *world) play() {
	for recoveries := 1 + w.rng.IntN(3); recoveries > 0; {
		for range 1 + w.rng.IntN(6) {
			w.step()
		}
		f := w.fence()
		f.forUpkeep = w.chance(25)
		found, err := f.settle()
		if _, few := errors.AsType[*head.TooFew](err); few {
			return // The rest are down for good, and nothing may be signed.
		}
		if f.forUpkeep {
			if f.tryUpkeep(found) {
				continue
			}
			f.forUpkeep = false
			found, err = f.settle()
		}
		f.recover(found, err)
		recoveries--
	}
}
