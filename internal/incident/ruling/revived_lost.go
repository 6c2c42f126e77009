package ruling

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/incident/workdir/saved"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// An entry that is given up may have kept a forgery out too. It names nobody, and whoever forged could
// also seal any state, so nothing in the log clears a later change. Only progress from before the loss can.
// See journal/bugs/ops-given-up-entry-revives-a-forgery.md.

// untriedFrom returns the first entry that a replay with these gaps may have let stand for want of a
// lost one, or an index beyond any. What the latest recovery quarantined stays so, whatever is lost.
func (h *Hearing) untriedFrom(f *findings.Findings, gaps replay.Gaps) uint64 {
	return max(findings.FirstNewGap(gaps, f.Lost), findings.LatestRecoverySize(h.Chain))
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

// withLostEntries returns the verdicts that the head has without the ruling, from progress that had entries which the
// sources lack, or nil if there is none that a replay can go on from. From the entry at complete on, verdicts may be missing.
func (h *Hearing) withLostEntries(ctx context.Context) (verdicts *replay.Ledger, complete uint64) {
	f := h.Findings
	lost := findings.FirstNewGap(h.Replay.Gaps, f.Lost)
	if lost == math.MaxUint64 || h.Dir == "" {
		return nil, 0
	}
	for _, dir := range []string{workdir.ProgressBeforeLoss(h.Dir, f.Audited), h.Dir} {
		earlier, err := saved.Read(dir, workdir.ProgressFile)
		if err == nil {
			err = earlier.Fits(h.Chain.ID(), h.Entries.Tree)
		}
		if errors.Is(err, fs.ErrNotExist) || err == nil && wholeUntil(earlier.Replay, f) <= lost {
			continue
		}
		if err == nil {
			verdicts, complete, err = h.goOnUnruled(ctx, earlier.Replay)
		}
		if err == nil {
			h.Log.Printf("the progress in %s shows which changes the lost entries kept out. A trustee who has none from before the loss "+
				"cannot check that, and must agree to every later change with --revive-untried", dir)
			return verdicts, complete
		}
		h.Log.Printf("the progress in %s cannot stand in for the lost entries: %v", dir, err)
	}
	return nil, 0
}

// wholeUntil returns the first entry that a replay did not have, but for those that an earlier recovery gave up.
func wholeUntil(result *replay.Result, f *findings.Findings) uint64 {
	return min(result.Size, findings.FirstNewGap(result.Gaps, f.Lost))
}

// goOnUnruled is withLostEntries for one progress. What that proves stays proven, however costly the later entries are.
func (h *Hearing) goOnUnruled(ctx context.Context, earlier *replay.Result) (verdicts *replay.Ledger, complete uint64, err error) {
	job := h.unruledJob()
	job.From, job.CountFrom, job.Fleet = earlier, 0, nil
	if !replay.GoesOnWithin(job) {
		return nil, 0, errors.New("a replay without the ruling cannot go on from it, as when it was saved under one")
	}
	unruled, err := h.replayUnruled(ctx, job)
	if err == nil {
		return unruled.Ledger, wholeUntil(unruled, h.Findings), nil
	}
	if !errors.Is(err, replay.ErrTooWide) {
		return nil, 0, err
	}
	h.Log.Printf("the replay without the ruling is given up, since %v: each change from entry %d on needs a decision", err, earlier.Size)
	authority, err := h.authorityUnruled(ctx, job)
	return cmp.Or(authority, earlier.Ledger), wholeUntil(earlier, h.Findings), err
}
