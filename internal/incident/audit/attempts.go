package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// Examine audits the log up to a settled head. If a record has been drafted for
// that head, the entries that it gives up stay out. It writes only a trustee's stopovers, and may
// leave documents for FinishDocuments.
func (a *Auditor) Examine(ctx context.Context, s *settle.Standing, drafted *trust.Record) (*Result, error) {
	return a.examineWidely(ctx, s, drafted, false)
}

// bounds are what earlier attempts have shown about where an examination may start.
type bounds struct {
	// reach is the first entry that it must replay itself, whatever the draft says.
	reach uint64
	// afresh says that the saved progress had other entries than the sources hold.
	afresh bool
}

var unbounded = bounds{reach: math.MaxUint64}

// after returns the bounds that an attempt's error calls for. They only ever tighten, so the attempts end.
func (b bounds) after(err error) bounds {
	if before, ok := errors.AsType[*ruling.BeforeBase](err); ok {
		b.reach = min(b.reach, before.Index)
	}
	b.afresh = b.afresh || errors.Is(err, errOtherHoles)
	return b
}

// outlasts says how many outages an audit waits out, and each for how long. A node can cause a replay each time that it comes and goes.
func (p Purpose) outlasts() (outages int, patience time.Duration) {
	switch {
	case p.isMonitors(): // Its next turn tries again, and its alarms must not wait.
		return 1, 0
	case p == BeforeFence || p == ForRecovery: // A hostile mirror must not hold these up for long.
		return 1, outagePatience
	}
	return 8, outagePatience
}

// examineWidely tries again with more sources, or from an earlier start, for as long as either could help. Only an audit
// keeps waypoints and notes: a recovery waits for nothing that it does not need.
func (a *Auditor) examineWidely(ctx context.Context, s *settle.Standing, drafted *trust.Record, keepWaypoints bool) (*Result, error) {
	within, awaitedSlow := unbounded, false
	outages, patience := a.Purpose.outlasts()
	for {
		r, holes, err := a.attempt(ctx, &examination{Auditor: a, bounds: within, r: a.begin(s), drafted: drafted, keepWaypoints: keepWaypoints})
		if errors.Is(err, ErrMemory) || ctx.Err() != nil {
			return r, err
		}
		// What seems lost may be in a source that was only slow.
		if _, refused := errors.AsType[*findings.Refusal](err); !awaitedSlow && (refused || len(holes) > 0 || errors.Is(err, errOtherHoles)) {
			if awaitedSlow = true; a.Search().AwaitSlowSources(ctx, s) {
				continue
			}
		}
		// Or every node may have been away for a moment of a long download.
		if outages > 0 && a.Search().ReopenAfterOutage(ctx, s, holes, patience) {
			outages, awaitedSlow = outages-1, false
			continue
		}
		tighter := within.after(err)
		switch {
		case errors.Is(err, replay.ErrGap) && len(holes) > 0:
			return nil, s.Copies.OrUnread(fmt.Errorf("no source gave %s: run again once the mirrors answer, or give a copy of the log as a --source", findings.FirstFewSpans(provenlog.SpansOf(holes))))
		case tighter == within:
			return r, s.Copies.MissingOrUnread(err)
		case tighter.afresh != within.afresh:
			a.From = nil
		default:
			a.Log.Printf("going further back, since %v", err)
		}
		within = tighter
	}
}

// attempt runs an examination. Even if that fails, it returns the entries that no source gave it.
func (a *Auditor) attempt(ctx context.Context, e *examination) (r *Result, holes merkle.Holes, err error) {
	err = a.withinMemory(ctx, e.r.Head.Tree.Size(), func(ctx context.Context) (err error) {
		r, err = e.run(ctx)
		return err
	})
	if e.r.Log != nil {
		holes = e.r.Log.NewHoles()
	}
	return r, holes, err
}
