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
	tables := holdings.NewTables()
	effects := tables.Load(base.State, base.Opened)
	p := r.newPipeline(base, cmp.Or(r.Shards, r.shardsNeeded()), func(plan *stage.Plan) *holdings.Sequence {
		return tables.NewSequence(plan, base.Tally)
	})
	p.shards = records.Load(p.plan, base.State, effects)
	result, err := p.complete(p.playPastWaypoints(ctx, base.Size, tables))
	if err != nil {
		return nil, err
	}
	result.State = nil
	if r.onlyAuthority {
		return result, nil
	}
	err = p.putState(ctx, result, base.Size, tables)
	result.cost = p.plan.Brake.Spent()
	if errors.Is(err, ErrTooWide) { // the verdicts are complete
		return result, nil
	}
	return result, err
}

// putState gives a result the state as it is now, after a play from start.
func (p *pipeline) putState(ctx context.Context, result *Result, start uint64, tables *holdings.Tables) (err error) {
	p.plan.Brake.Done = ctx.Done() // that of the play is closed
	for _, shard := range p.shards {
		shard.EachOrder(tables.PutOrdered)
	}
	result.FalseSeals, result.bulky, result.weighed = FalseSeals{}, nil, false
	result.State, err = p.buildState(p.end-start, tables, func(builder *state.Builder) error {
		p.putRecords(builder)
		return cmp.Or(context.Cause(ctx), p.plan.Brake.Err())
	})
	return err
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
	coresEach := 3
	if r.From != nil { // the scan checks few signatures
		coresEach = 2
	}
	return min(most, (r.Workers+coresEach-1)/coresEach)
}
