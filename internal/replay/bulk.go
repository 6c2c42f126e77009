package replay

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A log of a million entries or more has a heap that is worth huge pages.
var growHeap = sync.OnceFunc(func() { memory.Expect(16 << 30) })

// bulk replays the log after base in hash tables, and builds the Merkle trie once at the end.
func (r *run) bulk(ctx context.Context, base *Result) (*Result, error) {
	p := r.loadResult(base)
	defer p.keeping.Wait()
	result, err := p.completeTables(ctx, p.playPastWaypoints(ctx, base))
	if fork := p.second.await(err); err == nil {
		result.fork = fork
	}
	return result, err
}

// loadResult returns a pipeline whose tables and shards have base's state.
func (r *run) loadResult(base *Result) *pipeline {
	plan := r.newPlan(r.shardsNeeded())
	return r.loadTables(base, records.SnapshotOf(plan, base.State), plan)
}

// loadTables is loadResult for a base whose records are given apart.
func (r *run) loadTables(base *Result, snapshot records.Snapshot, plan *stage.Plan) *pipeline {
	tables := holdings.NewTables()
	effects := tables.Load(base.State, base.Opened)
	p := r.newPipeline(base, plan, tables.NewSequence(plan, base.Tally))
	p.tables, p.shards = tables, snapshot.Load(plan, base.State, effects)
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
	p.gatherOrders()
	result.State, err = buildState(p.end-p.start, p.tables, show, func(builder *state.Builder) error {
		p.putRecords(result.noteBulky(builder))
		return cmp.Or(context.Cause(ctx), p.plan.Brake.Err())
	})
	return err
}

// gatherOrders gives the tables the stamps of the orders on records.
func (p *pipeline) gatherOrders() {
	for _, shard := range p.shards {
		shard.EachOrder(p.tables.PutOrdered)
	}
}

// partsOfShard is how many ways to split each shard's records, so that all cores have work.
func (p *pipeline) partsOfShard() int { return 2*p.Workers/len(p.shards) + 1 }

// shardAppliers has an applier for each of the pipeline's own shards.
func (p *pipeline) shardAppliers() (appliers []applier) {
	for n, shard := range p.shards {
		appliers = append(appliers, func(_ context.Context, c *pendingChunk) ([]stage.Skip, error) {
			return shard.Apply(&c.Chunk, &c.Records[n], c.Effects), nil
		})
	}
	return appliers
}

// putRecords gives put the shards' records, and at the end of the log lets go of the shards.
func (p *pipeline) putRecords(put func(entry.Name, rules.Record)) {
	var wait sync.WaitGroup
	for _, shard := range p.shards {
		parts := p.partsOfShard()
		for part := range parts {
			wait.Go(func() { shard.Each(part, parts, p.lastChange, put) })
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
