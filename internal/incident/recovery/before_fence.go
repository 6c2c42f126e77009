package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/report"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/provenlog"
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
	if err := r.checkTried(r.rulingOver(ruling.Draft{})); err != nil {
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

// tryRuling audits the running registry, if there is a ruling, a member's key or a known irregular change, so that the trustees
// hear of any refusal before they sign. Whatever it finds, getReady audits again if a later pass sends the fence.
func (r *recovery) tryRuling(ctx context.Context) error {
	if r.Ruling != nil {
		if err := r.liveAuditor().FixDates(ctx, r.Ruling); err != nil {
			return fmt.Errorf("nothing was fenced, since %w", err)
		}
	}
	hasRuling := r.Ruling != nil && (r.Ruling.RulesOnChanges() || !r.Ruling.AdoptQuarantine.IsZero())
	// Keep covers only what an audit here has listed. Trustees at hand lose nothing by hearing that from getReady.
	keeps := r.intent.Ruling.Irregular == findings.Keep && !r.trusteesAreAtHand()
	if r.FenceAnyway || r.live != nil || !hasRuling && !keeps && len(r.Members) == 0 && !findings.KnowsOfIrregular(r.Dir, r.Chain) {
		return nil
	}
	r.Log.Printf("checking, before the fence, that the ruling is usable and decides on every irregular change")
	// With the trustees at hand, no later run will need the progress.
	err := r.auditLive(ctx, !r.trusteesAreAtHand())
	refusal, refused := errors.AsType[*findings.Refusal](err)
	switch {
	case refused && !refusal.IsOfRuling():
		refusal.WayOn += " Nothing has been fenced. " + orFenceAnyway
	case err != nil && !refused:
		return fmt.Errorf("nothing was fenced: %w", err)
	}
	return err
}

// getReady reads the log, and gives the waiting replicas its state, before a signed fence is first sent. Only the ruling
// can refuse here: whatever else goes wrong is a reason to stop writes, and the fence's answers decide on it.
func (r *recovery) getReady(ctx context.Context) error {
	if r.FenceAnyway || r.known.FencedHere != 0 {
		return nil
	}
	if r.dropDamagedLive(); r.live == nil {
		r.hasTried = false // the roll call will be old by the end of this
		r.Log.Printf("reading the log before the fence, so that writes stop only briefly. %s", orFenceAnyway)
	}
	r.seed.sender.CallAbsent(ctx) // a replica needs the new log key, which this run may have made
	var err error
	if r.live == nil || !r.hasRead {
		err = r.auditLive(ctx, false)
	}
	if refusal, _ := errors.AsType[*findings.Refusal](err); refusal.IsOfRuling() || errors.Is(err, errNewKeys) {
		return err
	}
	if err != nil && ctx.Err() == nil {
		r.Log.Printf("the log could not be read before the fence: %v", err)
	}
	r.seed.sender.Wait()
	if err := r.seed.written(); err != nil {
		return fmt.Errorf("nothing was fenced, since the seed's state cannot be written: %w", err)
	}
	return ctx.Err()
}

// liveAuditor returns one for the running registry, under the ruling, that goes on from the audit that is held.
func (r *recovery) liveAuditor() *audit.Auditor {
	a := r.auditor(audit.BeforeFence)
	a.From, a.Fingerprints, a.Draft = r.live, r.fingerprints, *cmp.Or(r.Ruling, new(ruling.Draft))
	a.Sources.CopyLocal = provenlog.CopyAll
	// With the trustees at hand, waiting for the disk would take longer than the second reading that it saves.
	if r.trusteesAreAtHand() {
		a.Sources.CopyLocal = provenlog.CopyIfIdle
	}
	return a
}

var errNewKeys = errors.New("the log rules out the new keys")

// auditLive audits the running registry and holds the result. If keep is set, it also writes the findings and the progress.
func (r *recovery) auditLive(ctx context.Context, keep bool) (err error) {
	a, isFirst := r.liveAuditor(), r.live == nil
	if isFirst {
		hinting, stop := context.WithCancel(ctx)
		defer stop() // or a fence would wait for the hint, after an audit that failed
		r.seed.sender.Hint(hinting, r.Sources.Locations, r.Setup.Pool.NewestState())
	}
	var result *audit.Result
	if keep {
		result, err = a.Run(ctx)
	} else {
		result, err = examineLive(ctx, a)
	}
	if err != nil || result.Replay == nil {
		return err
	}
	r.holdLive(ctx, result)
	if isFirst && a.Sources.CopyLocal == provenlog.CopyAll {
		if err := r.copyDirectories(ctx, result); err != nil {
			return err
		}
	}
	if isFirst {
		if err := r.noteOnlyKept(ctx, result.Log); err != nil {
			return err
		}
	}
	f := result.Findings
	if !f.Refusal.IsOfRuling() {
		if _, _, err := r.checkNewKeys(result.Replay); err != nil {
			return fmt.Errorf("%w: %w", errNewKeys, err)
		}
		for _, member := range r.Members {
			if err := member.Check(result.Replay.State, f.Ruling); err != nil {
				return fmt.Errorf("%w: --member-key: %w", errNewKeys, err)
			}
		}
		if !keep {
			result.KeepAdoptedPages(ctx)
		}
		r.hasRead = true
		return nil
	}
	if !keep { // whoever corrects the ruling needs both
		return r.auditLive(ctx, true)
	}
	r.Findings = f
	f.Refusal.WayOn += " Nothing has been fenced."
	if err := report.Write(r.Dir, f); err != nil {
		r.Log.Printf("no report: %v", err)
	}
	return f.Refusal
}

// examineLive is a.Run, but writes nothing.
func examineLive(ctx context.Context, a *audit.Auditor) (*audit.Result, error) {
	a.Unreported = true
	a.Prepare()
	search := a.Search()
	s, err := search.Settle(ctx, search.AskLive(ctx))
	if err != nil || !s.HasHistory() {
		return new(audit.Result), err
	}
	return a.Examine(ctx, s, nil)
}

// leastRoom is for the findings, the record and the seed of a small registry.
const leastRoom = 1 << 20

// checkDisk wants room for a seed. Its state is about as large as the progress of an audit, if there has been one.
func (r *recovery) checkDisk() error {
	need := leastRoom + saved.Bytes(r.Dir)
	if free, err := durable.Free(r.Dir); err == nil && free < need && !r.FenceAnyway { // some file systems do not say
		return fmt.Errorf("nothing was fenced, since the seed needs about %d MiB, and %d are free: %w", need>>20, free>>20, syscall.ENOSPC)
	}
	return nil
}
