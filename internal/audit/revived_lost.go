package audit

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An entry that is given up may have kept a forgery out too. It names nobody, and whoever forged could
// also seal any state, so nothing in the log clears a later change. Only progress from before the loss can.
// See journal/bugs/ops-given-up-entry-revives-a-forgery.md.

// untriedFrom returns the first entry that a replay with these gaps may have let stand for want of a
// lost one, or an index beyond any. What the latest recovery quarantined stays so, whatever is lost.
func (a *Auditor) untriedFrom(f *Findings, gaps replay.Gaps) uint64 {
	return max(firstNewGap(gaps, f.Lost), latestRecoverySize(a.Chain))
}

// firstEffect returns the first entry whose effect a ruling may change, given the verdicts without
// it. To void a change that falls anyway changes nothing.
func firstEffect(ruling rules.Ruling, unruled *replay.Ledger) uint64 {
	ruling.Void = slices.DeleteFunc(slices.Clone(ruling.Void), func(void rules.Void) bool {
		v := unruled.Finder().Find(void.Index)
		return v != nil && v.Class == verdict.Unauthorized && !v.Partly()
	})
	return ruling.Reach()
}

// withLostEntries replays the head without the ruling, from progress that had entries which r lacks.
// It returns nil if there is none that a replay can go on from.
func (a *Auditor) withLostEntries(ctx context.Context, r *Result) *replay.Result {
	f := r.Findings
	lost := firstNewGap(r.Replay.Gaps, f.Lost)
	if lost == math.MaxUint64 || a.Dir == "" {
		return nil
	}
	for _, dir := range []string{ProgressBeforeLoss(a.Dir, f.Audited), a.Dir} {
		earlier, err := readSaved(dir, ProgressFile)
		if err == nil {
			err = earlier.fits(a.Chain.ID(), r.Head.Tree)
		}
		if errors.Is(err, fs.ErrNotExist) || err == nil && min(earlier.Tree.Size, firstNewGap(earlier.replay.Gaps, f.Lost)) <= lost {
			continue
		}
		var unruled *replay.Result
		if err == nil {
			job := r.unruledJob()
			job.From, job.CountFrom = earlier.replay, 0
			unruled, err = a.replayUnruled(ctx, r, job)
		}
		if err != nil {
			a.Log.Printf("the progress in %s cannot stand in for the lost entries: %v", dir, err)
			continue
		}
		// Progress that was made under a ruling is not built on, and the replay then lacks those entries too.
		if firstNewGap(unruled.Gaps, f.Lost) > lost {
			return unruled
		}
	}
	return nil
}
