package replay

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/replay/claims"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
)

// A pipeline runs the stages, each on goroutines of its own.
type pipeline struct {
	*run
	plan     *stage.Plan
	sequence *holdings.Sequence
	judge    *judge
	// counter is nil unless the result can be made a base.
	counter *holderCounter
	// knownBad spares the scan some signatures.
	knownBad stage.Checked
	// history is nil unless the plan takes notes.
	history *claims.History
	// It has either shards of its own, or a coordinator that runs them and the scan.
	shards      *records.Set
	coordinator Coordinator
	// second is set once a replay without the ruling has begun.
	tables *holdings.Tables
	second *secondReplay
	// secondPlan is that of the second replay, and is set from the start if there will be one.
	secondPlan *stage.Plan
	// scanned is set while scanners fill it.
	scanned *chunkQueue
	// sealCheck is set if seals are checked in bulk.
	sealCheck *sealCheck
	// keeping hands over a waypoint, while the replay goes on.
	keeping sync.WaitGroup
	// lastKept is the size of the last waypoint, or else of the result that it went on from.
	lastKept uint64
	pace     stopoverPace

	result Result
	// lastChange is the index as of which tombstones are pruned in the end.
	lastChange uint64
	// counted is the end of the chunks that result has heard of, and the play in hand is from start up to end.
	counted, start, end uint64
}

func (r *run) newPlan(shards int) *stage.Plan {
	plan := &stage.Plan{Size: r.Size, Ruled: r.ruled, Earlier: r.earlier, EarlierFor: r.earlierFor, Shards: shards, Seals: r.CheckSeals, SeenBy: r.SeenBy, IgnoreExpiries: r.IgnoreExpiries}
	plan.IgnoreIrregular = r.onlySeals != nil || r.onlyAuthority || r.allowance != nil && !r.loadsAtCount // the last is a state for a check of seals
	plan.OnlyAuthority, plan.LeavesClosed = r.onlyAuthority, r.leavesClosed
	plan.CostLimit = &stage.CostLimit{Allowance: r.allowance, From: r.countFrom}
	return plan.Prepare()
}

// newPipeline adds to base, whose state the sequence goes on from.
func (r *run) newPipeline(base *Result, plan *stage.Plan, sequence *holdings.Sequence) *pipeline {
	p := &pipeline{run: r, plan: plan, result: *base, counted: base.Size, start: base.Size, lastKept: base.Size, end: r.Size}
	p.result.bad, p.result.Gaps, p.result.fork = slices.Clip(base.bad), slices.Clone(base.Gaps), nil
	p.result.count, p.result.Sealed, p.result.rulingStart, p.result.scans = nil, nil, nil, nil
	p.result.State = nil // the stages have taken what they need of it
	if base.Ledger == nil {
		p.result.Ledger = newLedger(r.Scratch)
	}
	p.sequence, p.judge = sequence, newJudge(r, p.result)
	p.sequence.Progress = r.Progress
	p.counter, p.knownBad = r.newCounter(base), r.checked(base)
	if plan.TakesNotes() {
		p.history = claims.NewHistory(base.State, base.Size, r.Scratch)
	}
	return p
}

// A filler helps to put every chunk in the queue.
type filler func(context.Context) error

// An applier returns what some shards skipped of each chunk in turn.
type applier func(context.Context, *pendingChunk) ([]stage.Skip, error)

// drive takes the chunks that the fillers put in f through the later stages. Each queue holds depth of them.
func (p *pipeline) drive(ctx context.Context, q *chunkQueue, depth int, fillers []filler, appliers []applier) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer context.AfterFunc(ctx, q.stop)()
	p.plan.CostLimit.Done = ctx.Done()
	var filling, shards sync.WaitGroup
	for _, fill := range fillers {
		filling.Go(func() {
			if err := fill(ctx); err != nil {
				fail(err)
			}
		})
	}
	if p.sealCheck != nil {
		appliers = append(appliers, func(_ context.Context, c *pendingChunk) ([]stage.Skip, error) {
			c.upperWrites = upperWrites(c.Effects, c.Seals)
			q.chargeMore(c, c.upperWrites.Memory())
			return nil, nil
		})
	}
	queues, applied := make([]chan *pendingChunk, len(appliers)), make(chan *pendingChunk, depth)
	for n, apply := range appliers {
		queues[n] = make(chan *pendingChunk, depth)
		shards.Go(func() {
			for c := range queues[n] {
				skips, err := apply(ctx, c)
				if err != nil {
					fail(err)
					continue
				}
				c.noteSkips(n, skips, applied, q)
			}
		})
	}
	go func() {
		if err := p.applyOrdered(q, queues, applied); err != nil {
			fail(err)
		}
		for _, queue := range queues {
			close(queue)
		}
		shards.Wait()
		close(applied)
	}()
	for c := range applied {
		if err := p.plan.CostLimit.Err(); err != nil {
			fail(err)
		}
		skips := append(c.shardSkips, c.Skips)
		p.second.weighFallen(skips)
		p.judge.take(skips, p.plan.CostLimit)
		p.keepNotes(skips)
		p.counter.take(&c.Chunk, skips)
		p.judge.keepForReview(c.Review)
		if p.sealCheck != nil {
			if err := p.checkSealsOf(c); err != nil {
				fail(err)
			}
		}
		clear(c.shardSkips)
		clear(c.writes)
		c.upperWrites = nil
		q.finish(c)
	}
	filling.Wait()
	return context.Cause(ctx)
}

// signed is the result that says which signatures are bad, or one of no entries.
func (r *run) signed() *Result {
	for _, known := range []*Result{r.onlySeals, r.From} {
		if known != nil && known.knowsBad() {
			return known
		}
	}
	return new(Result)
}

// checked is what is known of the signatures after start. A result from a base knows of none before that base.
func (r *run) checked(start *Result) stage.Checked {
	known := r.signed()
	if start.Size < known.Origin.Size {
		return stage.Checked{}
	}
	return stage.Checked{Size: known.Size, Bad: known.bad}
}

// applyOrdered takes each chunk through the holdings, and hands it to the shards.
func (p *pipeline) applyOrdered(q *chunkQueue, queues []chan *pendingChunk, applied chan<- *pendingChunk) error {
	defer p.sequence.Drain()
	for p.counted < p.end {
		c := q.next()
		if c == nil {
			return nil
		}
		if err := p.refuseFilled(&c.Chunk); err != nil {
			return err
		}
		p.count(&c.Chunk)
		p.sequence.Apply(&c.Work, func() { p.toShards(q, c, queues, applied) })
	}
	return nil
}

func (p *pipeline) toShards(q *chunkQueue, c *pendingChunk, queues []chan *pendingChunk, applied chan<- *pendingChunk) {
	if p.Progress != nil {
		p.Progress(c.End)
	}
	if p.coordinator != nil {
		c = p.toFleet(q, c)
	}
	if count := len(c.Skips) + len(c.Review); count > 0 {
		q.chargeSkips(c, count)
	}
	if p.sealCheck != nil {
		q.chargeMore(c, len(c.Effects))
		c.writes = slices.Grow(c.writes[:0], p.plan.Shards)[:p.plan.Shards]
	}
	c.shardSkips = slices.Grow(c.shardSkips[:0], len(queues)+1)[:len(queues)]
	c.waiting.Store(int32(len(queues)))
	for _, queue := range queues {
		queue <- c
	}
	if len(queues) == 0 {
		applied <- c
	}
}

// count notes what the scan found in the next chunk.
func (p *pipeline) count(c *stage.Chunk) {
	p.counted = c.End
	p.result.Changes += c.Changes
	p.lastChange = max(p.lastChange, c.LastChange)
	p.result.noteBad(c.Bad)
	p.result.Gaps = p.result.Gaps.Join(c.Gaps)
}

func (p *pipeline) reportDocuments(c *stage.Chunk, documents []Document) {
	if p.From != nil && c.End <= p.From.Size {
		return
	}
	if p.Documents != nil {
		p.Documents(c.Index(0), documents)
	}
	if p.Scanned != nil && p.coordinator == nil {
		p.Scanned(c)
	}
}

// noteSkips takes those of the nth applier.
func (c *pendingChunk) noteSkips(n int, skips []stage.Skip, applied chan<- *pendingChunk, q *chunkQueue) {
	c.shardSkips[n] = skips
	if len(skips) > 0 {
		q.chargeSkips(c, len(skips))
	}
	// The last shard to finish a chunk sends it before it starts the next, so they stay in order.
	if c.waiting.Add(-1) == 0 {
		applied <- c
	}
}

// complete returns the result, but for its state, given how the play ended.
func (p *pipeline) complete(ctx context.Context, played error) (*Result, error) {
	p.result.Tally, p.result.Size = p.sequence.Finish(), p.Size
	p.result.digest, p.result.given = p.digest(len(p.Epochs), p.Size, p.given), p.given
	err := cmp.Or(played, p.judge.finish(&p.result))
	if err == nil {
		err = p.markFalseClaims(ctx)
	}
	if err == nil {
		p.result.counts, err = p.counter.sofar()
	}
	result := p.result // a pointer into p would keep its tables in memory
	return &result, err
}
