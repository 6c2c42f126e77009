package watch

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
)

// judge marks each event that came before the latest recovery with what that made
// of it. Replicas supply the verdicts, proven against the root that the trustees
// signed. One that they do not show is marked as unknown. It reports
// whether the replicas answered.
func (w *watcher) judge(ctx context.Context, c *client.Client, events []Event) (answering bool) {
	recovery := history.LatestRecovery(w.chain, w.chain.Current().Number)
	if recovery == nil {
		return true
	}
	// A page runs backwards from an entry, so going backwards finds most events in one already fetched.
	shown := map[uint64]history.Item{}
	answering = true
	for i := range slices.Backward(events) {
		e := &events[i]
		if e.Recovery || e.Index >= recovery.Head.Size {
			continue
		}
		if _, ok := shown[e.Index]; !ok && answering {
			clear(shown)
			h, err := page(ctx, c, e.about, e.Index+1, min(i+1, history.MaxLimit))
			answering = err == nil && h.Checkpoint.Epoch >= recovery.Epoch
			if answering {
				for _, item := range h.Items {
					shown[item.Index] = item
				}
			}
		}
		e.Standing = history.Unknown
		if item, ok := shown[e.Index]; ok && item.ID == e.ID {
			e.Standing, e.Verdict = item.Standing, item.Verdict
		}
	}
	return answering
}

// standingLine is what Event.String says of a recovery's verdict.
func (e Event) standingLine() string {
	switch v := e.Verdict; e.Standing {
	case history.SetAside:
		return fmt.Sprintf("\n  QUARANTINED: set aside by a recovery (%s), so it has no effect", v.Grounds())
	case history.Partly:
		return fmt.Sprintf("\n  QUARANTINED IN PART: set aside by a recovery at %v (%s)", v.Skipped, v.Grounds())
	case history.LeftOut:
		return "\n  LEFT OUT: it was on a branch that a recovery gave up, so it has no effect"
	case history.Unknown:
		return "\n  MAY have been set aside: no replica showed the recovery's verdict on it"
	case history.Kept, history.Unaudited:
	}
	return ""
}
