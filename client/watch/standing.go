package watch

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
)

func (w *watcher) latestRecovery() *trust.Record {
	return history.LatestRecovery(w.chain, w.chain.Current().Number)
}

// setsNothingAside reports whether the record itself shows that there are no verdicts to ask for.
func setsNothingAside(recovery *trust.Record) bool {
	return recovery.QuarantineRoot == verdict.List{}.Root()
}

// judge marks each event that came before the latest recovery with what that made
// of it. Replicas supply the verdicts, proven against the root that the trustees
// signed. If they do not show one, it is marked as unknown, and judge fails.
func (w *watcher) judge(ctx context.Context, events []Event) error {
	return w.judgeEach(ctx, pick(events, func(*Event) bool { return true }))
}

// pick points to some of the events, so that they are judged where they are kept.
func pick(events []Event, wanted func(*Event) bool) (picked []*Event) {
	for i := range events {
		if wanted(&events[i]) {
			picked = append(picked, &events[i])
		}
	}
	return picked
}

// judgeEach is judge. After a failure it goes on where it stopped.
func (w *watcher) judgeEach(ctx context.Context, events []*Event) (failure error) {
	recovery := w.latestRecovery()
	if recovery == nil {
		return nil
	}
	// A page runs backwards from an entry, so going backwards finds most events in one already fetched.
	shown := map[uint64]history.Item{}
	answering := true
	for i, e := range slices.Backward(events) {
		if e.Recovery || e.Index >= recovery.Head.Size || e.judgedBy == recovery.Epoch {
			continue
		}
		if hole, lost := w.chain.HoleFrom(e.Index); lost && hole.First <= e.Index {
			e.Standing, e.Verdict = history.LeftOut, nil
			continue
		}
		if setsNothingAside(recovery) {
			e.Standing = history.Kept
			continue
		}
		if _, ok := shown[e.Index]; !ok && answering {
			clear(shown)
			h, err := page(ctx, w.client, e.about, e.Index+1, min(i+1, history.MaxLimit))
			answering, failure = err == nil && h.Checkpoint.Epoch >= recovery.Epoch, cmp.Or(err, failure)
			if answering {
				for _, item := range h.Items {
					shown[item.Index] = item
				}
			}
		}
		switch item, ok := shown[e.Index]; {
		case !ok || item.Standing == history.Unknown:
			e.Standing, failure = history.Unknown, cmp.Or(failure, errNoVerdicts)
		case item.ID != e.ID:
			e.Standing, e.Verdict = history.LeftOut, nil
		default:
			e.Standing, e.Verdict, e.judgedBy = item.Standing, item.Verdict, recovery.Epoch
		}
	}
	return failure
}

// standingLine is what Event.String says of a recovery's verdict.
func (e Event) standingLine() string {
	switch v := e.Verdict; e.Standing {
	case history.SetAside:
		return fmt.Sprintf("\n  QUARANTINED: set aside by a recovery (%s), so it has no effect", v.Grounds())
	case history.Partly:
		return fmt.Sprintf("\n  QUARANTINED IN PART: set aside by a recovery at %v (%s)", v.Skipped, v.Grounds())
	case history.LeftOut:
		return "\n  LEFT OUT: it was among the entries that a recovery gave up, so it has no effect"
	case history.Unknown:
		return "\n  MAY have been set aside: no replica showed the recovery's verdict on it"
	case history.Kept, history.Unaudited:
	}
	return ""
}
