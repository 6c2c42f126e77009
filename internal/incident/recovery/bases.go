package recovery

import (
	"context"
	"fmt"
	"slices"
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
	if p := t.view.announced(); p != nil && p.RecordVersion < 3 {
		return nil
	}
	if len(plan.Vouches) == 0 || plan.WantsChangeover(chain) && !plan.HasReaders(next) {
		late := make(chan baselist.Plan, 1)
		t.latePlan = late
		go func() { late <- ask() }()
	}
	return nil
}

// announced returns the proposal that told the trustees whether the record stays readable to earlier releases, or nil.
// One that asks for the fence at once gives no such word.
func (v *view) announced() *board.Proposal {
	order, _ := durable.Load(v.dir.path(FenceFile), trust.ParseFence) // without it, nothing was proposed
	if order == nil || v.chain.Current().Record.Version() >= 3 {
		return nil
	}
	if p, _ := board.ProposalIn(order); p != nil && !p.FenceAnyway {
		return p
	}
	return nil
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
	// Which bases are left is known only now. The version is what people have prepared for, unless the commander has since dropped others.
	plan := d.asked.bases
	if p := d.view.announced(); p != nil && p.RecordVersion < 3 {
		plan.NoteReaders(&record.Config, false)
	} else if p != nil && slices.Equal(p.DropBases, plan.Drop) {
		plan.NewestRecord = true
	}
	return plan.Fill(d.view.chain, record, result.audit.Head.Tree, func(b trust.BaseID) bool {
		// From there on a cut may follow another branch than the one that the base is on.
		return f.AtRisk != nil && b.Size > f.AtRisk.First || f.Bases.MayBeFalse(b)
	})
}
