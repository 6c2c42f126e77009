package replay

import (
	"context"
	"slices"

	"meridian.example/cadastre/rules"
)

// Waypoints are saved results for prefixes of a job's log. Trustees try one ruling after
// another, and each need be replayed only from the last waypoint that it does not reach.
type Waypoints interface {
	// Sizes lists those that there are, in ascending order.
	Sizes() []uint64
	// Load returns nil if that one cannot be used.
	Load(size uint64) *Result
}

// shortestWithWaypoints is the size below which a whole replay takes no longer than a waypoint.
var shortestWithWaypoints uint64 = 1 << 24

// base returns the longest earlier result that this run can go on from, or nil.
func (r *run) base() *Result {
	if r.From != nil && r.fits(r.From) {
		return r.From
	}
	if r.Waypoints == nil || r.From == nil {
		return nil
	}
	for _, size := range slices.Backward(r.Waypoints.Sizes()) {
		if size > min(r.From.Size, r.Pending.Reach()) {
			continue
		}
		if earlier := r.Waypoints.Load(size); earlier != nil && r.fits(earlier) {
			return earlier
		}
	}
	return nil
}

// passWaypoints goes on from base to each waypoint that is worth keeping, and returns the last.
// A theft is usually noticed within months, so they lie towards the end of the log.
func (r *run) passWaypoints(ctx context.Context, base *Result) (*Result, error) {
	if r.KeepWaypoint == nil || r.Size < shortestWithWaypoints {
		return base, nil
	}
	for _, left := range []uint64{r.Size / 4, r.Size / 16} {
		size := (r.Size - left) / ChunkSize * ChunkSize
		// Before a recovery, a result would have to know of that recovery's ruling.
		recoversLater := slices.ContainsFunc(r.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index > size })
		if size < base.Size+r.Size/32 || size > r.Pending.Reach() || recoversLater || r.earlier != r.Certified {
			continue
		}
		job := r.Job
		job.Size, job.Epochs, job.Pending = size, r.upTo(size).Epochs, rules.Ruling{}
		if job.From != nil {
			job.From = job.From.signaturesUpTo(size)
		}
		leg, err := newRun(job)
		if err == nil {
			base, err = leg.bulk(ctx, base)
		}
		if err != nil {
			return nil, err
		}
		r.KeepWaypoint(base)
	}
	return base, nil
}
