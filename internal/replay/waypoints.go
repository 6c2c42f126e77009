package replay

import (
	"context"
	"slices"

	"meridian.example/cadastre/internal/replay/holdings"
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
	if r.Waypoints == nil || r.From == nil || r.From.outdated {
		return nil
	}
	for _, size := range slices.Backward(r.Waypoints.Sizes()) {
		if size > min(r.From.Size, r.Pending.Reach()) {
			continue
		}
		earlier := r.Waypoints.Load(size)
		if earlier != nil && slices.Equal(earlier.Gaps, r.From.Gaps.Within(0, size)) && r.fits(earlier) {
			return earlier
		}
	}
	return nil
}

// newWaypoints lists the sizes after start at which a waypoint is worth keeping. A theft
// is usually noticed within months, so they lie towards the end of the log.
func (r *run) newWaypoints(start uint64) (sizes []uint64) {
	if r.KeepWaypoint == nil || r.Size < shortestWithWaypoints || r.earlier != r.Certified {
		return nil
	}
	for _, left := range []uint64{r.Size / 4, r.Size / 16} {
		size := (r.Size - left) / ChunkSize * ChunkSize
		// Before a recovery, a result would have to know of that recovery's ruling.
		recoversLater := slices.ContainsFunc(r.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index >= size })
		if size > start+r.Size/32 && size <= r.Pending.Reach() && !recoversLater {
			sizes = append(sizes, size)
			start = size
		}
	}
	return sizes
}

// playPastWaypoints is play to the end of the log. It pauses to keep each new waypoint, and
// goes on with the same tables and shards: loading them again would take longer than all the rest.
func (p *pipeline) playPastWaypoints(ctx context.Context, start uint64, tables *holdings.Tables) error {
	for _, size := range p.newWaypoints(start) {
		p.stopAt(size)
		if err := p.play(ctx, start); err != nil {
			return err
		}
		if err := p.keepWaypoint(ctx, start, tables); err != nil {
			return err
		}
		start = size
	}
	p.stopAt(p.Size)
	return p.play(ctx, start)
}

// stopAt prepares the next play. Its judge adds to copies of the result's lists, and keeps
// no earlier verdict from beyond its end.
func (p *pipeline) stopAt(end uint64) {
	shorter := *p.run
	shorter.Size = end
	p.end, p.judge = end, newJudge(&shorter, p.result)
}

// keepWaypoint gives away the result of the entries so far, which the pipeline then leaves unchanged.
func (p *pipeline) keepWaypoint(ctx context.Context, start uint64, tables *holdings.Tables) error {
	p.result.Tally, p.result.Size = p.sequence.Tally(), p.end
	p.result.digest, p.result.given = p.digest(p.result.Opened, p.end, p.given), p.given
	p.result.bad = slices.Clip(p.result.bad)
	if err := p.judge.finish(&p.result); err != nil {
		return err
	}
	waypoint := p.result
	waypoint.Gaps = slices.Clone(waypoint.Gaps)
	if err := p.putState(ctx, &waypoint, start, tables); err != nil {
		return err
	}
	// A swollen one would lack the remarks on that, and so would a replay that went on from it.
	if !waypoint.isSwollen() {
		p.KeepWaypoint(&waypoint)
	}
	return nil
}
