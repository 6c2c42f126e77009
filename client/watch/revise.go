package watch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"meridian.example/cadastre/history"
)

const (
	// maxReported is how many changes a watch remembers. Older ones are found in histories.
	maxReported = 100_000
	// reviseEvery separates tries while the replicas of a recovered registry are not up yet.
	reviseEvery = 2 * time.Second
	// onceRevisesFor bounds a try of a watch that is to stop, and so has no events to hold up.
	onceRevisesFor = 15 * time.Minute
)

// reported is what a watch has said, and must take back if a recovery undoes it.
type reported struct {
	events []Event
	// before is the entry below which events were reported and are not remembered.
	before uint64
	// revised are the changes below that which have been taken back, by index.
	revised map[uint64]Event
	// owed is nil unless a recovery has yet to be held against all those.
	owed *debt
}

// A debt is the work that recoveries have left a watch. It outlasts the tries that fail.
type debt struct {
	// since is the entry of the first of the recoveries. A watch that starts there owes the same.
	since uint64
	// keysUnknown are those that name stolen keys. Which the holder lost is known only with its past and their verdicts.
	keysUnknown []Event
	// judged are the events that were remembered at the first try, with the standings learnt so far.
	judged []Event
	past   *past
	failed time.Time
}

// owe starts the work afresh for a recovery at an entry.
func (r *reported) owe(index uint64) {
	if r.owed == nil {
		r.owed = &debt{since: index}
	}
	r.owed = &debt{since: min(index, r.owed.since), keysUnknown: r.owed.keysUnknown}
}

// annotate returns a poll's events as they are to be reported, or none if ctx ended before their signers were known.
func (w *watcher) annotate(ctx context.Context, fresh []Event) (events []Event) {
	if len(fresh) == 0 {
		w.relist(ctx, nil)
		return nil
	}
	// An event that the replicas do not judge is followed by its recovery, which asks again.
	judging, cancel := context.WithTimeout(ctx, holdEventsFor)
	defer cancel()
	_ = w.judge(judging, fresh)
	err := w.markSigners(ctx, fresh)
	if err != nil && ctx.Err() != nil {
		return nil
	}
	if err != nil {
		w.options.Trouble(fmt.Errorf("the holder's past could not be read, so a change by one of its own keys may be marked as foreign: %w", err))
	}
	unsure := slices.ContainsFunc(w.holdings.transfers, func(e Event) bool { return e.unsure })
	if unsure && (err == nil || w.contacts.listed == nil) {
		rejudging, cancel := context.WithTimeout(ctx, holdEventsFor)
		defer cancel()
		w.rejudge(rejudging)
	}
	w.markDeadSales(ctx, fresh)
	w.markHeld(ctx, fresh)
	for _, e := range fresh {
		events = append(events, e)
		events = append(events, w.reported.note(e)...)
		if e.Recovery && len(e.record.Ruling.Stolen) > 0 {
			w.reported.owed.keysUnknown = append(w.reported.owed.keysUnknown, e)
		}
	}
	w.addCauses(ctx, events)
	return events
}

// rejudge settles the transfers that were flagged for want of the holder's past, if that can be read now.
func (w *watcher) rejudge(ctx context.Context) {
	if w.lookAtUndone(ctx) == nil && w.completeContacts(ctx) == nil {
		w.holdings.rejudge(func(e *Event) bool { return w.contacts.owns(w.contacts.keyringAt(e.Index), e) })
	}
}

// settleDoubts gives a watch that is to stop the time to read a long log for what it could not judge.
// Otherwise every run would stop before a transfer, or lack a new key. If it fails, the watch has warned already.
func (w *watcher) settleDoubts(ctx context.Context) {
	if w.contacts.wanted {
		w.rejudge(ctx)
	}
	_ = w.recheckSales(ctx)
}

// patience bounds questions to the replicas that new events would have to wait for.
func (w *watcher) patience() time.Duration {
	if w.options.Once {
		return onceRevisesFor
	}
	return holdEventsFor
}

func (w *watcher) addCauses(ctx context.Context, events []Event) {
	ctx, cancel := context.WithTimeout(ctx, 2*holdEventsFor)
	defer cancel()
	tracer := w.client.NewTracer()
	for i := range events {
		causes, err := tracer.Causes(ctx, events[i].Verdict)
		events[i].Causes = causes
		if err != nil {
			w.options.Trouble(fmt.Errorf("the root causes of entry %d and later ones are not shown: %w", events[i].Index, err))
			return
		}
	}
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
	r.owe(e.Index)
	return leftOut
}

// revise returns the changes reported so far that the latest recovery did not let stand, as far as the
// replicas show them. Without an error nothing more is owed, once those have been reported.
func (w *watcher) revise(ctx context.Context) ([]Event, error) {
	owed := w.reported.owed
	if owed == nil {
		return nil, nil
	}
	if len(w.recoveries) > 0 || !w.options.Once && time.Since(owed.failed) < reviseEvery {
		return nil, errNoVerdicts
	}
	asking, cancel := context.WithTimeout(ctx, w.patience())
	defer cancel()
	if owed.past == nil {
		owed.past = newPast(w.subject, w.reported.before)
		owed.judged = slices.Clone(w.reported.events)
	}
	older, pastErr := w.revisePast(asking, owed)
	newer, rememberedErr := w.reviseRemembered(asking, owed)
	revised := append(older, newer...)
	for i := range revised {
		revised[i].Revised = true
		w.contacts.undo(&revised[i])
		w.holdings.settle(&revised[i])
		w.listing.noteRevised(w.holdings, &revised[i])
	}
	w.addCauses(ctx, revised)
	reading := asking
	if w.options.Once { // the next run would have to begin again
		reading = ctx
	}
	undoneErr := w.lookAtUndone(reading)
	if undoneErr == nil {
		undoneErr = w.lookAtUndoneSales(reading)
	}
	recoveries, keysErr := w.reviseLostKeys(reading, owed)
	err := errors.Join(pastErr, rememberedErr, undoneErr, keysErr)
	if err != nil {
		err = fmt.Errorf("what the recovery made of earlier changes is not known yet: %w", err)
		if owed.failed.IsZero() && !w.options.Once {
			w.options.Trouble(err)
		}
		owed.failed = time.Now()
	}
	return append(revised, recoveries...), err
}

func (w *watcher) revisePast(ctx context.Context, owed *debt) (revised []Event, err error) {
	r := &w.reported
	found, err := owed.past.find(ctx, w.client, w.latestRecovery())
	if err == nil && !setsNothingAside(w.latestRecovery()) {
		w.listing.unsold = append(w.listing.unsold, w.holdings.hiddenSales(owed.past.own.found)...)
	}
	if r.revised == nil {
		r.revised = map[uint64]Event{}
	}
	settled := Position{Epoch: w.options.Epoch, Next: w.options.From}.revisedBelow(w.chain)
	for _, e := range found {
		if e.Index >= settled && !w.told.has(e.Verdict) && differs(e, r.revised[e.Index]) {
			revised = append(revised, e)
			r.revised[e.Index] = e
		}
	}
	return revised, err
}

func (w *watcher) reviseRemembered(ctx context.Context, owed *debt) (revised []Event, err error) {
	r := &w.reported
	err = w.judge(ctx, owed.judged)
	for _, e := range owed.judged {
		if e.Standing == history.Unknown {
			continue
		}
		if e.Standing == history.Kept { // which is not reported again
			w.holdings.settle(&e)
		}
		i, remembered := slices.BinarySearchFunc(r.events, e, byIndex)
		if !remembered {
			if differs(e, Event{}) {
				revised = append(revised, e)
			}
			continue
		}
		if differs(e, r.events[i]) {
			revised = append(revised, e)
		}
		r.events[i] = e
	}
	owed.judged = slices.DeleteFunc(owed.judged, func(e Event) bool { return e.Standing != history.Unknown })
	return revised, err
}

// differs reports whether a recovery has undone more of a change than was last said.
func differs(e, was Event) bool {
	if e.Verdict != nil && was.Verdict != nil {
		return !slices.Equal(e.Verdict.Skipped, was.Verdict.Skipped)
	}
	return e.Standing != history.Kept && e.Standing != was.Standing
}

// reviseLostKeys returns again the recoveries that took more of the holder's keys than was said.
func (w *watcher) reviseLostKeys(ctx context.Context, owed *debt) (recoveries []Event, err error) {
	if len(owed.keysUnknown) == 0 || w.contacts.recovered != nil { // then lookAtUndone has failed, and the debt stays
		return nil, nil
	}
	if !w.contacts.believed {
		if err := w.completeContacts(ctx); err != nil {
			return nil, err
		}
	}
	for _, e := range owed.keysUnknown {
		if lost := w.contacts.lostTo(e.record); !slices.Equal(lost, e.LostKeys) {
			e.LostKeys = lost
			recoveries = append(recoveries, e)
		}
	}
	owed.keysUnknown = nil
	return recoveries, nil
}
