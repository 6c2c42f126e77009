package recovery

import (
	"context"
	"fmt"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/baselist"
	"meridian.example/cadastre/internal/incident/board"
	"meridian.example/cadastre/internal/incident/publishing"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/trust"
)

// A recovery carries the vouched bases on if it can, and is never held up for them: losing one costs only time.

// planBases asks the mirrors for their vouches, and if need be the next epoch's cosigners for their versions.
// Once writes are stopped, or are to stop at once, it does not wait: the draft takes what has come by then.
func (t *trial) planBases(ctx context.Context, next *trust.Config) error {
	plan, chain, client, behind := t.asked.bases, t.view.chain, t.view.client, t.held.behind
	mirrors := publishing.Mirrors{Chain: chain, Skip: t.view.sources.SkipMirrors, Unheard: behind}
	patience := cosigners.RollPatience
	if behind != nil { // They have had that. Each signature brings another pass, and the intruder writes meanwhile.
		patience = cosigners.Grace
	}
	ask := func() baselist.Plan {
		// Cosigners that have answered once are not asked again: one's silence now would change what the trustees were shown.
		if plan.Gather(ctx, mirrors, t.log); !plan.WantsChangeover(chain) || plan.HasReaders(next) {
			return plan
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		behind = cosigners.CallRoll(ctx, client, chain, next, 0).NotKnowing(trust.LinesV3, patience)
		if plan.NoteReaders(next, behind == nil); behind != nil && ctx.Err() == nil {
			t.log.Printf("the record will stay of version 2, and so drop every base, since these are silent or not upgraded: %.400s", strings.Join(behind, ", "))
		} else if behind == nil {
			baselist.WarnOfChangeover(t.log, chain, 3)
			t.log.Printf("--drop-base all keeps it of version 2, and the trustees' next sitting then reads the whole log")
		}
		return plan
	}
	if t.view.fencedHere == 0 && t.view.writes() != cosigners.Stopped && !t.options.FenceAnyway {
		if t.asked.bases = ask(); ctx.Err() != nil {
			return ctx.Err()
		}
		t.held.behind = behind
		if err := t.asked.bases.CheckDrop(chain); err != nil {
			return fmt.Errorf("nothing was fenced, since %w", err)
		}
		return t.asked.bases.Save(string(t.dir))
	}
	if t.wasProposedAsVersion2() {
		return nil
	}
	if len(plan.Vouches) == 0 || plan.WantsChangeover(chain) && !plan.HasReaders(next) {
		late := make(chan baselist.Plan, 1)
		t.latePlan = late
		go func() { late <- ask() }()
	}
	return nil
}

// wasProposedAsVersion2 reports whether the trustees signed the fence on the word that the record stays readable to earlier releases.
// A cosigner that answers only now must not change that. A proposal that asks for the fence at once gives no such word.
func (t *trial) wasProposedAsVersion2() bool {
	order, _ := durable.Load(t.dir.path(FenceFile), trust.ParseFence) // without it, nothing was proposed
	if order == nil || t.view.chain.Current().Record.Version() >= 3 {
		return false
	}
	p, _ := board.ProposalIn(order)
	return p != nil && !p.FenceAnyway && p.RecordVersion < 3
}

// listBases gives a draft its bases, and with them its version.
func (d *draftStep) listBases(result *examined, record *trust.Record) error {
	select {
	case d.asked.bases = <-d.fence.trial.latePlan:
		if err := d.asked.bases.Save(string(d.dir)); err != nil {
			return err
		}
	default:
	}
	if err := d.asked.bases.CheckDrop(d.view.chain); err != nil {
		d.log.Printf("WARNING: %v", err)
	}
	f := result.audit.Findings
	d.asked.bases.Proven = f.Bases.Proven
	return d.asked.bases.Fill(d.view.chain, record, result.audit.Head.Tree, func(b trust.BaseID) bool {
		// From there on a cut may follow another branch than the one that the base is on.
		return f.AtRisk != nil && b.Size > f.AtRisk.First || f.Bases.MayBeFalse(b)
	})
}
