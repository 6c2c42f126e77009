package simulation

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/trust"
)

// play runs one schedule.
func (w *world) play() {
	w.found()
	w.checkOpening()
	for range 2 + w.rng.IntN(2) {
		for range 1 + w.rng.IntN(6) {
			w.step()
		}
		if w.current().Escrows() && w.chance(30) {
			w.checkNobodyIsStranded()
			w.step()
		}
		f := w.fence()
		if !w.chance(30) || !f.tryUpkeep() {
			f.recover()
		}
		if late := f.find(f.longest((*round).isVoted).tree); late != nil && !late.isSaved() {
			w.push(late) // which must now come to nothing, unless the head has it
			w.checkRounds()
		}
		if w.chance(70) { // Otherwise the adversary is the first to use the epoch.
			w.checkOpening()
		}
	}
	w.step()
}

// settle finds the head. It waits for the slow only when it must, as an audit does.
func (f *fence) settle(purpose head.Purpose) (*head.Head, error) {
	found, err := f.findHead(f.evidence(purpose), f.pool, stitch.Quick)
	f.checkProven(found)
	if err != nil || found.Unproven > 0 {
		f.hearAll()
		found, err = f.findHead(f.evidence(purpose), f.pool, stitch.Exhaustive)
		f.checkProven(found)
	}
	f.require(err == nil || !f.Escrows(), stopped, "every honest cosigner has answered, and there is no head: %v", err)
	return found, err
}

// tryUpkeep reports whether the trustees signed an upkeep.
func (f *fence) tryUpkeep() bool {
	found, err := f.settle(head.ForUpkeep)
	if err != nil {
		return false
	}
	unsaved, err := tail.Of(found.Tree, max(found.Saved, f.floor.tree.Size))
	f.require(err == nil, stopped, "the upkeep cannot read its head: %v", err)
	kept := f.historyOf(treeOf(found))
	// In an epoch of the old kind a mirror is the only home of what was saved before the tail.
	f.kept = append(f.kept, span{kept, unsaved.First})
	f.reached["upkeeps"]++
	f.conclude(f.draft(trust.Upkeep, found), kept)
	return true
}

// recover opens the next epoch at the head that is found, or else at a cut.
func (f *fence) recover() {
	found, err := f.settle(head.ForRecovery)
	var abandoned []checkpoint.Tree
	if err != nil {
		_, stuck := errors.AsType[*head.Stuck](err)
		f.require(stuck, stopped, "%v", err)
		found = f.cut()
		abandoned = found.Abandoned()
	} else {
		f.checkUncut(found)
		f.reached["rounds proven unsaved"] += uint64(min(len(found.Unsaved), 1))
	}
	record, kept := f.draft(trust.Recovery, found), f.historyOf(treeOf(found))
	record.Abandoned = abandoned
	f.replay(record, kept)
	f.kept = []span{{history: kept}}
	f.reached[fmt.Sprintf("recoveries with escrow %t", f.Escrows())]++
	f.conclude(record, kept)
}

// cut checks every cut that a refusal offers, and takes one.
func (f *fence) cut() *head.Head {
	ev := f.evidence(head.ForRecovery)
	cuts, risk := f.cuts(ev, f.pool), head.AtRisk(ev, f.pool)
	f.require(len(cuts) > 0, stopped, "no cut helps")
	for _, c := range cuts {
		f.checkCut(c, risk)
	}
	f.checkOffer(cuts)
	chosen := cuts[f.rng.IntN(len(cuts))]
	if !chosen.Marked {
		f.atRisk = risk.End
	}
	found, err := head.CutAt(ev, f.pool, chosen.Tree)
	f.require(err == nil && treeOf(found) == chosen.Tree, stopped, "the cut at %v, which was offered, is refused: %v", f.historyOf(chosen.Tree), err)
	f.reached[fmt.Sprintf("cuts with mark %t", chosen.Marked)]++
	return found
}

// blank starts the next epoch's record, for any head.
func (f *fence) blank(kind trust.Kind, at checkpoint.Tree) *trust.Record {
	record := f.Draft(kind, at, f.order, f.answers)
	record.Config.LogKey = keyOf(fmt.Sprint("log-", record.Epoch)).Public()
	if kind == trust.Recovery {
		record.Pool, record.StateRoot = f.epochs[0].Record.Pool, trust.Hash{2}
	}
	return record
}

func (f *fence) draft(kind trust.Kind, found *head.Head) *trust.Record {
	record := f.blank(kind, treeOf(found))
	record.V2 = record.V2 || f.chance(50)
	record.Escrow, record.Unsaved = found.Escrow, found.Unsaved
	(&settle.Standing{Head: found}).Prove(f.Epoch, record)
	return record
}

// conclude has the trustees check and sign a record, and a client accept it.
func (f *fence) conclude(record *trust.Record, kept *history) {
	f.tell("a record of kind %v at %v, abandoning %d", record.Kind, kept, len(record.Abandoned))
	f.tryHostileRecords(record.Kind)
	f.checkHead(kept)
	err := f.approve(f.Epoch, record)
	f.require(err == nil, stopped, "the trustees refuse the record at %v: %v", kept, err)
	chain, err := f.chain.Extend(approve(record))
	f.require(err == nil, stopped, "a client refuses the record at %v: %v", kept, err)
	if record.V2 && !f.Escrows() {
		f.reached["changes of kind"]++
	}
	f.head = kept
	f.checkRounds()
	f.open(chain, kept)
}

// tryHostileRecords drafts a record at each history that is no fit head, with every proof that the log key's holder can make.
func (f *fence) tryHostileRecords(kind trust.Kind) {
	for _, claim := range f.rounds {
		lacks := slices.IndexFunc(f.rounds, func(r *round) bool { return f.isSaved(r) && !claim.contains(r.history) })
		if lacks < 0 && (claim.isEscrowed() || !f.Escrows()) {
			continue
		}
		hostile := f.blank(kind, claim.tree)
		if kind == trust.Recovery && f.chance(50) {
			f.callTheRestUnsaved(hostile, claim)
		}
		hostile.Proofs = f.ProveHead(hostile, claim)
		if f.approve(f.Epoch, hostile) != nil {
			continue
		}
		if f.Escrows() && f.chance(80) {
			hostile.Escrow = claim.with(claim.mirrored)
		}
		if !f.Escrows() || f.CheckNext(hostile) == nil {
			f.require(lacks >= 0, unwitnessed, "the trustees would sign a head at %v, which is not escrowed", claim)
			f.require(false, dropped, "the trustees would sign a head at %v, which lacks %v", claim, f.rounds[lacks])
		}
	}
}

func (f *fence) callTheRestUnsaved(hostile *trust.Record, claim *round) {
	for _, r := range f.rounds {
		if !claim.contains(r.history) {
			hostile.Unsaved = append(hostile.Unsaved, r.tree)
		}
		if r.tree.Size > claim.tree.Size {
			branch, _ := trust.ProveBranch(r.tree, r, claim.tree.Size) // Hash never fails.
			hostile.Branches = append(hostile.Branches, branch)
		}
	}
}
