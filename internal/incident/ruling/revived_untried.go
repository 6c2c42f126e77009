package ruling

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/verdict"
)

// addUntried lists, from index from on, every change that takes effect and is in doubt, and from index lost on,
// every change that takes effect. Every change that the ruling makes valid or regular is among these, or is proven.
// It reads the log once. doubts may be nil if from is lost.
func (l *revivals) addUntried(ctx context.Context, h *Hearing, from, lost uint64, doubts *replay.Doubts, isProven func(uint64, *verdict.Verdict) bool) error {
	f := h.Findings
	reader, verdicts := h.Entries.Tree.NewReader(), h.Replay.Ledger.Finder()
	var cleared *clearances
	if doubts != nil {
		cleared = newClearances(h.Unruled.verdicts, h.Dir)
	}
	since := findings.LatestRecoverySize(h.Chain)
	var decoder entry.Decoder
	var change entry.Change
	for index := from; index < f.Head.Size && ctx.Err() == nil; index++ {
		if len(f.Revived) == verdict.MaxListed && f.RevivedUntried && (l.agreedToUntried || len(l.decided) == 0) {
			break // no later change can be shown, or alter the outcome
		}
		if h.Replay.Gaps.Cover(stage.Gap{First: index, End: index + 1}) {
			continue
		}
		b := reader.Entry(index)
		if b == nil {
			return provenlog.ErrSourceChanged
		}
		fell := verdicts.Find(index)
		if _, err := decoder.Decode(b, &change); err != nil {
			if index < lost {
				doubts.Other(b, fell)
			}
			continue
		}
		isUntried := index >= lost || doubts.Change(index, &change, fell)
		if index < lost && cleared.next(index, change.Op, fell, isUntried) && index >= since {
			isUntried = true
		}
		if isUntried && (fell == nil || fell.Partly()) && !isProven(index, fell) {
			l.add(index, true, func() findings.Change { return findings.Describe(index, &change, nil) })
		}
	}
	return ctx.Err()
}
