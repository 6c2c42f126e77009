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
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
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
		return v != nil && v.Class.IsUnexplained() && !v.Partly()
	})
	return ruling.Reach()
}

// givesUpHoles reports whether the draft gives up every entry that is in no source. Otherwise no recovery goes on without them.
func (h *Hearing) givesUpHoles() bool {
	return h.Draft.GiveUp.Covers(provenlog.SpansOf(h.Entries.NewHoles()))
}

// A wholeLog is the head without the ruling, and with entries that the sources lack.
type wholeLog struct {
	verdicts *replay.Ledger
	remarks  *replay.Result
	// complete is the entry from which verdicts and remarks may be missing.
	complete uint64
}

// withLostEntries goes by progress that had those entries. It returns nil if there is none that a replay can go on from.
func (h *Hearing) withLostEntries(ctx context.Context) *wholeLog {
	if h.wholeFor != h.Replay && h.givesUpHoles() {
		h.whole, h.wholeFor = h.findWholeLog(ctx), h.Replay
	}
	return h.whole
}

func (h *Hearing) findWholeLog(ctx context.Context) (whole *wholeLog) {
	f := h.Findings
	lost := findings.FirstNewGap(h.Replay.Gaps, f.Lost)
	if lost == math.MaxUint64 || h.Dir == "" {
		return nil
	}
	var dirs []string
	for _, folder := range slices.Compact([]string{h.Dir, saved.Folder(h.Dir, f.Base)}) {
		dirs = append(dirs, workdir.ProgressBeforeLoss(folder, f.Audited), folder)
	}
	for _, dir := range dirs {
		earlier, err := saved.Read(dir, workdir.ProgressFile)
		if err == nil {
			earlier.Replay = earlier.Replay.ForVerdicts() // an upgrade cannot work it out again
			err = earlier.Fits(h.Chain.ID(), h.Entries.Tree)
		}
		if errors.Is(err, fs.ErrNotExist) || err == nil && wholeUntil(earlier.Replay, f) <= lost {
			continue
		}
		if err == nil {
			whole, err = h.goOnUnruled(ctx, earlier.Replay)
		}
		if err == nil {
			h.Log.Printf("the progress in %s shows which changes the lost entries kept out. A trustee who has none from before the loss "+
				"cannot check that, and must agree to every later change with --revive-untried", dir)
			return whole
		}
		h.Log.Printf("the progress in %s cannot stand in for the lost entries: %v", dir, err)
	}
	return nil
}

// wholeUntil returns the first entry that a replay did not have, but for those that an earlier recovery gave up.
func wholeUntil(result *replay.Result, f *findings.Findings) uint64 {
	return min(result.Size, findings.FirstNewGap(result.Gaps, f.Lost))
}

// goOnUnruled is withLostEntries for one progress. What that proves stays proven, however costly the later entries are.
func (h *Hearing) goOnUnruled(ctx context.Context, earlier *replay.Result) (*wholeLog, error) {
	log, o := h.logAgain(), h.unruledOptions()
	o.From, o.CountFrom, log.Fleet = earlier, 0, nil
	if !earlier.FitsWithoutRuling(log) {
		return nil, errors.New("a replay without the ruling cannot go on from it, as when it was saved under one")
	}
	unruled, err := h.replayUnruled(ctx, log, o)
	if err == nil {
		return &wholeLog{unruled.Ledger, unruled, wholeUntil(unruled, h.Findings)}, nil
	}
	if !errors.Is(err, replay.ErrTooWide) {
		return nil, err
	}
	h.Log.Printf("the replay without the ruling is given up, since %v: each change from entry %d on needs a decision", err, earlier.Size)
	authority, err := h.authorityUnruled(ctx, log, o)
	return &wholeLog{cmp.Or(authority, earlier.Ledger), earlier, wholeUntil(earlier, h.Findings)}, err
}
