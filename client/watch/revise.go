package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
)

const (
	// maxReported is how many changes a watch remembers. Older ones are found in the holder's history.
	maxReported = 100_000
	// reviseEvery separates tries while the replicas of a recovered registry are not up yet.
	reviseEvery = 2 * time.Second
)

// reported is what a watch has said, and must take back if a recovery undoes it.
type reported struct {
	events []Event
	// before is the entry below which events were reported and are not remembered.
	before uint64
	// owed says that a recovery has yet to be held against them. tried is when that last failed.
	owed  bool
	tried time.Time
}

// annotate returns a poll's events as they are to be reported, with the revisions that are due.
func (w *watcher) annotate(ctx context.Context, c *client.Client, fresh []Event, trouble func(error)) (events []Event) {
	// Replicas that lag behind the mirror, or are down, are asked again later.
	answering := w.judge(ctx, c, fresh)
	if err := w.contacts.mark(ctx, c, fresh); err != nil {
		trouble(fmt.Errorf("the holder's history could not be read, so a change by one of its own keys may be marked as foreign: %w", err))
	}
	w.holdings.mark(fresh)
	for _, e := range fresh {
		events = append(events, e)
		events = append(events, w.reported.note(e)...)
	}
	r := &w.reported
	r.owed = r.owed || !answering
	if r.owed && time.Since(r.tried) > reviseEvery {
		revised, err := w.revise(ctx, c)
		if err != nil && r.tried.IsZero() {
			trouble(fmt.Errorf("what the recovery made of earlier changes is not known yet: %w", err))
		}
		events = append(events, revised...)
		r.owed, r.tried = err != nil, time.Time{}
		if r.owed {
			r.tried = time.Now()
		}
	}
	tracer := c.NewTracer()
	for i := range events {
		causes, err := tracer.Causes(ctx, events[i].Verdict)
		events[i].Causes = causes
		if err != nil {
			trouble(fmt.Errorf("the root causes of entry %d and later ones are not shown: %w", events[i].Index, err))
			break
		}
	}
	return events
}

// note remembers a change. For a recovery, it returns the changes that lay beyond its head.
func (r *reported) note(e Event) (leftOut []Event) {
	if !e.Recovery {
		e.change = nil // it is not needed again
		r.events = append(r.events, e)
		if len(r.events) > maxReported {
			r.before, r.events = r.events[1].Index, r.events[1:]
		}
		return nil
	}
	kept, _ := slices.BinarySearchFunc(r.events, e, byIndex)
	for _, old := range r.events[kept:] {
		old.Revised, old.Standing = true, history.LeftOut
		leftOut = append(leftOut, old)
	}
	r.events = r.events[:kept]
	r.before = min(r.before, e.Index)
	r.owed = true
	return leftOut
}

var errNoVerdicts = errors.New("no replica of the recovered registry answers")

// revise returns the changes reported so far that the latest recovery did not let stand.
func (w *watcher) revise(ctx context.Context, c *client.Client) ([]Event, error) {
	r := &w.reported
	judged := slices.Clone(r.events)
	if !w.judge(ctx, c, judged) {
		return nil, errNoVerdicts
	}
	revised, err := past(ctx, c, w.subject.id, r.before, func(e *Event) bool { return e.Verdict != nil })
	if err != nil {
		return nil, err
	}
	if r.before > 0 && c.Head().Number.Epoch < history.LatestRecovery(w.chain, w.chain.Current().Number).Epoch {
		return nil, errNoVerdicts
	}
	for i, e := range judged {
		was := r.events[i]
		if e.Standing != history.Kept && e.Standing != was.Standing || e.Verdict != nil && was.Verdict != nil && !slices.Equal(e.Verdict.Skipped, was.Verdict.Skipped) {
			revised = append(revised, e)
		}
	}
	for i := range revised {
		revised[i].Revised = true
		w.contacts.undo(&revised[i])
		w.holdings.undo(&revised[i])
	}
	r.events = judged
	return revised, nil
}
