package replay

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/scan"
	"meridian.example/cadastre/internal/replay/stage"
)

// A pipeline runs the stages on this machine, each on goroutines of its own.
type pipeline struct {
	*run
	plan     *stage.Plan
	sequence *holdings.Sequence
	shards   []*records.Shard
	judge    *judge

	result Result
	// lastChange is the index as of which tombstones are pruned in the end.
	lastChange uint64
}

// newPipeline adds to base, whose state the sequence goes on from.
func (r *run) newPipeline(base *Result, shards int, newSequence func(*stage.Plan) *holdings.Sequence) *pipeline {
	plan := &stage.Plan{Size: r.Size, Ruled: r.ruled, Earlier: r.earlier, EarlierFor: r.earlierFor, Shards: shards, Seals: r.CheckSeals, SeenBy: r.SeenBy, IgnoreExpiries: r.IgnoreExpiries}
	p := &pipeline{run: r, plan: plan.Prepare(), result: *base}
	p.result.bad = slices.Clip(base.bad)
	if base.Ledger == nil {
		p.result.Ledger = newLedger(r.Scratch)
	}
	p.sequence, p.judge = newSequence(plan), newJudge(r, p.result)
	p.sequence.Progress = r.Progress
	for n := range shards {
		p.shards = append(p.shards, records.New(plan, n))
	}
	return p
}

// scannerMemory is the most that a scanner takes for one hostile chunk, unless it awaits its turn.
const scannerMemory = 256 << 20

// play passes the entries from start on through every stage.
func (p *pipeline) play(ctx context.Context, start uint64) error {
	allowed := int(min(memory.Allowed(), 1<<40))
	scanners := max(1, min(p.Workers, allowed/2/scannerMemory))
	// Each scanner holds a span until its signatures are settled. The spare half keeps
	// them busy while one slow span holds up the rest.
	longest := max(1, min(longestSpan, allowed/4/usualChunk*2/3/scanners))
	chunks := scanners*longest*3/2 + 4
	f := newFlight(p.plan, start, chunks*usualChunk, p.reportDocuments)
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, f.stop)()

	// The spans that wait here are being read ahead, which takes a distant source three round trips.
	spans := make(chan span, 2+scanners/2)
	group.Go(func() error { return p.cut(ctx, start, scanners, longest, spans) })
	for range scanners {
		group.Go(func() error { return p.scan(ctx, spans, f) })
	}
	queues, applied := make([]chan *passage, len(p.shards)), make(chan *passage, chunks)
	var shards sync.WaitGroup
	for n := range queues {
		queues[n] = make(chan *passage, chunks)
		shards.Go(func() { p.applyShard(n, queues[n], applied, f) })
	}
	group.Go(func() error {
		err := p.applyOrdered(ctx, start, f, queues, applied)
		for _, queue := range queues {
			close(queue)
		}
		shards.Wait()
		close(applied)
		return err
	})
	for c := range applied {
		p.judge.take(append(c.shardSkips, c.Skips))
		clear(c.shardSkips)
		f.finish(c)
	}
	return group.Wait()
}

// longestSpan is the most chunks whose signatures are settled together. A longer span
// sums each key's term less often, and holds more memory.
const longestSpan = 8

// A span is some entries of one segment.
type span struct{ first, end uint64 }

// cut sends the log's spans, in order. They are short at both ends of the log, so that
// the later stages start early, and the scanners finish together.
func (p *pipeline) cut(ctx context.Context, start uint64, scanners, longest int, spans chan<- span) error {
	defer close(spans)
	for first := start; first < p.Size; {
		fromEnds := min(first-start, (p.Size-first)/2) / ChunkSize / uint64(scanners)
		chunks := max(1, min(uint64(longest), fromEnds))
		end := min(p.Size, (first/ChunkSize+chunks)*ChunkSize, first&^(segment.Size-1)+segment.Size)
		if p.Stored != nil {
			p.Stored.Expect(ctx, first/ChunkSize, end/ChunkSize)
		}
		select {
		case spans <- span{first, end}:
		case <-ctx.Done():
			return ctx.Err()
		}
		first = end
	}
	return nil
}

func (p *pipeline) scan(ctx context.Context, spans <-chan span, f *flight) error {
	scanner := &scan.Scanner{Plan: p.plan, Stored: p.Stored, NewReader: p.NewReader}
	if p.From != nil {
		scanner.Checked = stage.Checked{Size: p.From.Size, Bad: p.From.bad}
	}
	for s := range spans {
		if err := scanner.Span(ctx, s.first, s.end, f); err != nil {
			return err
		}
	}
	return nil
}

// applyOrdered takes each chunk through the holdings, and hands it to the shards.
func (p *pipeline) applyOrdered(ctx context.Context, start uint64, f *flight, queues []chan *passage, applied chan<- *passage) error {
	defer p.sequence.Drain()
	for start < p.Size {
		c := f.next()
		if c == nil {
			return ctx.Err()
		}
		start = c.End
		p.count(&c.Chunk)
		p.sequence.Apply(&c.Work, func() { p.toShards(c, queues, applied) })
	}
	return nil
}

func (p *pipeline) toShards(c *passage, queues []chan *passage, applied chan<- *passage) {
	if p.Progress != nil {
		p.Progress(c.End)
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
	p.result.Changes += c.Changes
	p.lastChange = max(p.lastChange, c.LastChange)
	p.result.noteBad(c.Bad)
}

func (p *pipeline) reportDocuments(c *stage.Chunk) {
	if p.Documents != nil && (p.From == nil || p.From.Size < c.End) {
		p.Documents(c.Index(0), c.Documents)
	}
}

func (p *pipeline) applyShard(n int, queue <-chan *passage, applied chan<- *passage, f *flight) {
	for c := range queue {
		skips := p.shards[n].Apply(&c.Chunk, &c.Records[n], c.Effects)
		c.shardSkips[n] = skips
		if len(skips) > 0 {
			f.chargeSkips(c, len(skips))
		}
		// The last shard to finish a chunk sends it before it starts the next, so they stay in order.
		if c.waiting.Add(-1) == 0 {
			applied <- c
		}
	}
}

// finish completes the result, but for its state.
func (p *pipeline) finish() (*Result, error) {
	p.result.Tally, p.result.Size = p.sequence.Finish(), p.Size
	p.result.digest, p.result.given = p.digest(len(p.Epochs), p.Size, p.given), p.given
	return &p.result, p.judge.finish(&p.result)
}
