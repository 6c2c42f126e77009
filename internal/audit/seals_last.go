package audit

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// checkLastSeal compares the head's last seal with the state that honest replicas would have
// had. They had every entry, and knew of no draft ruling. Call it after recallSeals.
func (a *Auditor) checkLastSeal(ctx context.Context, r *Result) error {
	f := r.Findings
	// An epoch that has yet to log anything has sealed nothing.
	if f.WrongSeal || len(r.Holes) > 0 || f.Head == a.Chain.Current().Record.Head {
		return nil
	}
	sealed, isSeal := entry.ParseSeal(r.Log.Tree.NewReader().Entry(f.Head.Size - 1))
	if !isSeal {
		return nil
	}
	unruled := r.undecided
	if r.job.Pending.Reach() < f.Head.Size {
		// That state now takes a second replay, which a recovery waits for only if someone's name is at stake.
		if !slices.ContainsFunc(f.Quarantine, f.turnsOnLastSeal) {
			return nil
		}
		var err error
		if unruled, err = a.replayWithoutRuling(ctx, r); err != nil {
			return err
		}
	}
	f.WrongSeal = sealed != unruled.State.Root()
	return nil
}

// turnsOnLastSeal reports whether a false last seal would put it in doubt that c is a forgery.
func (f *Findings) turnsOnLastSeal(c Change) bool {
	accused := c.Class == verdict.Unauthorized && lacksState(c.Fault) || lacksState(c.Forged)
	return accused && !c.Earlier && c.Index > f.Seals.Checked.Size
}

// replayWithoutRuling reuses the signature checks, and the state of any earlier audit that had no ruling.
func (a *Auditor) replayWithoutRuling(ctx context.Context, r *Result) (*replay.Result, error) {
	job := r.jobAgain(a.Pool)
	job.Pending, job.Building = rules.Ruling{}, nil
	meter := a.Log.Meter("replay without the ruling", job.Size)
	defer meter.Stop()
	job.Progress = meter.Set
	unruled, err := replay.Run(ctx, job)
	if err != nil {
		return nil, fmt.Errorf("replaying the log without the ruling, to check its last seal: %w", err)
	}
	return unruled, nil
}
