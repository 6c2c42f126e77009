package replay

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/state"
)

// A log of a million entries or more has a heap that is worth huge pages.
var growHeap = sync.OnceFunc(func() { memory.Expect(16 << 30) })

// bulk replays the log after base in hash tables, and builds the Merkle trie once at the end.
func (r *run) bulk(ctx context.Context, base *Result) (*Result, error) {
	p := r.loadTables(base, r.newPlan(r.shardsNeeded()))
	result, err := p.completeTables(ctx, p.playPastWaypoints(ctx, base))
	if fork := p.second.await(err); err == nil {
		result.fork = fork
	}
	return result, err
}

// loadTables returns a pipeline whose tables and shards have base's state.
func (r *run) loadTables(base *Result, plan *stage.Plan) *pipeline {
	tables := holdings.NewTables()
	effects := tables.Load(base.State, base.Opened)
	p := r.newPipeline(base, plan, tables.NewSequence(plan, base.Tally))
	p.tables, p.shards = tables, records.Load(plan, base.State, effects)
	return p
}

// completeTables is complete, with the state.
func (p *pipeline) completeTables(ctx context.Context, played error) (*Result, error) {
	result, err := p.complete(played)
	if err != nil {
		return nil, err
	}
	if p.onlyAuthority {
		return result, nil
	}
	result.judgingCost = p.plan.Brake.Spent()
	err = p.putState(ctx, result, p.Building)
	result.cost = p.plan.Brake.Spent()
	if errors.Is(err, ErrTooWide) { // the verdicts are complete
		return result, nil
	}
	return result, err
}

// putState gives a result the state as it is now. show is as Job.Building.
func (p *pipeline) putState(ctx context.Context, result *Result, show func(*state.Preview)) (err error) {
	p.plan.Brake.Done = ctx.Done() // that of the play is closed
	for _, shard := range p.shards {
		shard.EachOrder(p.tables.PutOrdered)
	}
	result.FalseSeals, result.bulky, result.weighed = FalseSeals{}, nil, false
	result.State, err = buildState(p.end-p.start, p.tables, show, func(builder *state.Builder) error {
		p.putRecords(builder)
		return cmp.Or(context.Cause(ctx), p.plan.Brake.Err())
	})
	return err
}

// shardAppliers has an applier for each of the pipeline's own shards.
func (p *pipeline) shardAppliers() (appliers []applier) {
	for n, shard := range p.shards {
		appliers = append(appliers, func(_ context.Context, c *pendingChunk) ([]stage.Skip, error) {
			return shard.Apply(&c.Chunk, &c.Records[n], c.Effects), nil
		})
	}
	return appliers
}

// putRecords gives the builder the shards' records, and at the end of the log lets go of the shards.
func (p *pipeline) putRecords(builder *state.Builder) {
	var wait sync.WaitGroup
	for _, shard := range p.shards {
		parts := 2*p.Workers/len(p.shards) + 1
		for part := range parts {
			wait.Go(func() { shard.Each(part, parts, p.lastChange, builder.PutRecord) })
		}
	}
	wait.Wait()
	if p.end == p.Size {
		p.shards = nil // the trie takes their place in memory
	}
}

// shardsNeeded keeps the records from holding up the scan. Every shard follows all the
// effects, so each further one adds work.
func (r *run) shardsNeeded() int {
	const most = 16
	if r.onlyAuthority {
		return 1 // each would keep a copy of every contact
	}
	coresEach := 3
	if r.From != nil { // the scan checks few signatures
		coresEach = 2
	}
	return cmp.Or(r.Shards, min(most, (r.Workers+coresEach-1)/coresEach))
}
