package recovery

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/trust"
)

// tryAll tries what could stop the record, or keep its epoch from opening. A fence cannot be lifted, and
// trustees sign one record for an epoch. So each run calls it before it drafts either, or sends the fence.
// FenceAnyway lets the fence go first, and spares the record nothing.
func (r *recovery) tryAll(ctx context.Context) error {
	if r.hasTried {
		return nil
	}
	next, _, err := r.checkNewKeys(nil)
	if err != nil {
		return err
	}
	if err := r.checkRoom(leastBytes(r.Ruling)); err != nil {
		return err
	}
	if err := checkAddresses(r.Chain.Addresses(), &next); err != nil {
		return err
	}
	if r.known.FencedHere == 0 {
		if err := r.tryRuling(ctx); err != nil {
			return err
		}
		if err := r.checkDisk(); err != nil {
			return err
		}
	}
	r.hasTried = true
	return r.callRoll(ctx, &next)
}

const orFenceAnyway = "To stop an intruder's writes first, add --fence-anyway."

// tryRuling audits the running registry under the ruling, unless an audit here has found it usable. It also asks for the
// decision on irregular changes while writes still go on, if an audit has met some. The recovery goes on from its progress.
func (r *recovery) tryRuling(ctx context.Context) error {
	a := r.auditor(audit.BeforeFence)
	a.Draft = ruling.Draft{}
	if r.Ruling != nil {
		if err := a.FixDates(ctx, r.Ruling); err != nil {
			return fmt.Errorf("nothing was fenced, since %w", err)
		}
		a.Draft = *r.Ruling
	}
	if mustDecide := a.Irregular != findings.Keep && findings.KnowsOfIrregular(a.Dir, a.Chain); r.FenceAnyway || !mustDecide && !a.Draft.MustBeTried(a.Dir, a.Chain) {
		return nil
	}
	r.Log.Printf("checking, before the fence, that the ruling is usable and decides on every irregular change")
	result, err := a.Run(ctx)
	if refusal, refused := errors.AsType[*findings.Refusal](err); refused {
		refusal.WayOn += " Nothing has been fenced. " + orFenceAnyway
		return err
	}
	if err != nil {
		return fmt.Errorf("nothing was fenced: %w", err)
	}
	if f := result.Findings; f.Refusal.IsOfRuling() {
		r.Findings = f
		f.Refusal.WayOn += " Nothing has been fenced."
		if err := report.Write(r.Dir, f); err != nil {
			r.Log.Printf("no report: %v", err)
		}
		return f.Refusal
	}
	r.known.Unruled = result.Unruled
	_, _, err = r.checkNewKeys(result.Replay)
	return err
}

// leastRoom is for the findings, the record and the seed of a small registry.
const leastRoom = 1 << 20

// checkDisk wants room for a seed. Its state is about as large as the progress of an audit, if there has been one.
func (r *recovery) checkDisk() error {
	need := uint64(leastRoom)
	if info, err := os.Stat(r.path(workdir.ProgressFile)); err == nil {
		need += uint64(info.Size())
	}
	if free, err := durable.Free(r.Dir); err == nil && free < need && !r.FenceAnyway { // some file systems do not say
		return fmt.Errorf("nothing was fenced, since the seed needs about %d MiB, and %d are free: %w", need>>20, free>>20, syscall.ENOSPC)
	}
	return nil
}

// callRoll refuses a next epoch whose cosigners could not open it, and decides on the version of its record.
func (r *recovery) callRoll(ctx context.Context, next *trust.Config) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	now := r.Chain.Current()
	roll := cosigners.CallRoll(ctx, r.Client, r.Chain, next)
	short := roll.Witnesses.AwaitQuorum(0)
	sameKey := func(a, b trust.Cosigner) bool { return a.Key == b.Key }
	// The same witnesses' answers to the fence add up over runs, and no record is drafted without a quorum of those.
	// While too few of them are up, a fence stops no writes.
	writesAreStopped := short != nil && slices.EqualFunc(next.Witnesses.Members, now.Config.Witnesses.Members, sameKey)
	if short == nil || writesAreStopped {
		short = roll.Mirrors.AwaitQuorum(0)
	}
	// A question that was cut short looks like one that nobody answered.
	if err := ctx.Err(); err != nil {
		return err
	}
	if short != nil {
		r.cannotOpen = &findings.Refusal{
			Cause: findings.NoQuorum, Reason: "no record was drafted, since " + short.Error(),
			WayOn: "Start those that are down, or replace them with --roster, and run again.",
		}
		if !r.FenceAnyway && !writesAreStopped {
			r.cannotOpen.WayOn += " " + orFenceAnyway
			return r.cannotOpen
		}
		r.Log.Printf("WARNING: no record can be drafted until more are up, since %v", short)
	}
	if r.v2 = now.Record.V2; r.v2 {
		return nil
	}
	// An intruder may be writing, so hung cosigners get only a small part of the time that the opening gives them.
	behind := roll.NotKnowingV2(r.patience() / 30)
	if r.v2 = behind == nil; !r.v2 {
		r.Log.Printf("the next epoch stays of the old kind, since these are silent or not upgraded: %.400s", strings.Join(behind, ", "))
	}
	return ctx.Err()
}
