package audit

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/verdict"
)

// An intruder can make the replay without the ruling as costly as it likes, and any other replay
// that applies more than the ruled one did. So what takes its place is no replay, and errs one way.
//
// A change is judged by its parties' contacts, fields, withdrawals and numbers. Those differ under a
// ruling only once some change of that holder falls, or is revived itself.

// addUntried lists, from index from on, every change that takes effect after a change of one of its parties
// fell or was listed, and from index lost on, every change that takes effect. Every change that the ruling
// makes valid is among these, or is proven. It reads the log once.
func (l revivals) addUntried(ctx context.Context, r *Result, from, lost uint64, isProven func(uint64, *verdict.Verdict) bool) error {
	f := r.Findings
	reader, verdicts := r.Head.Tree.NewReader(), r.Replay.Ledger.Finder()
	touched := map[entry.HolderID]bool{}
	var decoder entry.Decoder
	var change entry.Change
	for index := from; index < f.Head.Size && ctx.Err() == nil; index++ {
		if len(f.Revived) == verdict.MaxListed && f.RevivedUntried && (l.agreedToUntried || f.RevivedUndecided > 0) {
			break // no later change can be shown, or alter the outcome
		}
		if r.Replay.Gaps.Cover(stage.Gap{First: index, End: index + 1}) {
			continue
		}
		b := reader.Entry(index)
		if b == nil {
			return errSourceChanged
		}
		if _, err := decoder.Decode(b, &change); err != nil {
			continue // a seal, or junk
		}
		fell := verdicts.Find(index)
		isUntried := index >= lost
		for _, id := range change.Parties() {
			isUntried = isUntried || touched[id]
		}
		if isUntried && (fell == nil || fell.Partly()) && !isProven(index, fell) {
			l.add(index, true, func() Change { return describe(index, &change, nil) })
		}
		if fell == nil && !isUntried {
			continue
		}
		for _, id := range change.Parties() {
			// A holder that never exists has no change that stands, and a flood can name any number of those.
			if _, exists := r.Replay.State.Holder(id); exists {
				touched[id] = true
			}
		}
	}
	return ctx.Err()
}
