package audit

import (
	"context"
	"errors"
	"math"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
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

// examineWidely tries again with more sources, or from an earlier start, for as long as either could help. Only an audit
// keeps waypoints and notes: a recovery waits for nothing that it does not need.
func (a *Auditor) examineWidely(ctx context.Context, s *settle.Standing, drafted *trust.Record, keepWaypoints bool) (*Result, error) {
	var awaitedSlow, reopened bool
	once := func(done *bool, widen func() bool) bool {
		was := *done
		*done = true
		return !was && widen()
	}
	for within := unbounded; ; {
		var r *Result
		err := a.withinMemory(ctx, s.Head.Tree.Size(), func(ctx context.Context) (err error) {
			e := &examination{Auditor: a, bounds: within, r: a.begin(s), drafted: drafted, keepWaypoints: keepWaypoints}
			r, err = e.run(ctx)
			return err
		})
		_, refused := errors.AsType[*findings.Refusal](err)
		hasHoles := err == nil && len(r.Holes) > 0
		switch tighter := within.after(err); {
		// What seems lost may be in a source that was only slow.
		case (refused || hasHoles || errors.Is(err, errOtherHoles)) && once(&awaitedSlow, func() bool { return a.Search().AwaitSlowSources(ctx, s) }):
		// Or every node may have been away for a moment of a long download.
		case hasHoles && once(&reopened, func() bool { return a.Search().ReopenAfterOutage(ctx, s, r.Holes) }):
		case tighter == within:
			return r, s.Copies.MissingOrUnread(err)
		case tighter.afresh != within.afresh:
			within, a.From = tighter, nil
		default:
			within = tighter
			a.Log.Printf("going further back, since %v", err)
		}
	}
}
