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
var shortestWithWaypoints uint64 = 1 << 21

// mostWaypointBytes is the size of a state above which a replay keeps only the last of its waypoints.
const mostWaypointBytes = 1 << 30

// base returns the longest earlier result that this run can go on from, or nil.
func (r *run) base() *Result {
	if r.From != nil && r.fits(r.From) {
		return r.From
	}
	if r.From == nil || r.From.outdated {
		return nil
	}
	serves := func(earlier *Result) bool { return r.standsIn(earlier) && r.countsAllAfter(earlier) }
	if serves(r.Fallback) {
		return r.Fallback
	}
	var stop *Result // One that a wider ruling's replay left may lie far before a waypoint.
	if serves(r.Stopover.Result) {
		stop = r.Stopover.Result
	}
	if r.Waypoints == nil {
		return stop
	}
	for _, size := range slices.Backward(r.Waypoints.Sizes()) {
		if size > min(r.From.Size, r.Pending.Reach(), r.firstCounted()) || stop != nil && size <= stop.Size {
			continue
		}
		if earlier := r.Waypoints.Load(size); serves(earlier) {
			return earlier
		}
	}
	return stop
}

// standsIn reports whether the run can go on from a result that may be nil, with From's word on the signatures.
func (r *run) standsIn(earlier *Result) bool {
	return earlier != nil && earlier.Size <= r.From.Size && slices.Equal(earlier.Gaps, r.From.Gaps.Within(0, earlier.Size)) && r.fits(earlier)
}

// newWaypoints lists the sizes after start at which a waypoint is worth keeping. A theft
// is usually noticed within months, so they lie towards the end of the log.
func (r *run) newWaypoints(start uint64) (sizes []uint64) {
	whole := r.ruled[len(r.Epochs)].Index // the run itself may stop at an adoption
	if r.KeepWaypoint == nil || whole < shortestWithWaypoints || r.recalled {
		return nil
	}
	for _, left := range []uint64{whole / 4, whole / 16} {
		size := (whole - left) / ChunkSize * ChunkSize
		// A ruling seldom reaches back before a recovery.
		recoversLater := slices.ContainsFunc(r.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index >= size })
		if size > start+whole/32 && size < r.Size && size <= r.Pending.Reach() && !recoversLater {
			sizes = append(sizes, size)
			start = size
		}
	}
	return sizes
}

// playPastWaypoints is play to the end of the log. It pauses at each new waypoint, and where the draft ruling
// begins, and goes on with the same tables and shards: loading them again would take longer than all the rest.
func (p *pipeline) playPastWaypoints(ctx context.Context, base *Result) error {
	// The second replay outlasts the scan, and so has a context that does.
	startSecond := func(load func() *pipeline) { p.second = p.newSecond(ctx, load) }
	if paused := p.pausedSecond(base); paused != nil {
		p.goOnWithSecond(ctx, base, paused)
	} else if p.Second != nil && p.forksAfter(base.Size) {
		p.planSecond()
	}
	p.planStopovers()
	plays := func(scanning context.Context) error { return p.playWithPauses(scanning, base, startSecond) }
	// Scanners that run on through a pause have their chunks in memory while a state is built.
	if int64(p.scanLimits().inFlight())*usualChunk > p.heapRoom()/16 {
		return plays(ctx)
	}
	return p.whileScanning(ctx, p.Size, plays)
}

func (p *pipeline) playWithPauses(ctx context.Context, base *Result, startSecond func(load func() *pipeline)) error {
	fork, forks := forkSize(p.Pending.Reach()), p.secondPlan != nil && p.second == nil
	sizes := p.newWaypoints(base.Size)
	for i, size := range sizes {
		if forks && size == fork {
			break
		}
		if err := p.playPastBases(ctx, size); err != nil {
			return err
		}
		waypoint, err := p.playUpTo(ctx, size)
		if err != nil {
			return err
		}
		if (forks || i < len(sizes)-1) && p.stateBytes() > mostWaypointBytes {
			continue
		}
		// Differences grow with the distance, so each of these is a reference of its own.
		waypoint.sharing = sharing{}
		if err := p.putWaypointState(ctx, waypoint); err != nil {
			return err
		}
		p.keepWaypoint(waypoint)
	}
	lastPause := p.Size // no base is made beside a second replay
	if p.secondPlan != nil {
		lastPause = fork
	}
	if err := p.playPastBases(ctx, lastPause); err != nil {
		return err
	}
	if forks {
		load, err := p.fork(ctx, base, fork)
		if err != nil {
			return err
		}
		startSecond(load)
	}
	if err := p.playPastStopovers(ctx, p.Size); err != nil {
		return err
	}
	p.stopAt(p.Size)
	return p.play(ctx)
}

// stopAt prepares the next play. Its judge adds to copies of the result's lists, and keeps
// no earlier verdict from beyond its end.
func (p *pipeline) stopAt(end uint64) {
	shorter := *p.run
	shorter.Size = end
	p.start, p.end, p.judge = p.counted, end, newJudge(&shorter, p.result)
	p.second.playTo(end)
}

// playUpTo returns the result of so many entries but for its state. The pipeline then leaves that result unchanged.
func (p *pipeline) playUpTo(ctx context.Context, size uint64) (*Result, error) {
	if err := p.playPastStopovers(ctx, size); err != nil {
		return nil, err
	}
	p.stopAt(size)
	if err := p.play(ctx); err != nil {
		return nil, err
	}
	return p.resultSoFar(ctx)
}

// resultSoFar ends a play.
func (p *pipeline) resultSoFar(ctx context.Context) (*Result, error) {
	p.result.Tally, p.result.Size = p.sequence.Tally(), p.end
	p.result.digest, p.result.given = p.digest(p.result.Opened, p.end, p.given), p.given
	p.result.bad = slices.Clip(p.result.bad)
	if err := p.judge.finish(&p.result); err != nil {
		return nil, err
	}
	if err := p.markFalseClaims(ctx); err != nil {
		return nil, err
	}
	counts, err := p.counter.sofar()
	if err != nil {
		return nil, err
	}
	result := p.result
	result.counts = counts
	result.Gaps = slices.Clone(result.Gaps)
	return &result, nil
}

// keepWaypoint hands one over, after any earlier one.
func (p *pipeline) keepWaypoint(waypoint *Result) {
	if p.KeepWaypoint == nil {
		return
	}
	p.keeping.Wait()
	p.lastKept = waypoint.Size
	p.keeping.Go(func() {
		// A swollen one would lack the remarks on that, and so would a replay that went on from it.
		if !waypoint.isSwollen() {
			p.KeepWaypoint(waypoint)
		}
	})
}
