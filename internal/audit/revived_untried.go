package audit

import (
	"context"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
)

// An intruder can make the replay without the ruling as costly as it likes, and any other replay
// that applies more than the ruled one did. So what takes its place is no replay, and errs one way.
//
// A change is judged by its parties' contacts, fields, withdrawals and numbers. Those differ under a
// ruling only once some change of that holder falls, or is revived itself.

// listUntried gives list every change that takes effect after a change of one of its parties fell or was listed.
// Every change that the ruling makes valid is among these. It reads the log once, from the ruling's reach.
func listUntried(ctx context.Context, r *Result, list func(index uint64, describe func() Change)) error {
	f := r.Findings
	reader, verdicts := r.Head.Tree.NewReader(), r.Replay.Ledger.Finder()
	touched := map[entry.HolderID]bool{}
	var decoder entry.Decoder
	var change entry.Change
	for index := f.Ruling.Reach(); index < f.Head.Size && ctx.Err() == nil; index++ {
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
		isUntried := false
		for _, id := range change.Parties() {
			isUntried = isUntried || touched[id]
		}
		if isUntried && (fell == nil || fell.Partly()) {
			list(index, func() Change { return describe(index, &change, nil) })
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
