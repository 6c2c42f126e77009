package replay

import (
	"context"
	"errors"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// Up to the chunk in which a draft ruling begins, the replays with it and without it are the same.
// From there the second one is given each chunk once the first has judged it, so the log is read,
// proven and scanned once. A scan under the ruling serves both: it only keeps more changes whole.

// A Fork is the outcome of WithoutRuling for a job without its draft ruling, which Replay found on its way.
type Fork struct {
	countFrom uint64
	allowance Cost
	// result is nil if the replay passed the allowance.
	result *Result
}

// TakeFork returns what Options.Second asked for, or nil, and no longer keeps its state in memory.
func (r *Result) TakeFork() *Fork {
	fork := r.fork
	r.fork = nil
	return fork
}

// answers reports whether f tells what a replay that counts from that index gives within that allowance.
func (f *Fork) answers(countFrom uint64, allowance Cost) bool {
	return f.CountsFrom(countFrom) && !allowance.Exceeds(f.allowance)
}

// CountsFrom reports whether f, which may be nil, is for a ruling that begins at this index.
func (f *Fork) CountsFrom(index uint64) bool { return f != nil && f.countFrom == index }

// within is the outcome under a smaller allowance. Costs only add up, so it follows from the totals.
func (f *Fork) within(allowance Cost) (*Result, error) {
	if f.result == nil || f.result.judgingCost.Exceeds(allowance) {
		return nil, ErrTooWide
	}
	result := *f.result
	if result.cost.Exceeds(allowance) {
		result.State = nil
	}
	return &result, nil
}

// forkSize is where the chunk with this entry begins.
func forkSize(index uint64) uint64 { return index / ChunkSize * ChunkSize }

// forksAfter reports whether a replay in tables that starts at this size passes the one at which the
// draft ruling begins, and is until there the same as a replay without that ruling.
func (r *run) forksAfter(start uint64) bool {
	reach := r.Pending.Reach()
	// As stage.Plan.VoidsIrregular has it, a draft changes how the stretch of a recovery at the very end is voided.
	endsInStretch := slices.ContainsFunc(r.Epochs, func(e rules.Epoch) bool { return e.Index == r.Size && e.Ruling.VoidIrregular != nil })
	return reach < r.Size && start <= forkSize(reach) && !r.recalled && !endsInStretch
}

// errFlooded ends a second replay once the changes that fell under the ruling may fill its memory.
var errFlooded = errors.New("too many changes have fallen")

// A secondReplay is the replay without the ruling, while the first feeds it. A nil one does nothing.
type secondReplay struct {
	plan  *stage.Plan
	queue *chunkQueue
	ctx   context.Context // it outlasts each play of the first
	stop  context.CancelCauseFunc
	// pipeline loads that when it is first called.
	pipeline func() *pipeline
	// fallen is at most what Ledger.AllowanceLeft will take for the chunks so far.
	fallen int64
	body   []byte

	// first is the queue that the chunks belong to. It gets them back in order.
	first *chunkQueue
	mu    sync.Mutex
	// borrowed are the chunks that the second replay has yet to finish, unless it has ended.
	borrowed []*pendingChunk
	ended    bool

	// playing lasts until the next pause. After the last, fork is set or stays nil. Its result has no state yet: finished has the tables for that.
	playing  sync.WaitGroup
	fork     *Fork
	finished *pipeline
}

// fork plays from base up to the size at which the ruling begins. It returns what gives the pipeline of the second replay.
func (p *pipeline) fork(ctx context.Context, base *Result, size uint64) (load func() *pipeline, err error) {
	if size > base.Size {
		if base, err = p.playUpTo(ctx, size); err != nil {
			return nil, err
		}
		// To build and save a record takes as long as to replay two entries, which is all that the waypoint could spare.
		if p.KeepWaypoint != nil && int64(size-p.lastKept) > 2*p.records() || p.needsReference(base.sharing) {
			if err := p.putForkState(ctx, base); err != nil {
				return nil, err
			}
		}
	}
	if second, err := p.copyForSecond(base); second != nil || err != nil {
		return func() *pipeline { return second }, err
	}
	if base.State == nil {
		if err := p.putForkState(ctx, base); err != nil {
			return nil, err
		}
	}
	p.shards.Rebase(base.State) // to make room, and since only sets over one base can be compared
	r, lastChange := p.withoutRuling(), p.lastChange
	return func() *pipeline {
		second := r.loadTables(base, p.secondPlan)
		second.lastChange = lastChange
		return second
	}, nil
}

// putForkState gives the result at the fork its state, and keeps it as a waypoint.
func (p *pipeline) putForkState(ctx context.Context, base *Result) error {
	err := p.putWaypointState(ctx, base)
	if err == nil {
		p.keepWaypoint(new(*base))
	}
	return err
}

// copyForSecond returns the second pipeline with a copy of the tables as they are now, or nil if there is no room for that.
// base is the result so far, and needs no state.
func (p *pipeline) copyForSecond(base *Result) (_ *pipeline, err error) {
	if p.reloadsFork {
		return nil, nil
	}
	p.plan.CostLimit.Done = nil // that of the play is closed
	p.shards.EachOrder(p.tables.PutOrdered)
	second, effects := p.withoutRuling().loadHoldings(base, p.secondPlan, p.tables)
	second.lastChange = p.lastChange
	second.shards, err = p.shards.Fork(p.secondPlan, p.lastChange, p.Size-base.Size, effects, second.newBaseBuilder)
	if err == nil && second.shards != nil && second.history != nil && base.State == nil {
		second.history, err = p.history.Copy(p.Scratch)
	}
	if err != nil || second.shards == nil {
		second.sequence.Finish()
		return nil, err
	}
	return second, nil
}

// withoutRuling is the run of the second replay.
func (r *run) withoutRuling() *run {
	second := *r
	log := Log{Size: r.Size, Epochs: r.Epochs, Rules: r.Rules, Machine: Machine{Scratch: r.Scratch, Workers: r.Workers, keepsBase: r.keepsBase}}
	second.job = UnruledOptions{Allowance: *r.Second, CountFrom: r.Pending.Reach()}.job(log)
	second.ruled = second.withDraft()
	return &second
}

// planSecond has the scan prepare chunks for the second replay too.
func (p *pipeline) planSecond() {
	p.secondPlan = p.withoutRuling().newPlan(p.plan.Shards)
	p.secondPlan.Seed = p.plan.Seed // the scan shares out the records by the first plan
}

// newSecond returns the replay without the ruling, from where the first is now.
func (p *pipeline) newSecond(ctx context.Context, load func() *pipeline) *secondReplay {
	s := &secondReplay{plan: p.secondPlan, queue: newChunkQueue(p.secondPlan, p.counted, mostInFlight, nil), pipeline: sync.OnceValue(load)}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	s.queue.passOn = s.giveBack
	return s
}

// goOnWithSecond sets p.second from a stopover, if it can. base is the first replay's result there.
func (p *pipeline) goOnWithSecond(ctx context.Context, base, paused *Result) {
	left, err := base.Ledger.AllowanceLeft(p.Pending.Reach(), *p.Second)
	if err != nil {
		return
	}
	p.planSecond()
	second := p.resumeSecond(ctx, paused)
	if second == nil {
		p.secondPlan = nil
		return
	}
	p.second = p.newSecond(ctx, func() *pipeline { return second })
	p.second.fallen = p.Second.Bytes - left.Bytes
}

// playTo has it follow the first replay's next play. Any earlier one must have been waited for.
func (s *secondReplay) playTo(end uint64) {
	if s == nil || s.ended {
		return
	}
	s.playing.Go(func() {
		second := s.pipeline()
		second.stopAt(end)
		played := second.drive(s.ctx, s.queue, mostInFlight/usualChunk, nil, second.shardAppliers())
		if played == nil && end < second.Size {
			return
		}
		s.end()
		s.pipeline = nil // its tables are of no use unless it has finished
		result, err := second.completeVerdicts(s.ctx, played)
		if err == nil {
			s.finished = second
		}
		if err == nil || errors.Is(err, ErrTooWide) {
			s.fork = &Fork{countFrom: second.countFrom, allowance: *second.allowance, result: result}
		}
	})
}

// paused waits for the end of a play that is not the last. It returns nil if the second replay has ended.
func (s *secondReplay) paused() *pipeline {
	if s == nil {
		return nil
	}
	if s.playing.Wait(); s.ended {
		return nil
	}
	return s.pipeline()
}

// borrowFrom has a queue's chunks lent to the second replay when they are finished.
func (s *secondReplay) borrowFrom(first *chunkQueue) {
	if s != nil {
		s.first, first.passOn = first, s.borrow
	}
}

func (s *secondReplay) borrow(c *pendingChunk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ended {
		s.first.release(c)
		return
	}
	s.borrowed = append(s.borrowed, c)
	s.queue.update(func() { s.queue.scanned[c.First] = c.second })
}

// giveBack is given the second replay's view of the oldest borrowed chunk.
func (s *secondReplay) giveBack(view *pendingChunk) {
	s.queue.update(func() {
		s.queue.done = view.End
		s.queue.charge(view, 0)
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.first.release(s.borrowed[0])
	s.borrowed = s.borrowed[1:]
}

// end lets the first replay go on alone.
func (s *secondReplay) end() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.borrowed {
		s.first.release(c)
	}
	s.borrowed, s.ended = nil, true
}

// weighFallen takes the first replay's skips in a chunk, before that is lent. Only the finished ledger tells
// exactly what they leave of the allowance, so after a flood there is no Fork, and WithoutRuling decides.
func (s *secondReplay) weighFallen(lists [][]stage.Skip) {
	if s == nil {
		return
	}
	left := s.plan.CostLimit.Allowance.Bytes - s.plan.CostLimit.Spent().Bytes
	for _, skips := range lists {
		for i := 0; i < len(skips) && s.fallen <= left; i++ {
			skip := &skips[i]
			fell := skip.Remark == nil && !skip.Repair && skip.Act.Op != nil && !failsUnderAnyRuling(skip.Outcome.Fault)
			if fell && s.plan.CostLimit.Counts(skip.Act.Index) {
				s.body = (&entry.Change{Op: skip.Act.Op}).AppendBody(s.body[:0])
				s.fallen += fallenSize(len(s.body), furtherContacts(skip.Act.Op), tableContactBytes)
			}
		}
	}
	if left >= 0 && s.fallen > left { // otherwise it is about to fail by itself, which settles the matter
		s.stop(errFlooded)
	}
}

// await returns the outcome, if there is one, and the pipeline if that has a result. It stops the second replay if the first has failed.
func (s *secondReplay) await(failed error) (*pipeline, *Fork) {
	if failed != nil {
		s.stop(failed)
	}
	if second := s.paused(); second != nil { // the first has failed at a stopover
		second.sequence.Finish()
	}
	s.stop(nil)
	return s.finished, s.fork
}
