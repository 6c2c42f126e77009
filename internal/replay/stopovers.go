package replay

import (
	"context"
	"slices"
	"time"

	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/reference"
)

// A replay of entries that are downloaded and not kept may take all day. So it stops over now and then, and hands
// out all that it has. Unlike a waypoint, that may lie inside a draft ruling. See journal/stopovers.md.

// A Stopover is how far a replay had got. One that goes on from it gives the same results, and counts the same Cost.
type Stopover struct {
	Result *Result
	// Second is nil, or has the tables of the replay without the ruling. It can be saved, but its State is no true one.
	Second *Result
}

// Stopovers are those that a replay in tables is to make.
type Stopovers struct {
	// Until returns the size at which the last one is due, given the entries that were missing so far.
	Until func(Gaps) uint64
	// Keep is called while the replay waits, though its scan may go on.
	Keep func(Stopover)
	// Dir is where Keep saves them.
	Dir string
	// Every, unless 0, is about how long the replay works between two. A shorter replay makes none.
	Every time.Duration

	// everyChunk is for tests.
	everyChunk bool
}

const (
	// A replay makes at most so many stopovers, and works so many times as long as it spends on them.
	mostStopovers = 64
	workPerStop   = 8
)

// A stopoverPace says when the next stopover is due. Only that goes by the clock, and no result does.
type stopoverPace struct {
	// due is 0 if there will be none.
	due uint64
	// least is the shortest stretch. The one in hand began at the entry from, at the time left.
	least, from uint64
	left        time.Time
}

// planStopovers comes before the scan starts.
func (p *pipeline) planStopovers() {
	if p.Stopovers == nil || p.recalled {
		return
	}
	p.pace.least = max(ChunkSize, forkSize((p.Size-p.counted)/mostStopovers))
	if p.planStopover(0); p.pace.due > 0 && p.Stopovers.Every == 0 {
		// Chunks pass on only at the end of their span. With short ones there is also room to scan on through a pause.
		p.longestSpan = int(min(usualSpan, p.pace.least/ChunkSize))
	}
}

// planStopover makes the next one due after about so many entries.
func (p *pipeline) planStopover(entries uint64) {
	due := forkSize(min(p.counted+max(p.pace.least, entries), p.Stopovers.Until(p.result.Gaps)))
	if due <= p.counted || due >= p.Size {
		due = 0
	}
	p.pace.due, p.pace.from, p.pace.left = due, p.counted, time.Now()
}

// playPastStopovers makes those that are due before end.
func (p *pipeline) playPastStopovers(ctx context.Context, end uint64) error {
	for p.pace.due > 0 && p.pace.due < end {
		stretch := p.pace.due - p.pace.from
		p.stopAt(p.pace.due)
		if err := p.play(ctx); err != nil {
			return err
		}
		second, arrived := p.second.paused(), time.Now()
		worked := max(1, arrived.Sub(p.pace.left))
		if err := p.stopOver(ctx, second, worked < p.Stopovers.Every/2); err != nil {
			return err
		}
		if p.Stopovers.everyChunk {
			stretch = 0
		}
		stretches := float64(max(p.Stopovers.Every, workPerStop*time.Since(arrived))) / float64(worked)
		p.planStopover(uint64(min(float64(p.Size), stretches*float64(stretch))))
	}
	return nil
}

// stopOver ends a play, and keeps what it has come to, with the replay without the ruling unless that is nil.
// A pause that isEarly only shows the pace.
func (p *pipeline) stopOver(ctx context.Context, second *pipeline, isEarly bool) (err error) {
	var s Stopover
	if s.Result, err = p.resultSoFar(ctx); err != nil {
		return err
	}
	if second != nil {
		if s.Second, err = second.resultSoFar(ctx); err != nil {
			return err
		}
	}
	if isEarly || p.counted > p.Stopovers.Until(s.Result.Gaps) {
		return nil
	}
	// A large state is written only once, and the second as its differences.
	if s.Result.sharing = (sharing{}); p.stateBytes() > storageRoom(p.heapRoom()) {
		if s.Result.sharing.file, err = reference.Create(p.Stopovers.Dir); err != nil {
			return nil // It only saves time.
		}
	}
	err = p.putState(ctx, s.Result, nil)
	if err == nil && second != nil {
		s.Second.sharing = s.Result.sharing
		err = second.putTables(s.Second)
	}
	if err == nil && !s.Result.isSwollen() { // as in keepWaypoint
		p.Stopovers.Keep(s)
	} else if file := s.Result.sharing.file; file != nil {
		file.Discard() // now, since the disk may be full
	}
	return context.Cause(ctx)
}

// pausedTables are what a counting replay has besides its uncut records.
type pausedTables struct {
	lastChange uint64
	titles     []byte
}

func (r *Result) isPaused() bool { return r.count != nil && r.count.paused != nil }

// putTables makes a result of the replay without the ruling a Stopover.Second.
func (p *pipeline) putTables(result *Result) error {
	limit := p.plan.CostLimit
	result.judgingCost = limit.Spent()
	result.count = &count{from: p.countFrom, largestUncut: limit.LargestCut(), paused: &pausedTables{p.lastChange, p.shards.AppendTitles(nil)}}
	limit.Done = nil // that of the play is closed
	p.shards.EachOrder(p.tables.PutOrdered)
	return p.buildState(result, p.end-p.start, p.tables, p.shards.Uncut(), nil)
}

// pausedSecond returns the Stopover.Second with which a run from base goes on, or nil.
func (r *run) pausedSecond(base *Result) *Result {
	s := r.Stopover
	if r.Second == nil || base != s.Result || s.Second == nil || !r.forksAfter(0) {
		return nil
	}
	isTwin := s.Second.isPaused() && !s.Second.outdated && s.Second.Size == base.Size && slices.Equal(s.Second.Gaps, base.Gaps)
	if !isTwin || s.Second.count.from != r.Pending.Reach() || !r.withoutRuling().shapedLike(s.Second) {
		return nil
	}
	return s.Second
}

// resumeSecond returns the second pipeline as it was at a stopover. If it gives nil, WithoutRuling decides.
func (p *pipeline) resumeSecond(ctx context.Context, paused *Result) *pipeline {
	second, effects := p.withoutRuling().loadHoldings(paused, p.secondPlan, paused.State)
	second.shards = records.NewSet(p.secondPlan, paused.State, effects, p.heapRoom(), second.newBaseBuilder)
	second.lastChange = paused.count.paused.lastChange
	err := second.shards.RestoreTitles(paused.count.paused.titles)
	if err == nil && second.history != nil {
		// Claims are judged by the true state. One run would not have built that, so its cost is not counted.
		trueSoFar := *paused
		err = second.putState(ctx, &trueSoFar, nil)
		second.history = claims.NewHistory(trueSoFar.State, paused.Size, p.Scratch)
		p.secondPlan.CostLimit.Forget()
	}
	if err != nil {
		second.sequence.Finish()
		return nil
	}
	p.secondPlan.CostLimit.AddCounted(paused.judgingCost, paused.count.largestUncut)
	if !p.keepsBase {
		second.shards.Expect(p.Size - paused.Size)
	}
	return second
}
