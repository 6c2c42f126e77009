package replay

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/records"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/state"
)

// A log of a million entries or more has a heap that is worth huge pages.
var growHeap = sync.OnceFunc(func() { memory.Expect(16 << 30) })

// bulk replays the log after base in hash tables, and builds the Merkle trie once at the end.
func (r *run) bulk(ctx context.Context, base *Result) (*Result, error) {
	defer memory.Lean(r.scanLimits().memoryOfMany())()
	if err := r.makeBasesNear(base); err != nil {
		return nil, err
	}
	p, err := r.loadSealing(base, r.sealsOnTheWay(base))
	if err != nil {
		return nil, err
	}
	defer p.keeping.Wait()
	played := p.playPastWaypoints(ctx, base)
	p.sealCheck.end()
	if p.second != nil {
		return p.withSealed(p.completeBoth(ctx, played))
	}
	return p.withSealed(p.completeTables(ctx, played))
}

// loadResult returns a pipeline whose tables and shards have base's state.
func (r *run) loadResult(base *Result) *pipeline {
	return r.loadTables(base, r.newPlan(r.shardsNeeded()))
}

// loadTables is loadResult for a plan.
func (r *run) loadTables(base *Result, plan *stage.Plan) *pipeline {
	p, effects := r.loadHoldings(base, plan, base.State)
	p.shards = records.NewSet(plan, base.State, effects, r.heapRoom(), p.newBaseBuilder)
	if !r.keepsBase {
		p.shards.Expect(r.Size - base.Size)
	}
	return p
}

// loadHoldings returns a pipeline that lacks only shards, and the effects that those need. upper is that of base's state.
func (r *run) loadHoldings(base *Result, plan *stage.Plan, upper holdings.Upper) (*pipeline, stage.Effects) {
	tables := holdings.NewTables()
	effects := tables.Load(upper, base.Opened)
	p := r.newPipeline(base, plan, tables.NewSequence(plan, base.Tally))
	p.tables = tables
	return p, effects
}

func (p *pipeline) newBaseBuilder() *state.Builder { return p.newBuilder(p.result.sharing) }

// completeTables is complete, with the state.
func (p *pipeline) completeTables(ctx context.Context, played error) (*Result, error) {
	result, err := p.completeVerdicts(ctx, played)
	if err != nil || p.onlyAuthority {
		return result, err
	}
	return result, p.completeState(ctx, result)
}

// completeVerdicts is complete, with what the tables have counted.
func (p *pipeline) completeVerdicts(ctx context.Context, played error) (*Result, error) {
	result, err := p.complete(ctx, played)
	if err != nil {
		return nil, err
	}
	result.judgingCost = p.plan.CostLimit.Spent()
	if p.allowance != nil && !p.onlyAuthority {
		result.count = &count{from: p.countFrom, titleStarts: p.shards.Shard(0).TitleStarts()}
	}
	return result, nil
}

// completeState builds the state of what completeVerdicts gave, unless that would pass the allowance.
func (p *pipeline) completeState(ctx context.Context, result *Result) error {
	err := p.putState(ctx, result, p.Building)
	if p.noteCost(result); errors.Is(err, ErrTooWide) { // the verdicts are complete
		return nil
	}
	return err
}

// noteCost is for a result whose records have all been read for its state.
func (p *pipeline) noteCost(result *Result) {
	if result.cost = p.plan.CostLimit.Spent(); p.allowance != nil {
		result.count.largestUncut = p.plan.CostLimit.LargestCut()
	}
}

// putState gives a result the state as it is now. show is as Observers.Building.
func (p *pipeline) putState(ctx context.Context, result *Result, show func(*state.Preview)) error {
	p.plan.CostLimit.Done = ctx.Done() // that of the play is closed
	p.shards.EachOrder(p.tables.PutOrdered)
	err := p.buildState(result, p.end-p.start, p.tables, p.shards.Final(p.lastChange), show)
	// Once the cost limit has stopped, the shards leave records out.
	if err = cmp.Or(context.Cause(ctx), p.plan.CostLimit.Err(), err); err != nil {
		result.State = nil
	}
	return err
}

// shardAppliers has an applier for each of the pipeline's own shards.
func (p *pipeline) shardAppliers() (appliers []applier) {
	for n := range p.plan.Shards {
		appliers = append(appliers, func(_ context.Context, c *pendingChunk) ([]stage.Skip, error) {
			skips, err := p.shards.Apply(n, &c.Chunk, c.Effects)
			if writes := p.shards.Shard(n).Writes(); writes != nil {
				c.writes[n] = writes
				p.scanned.chargeMore(c, writes.Memory())
			}
			return skips, err
		})
	}
	return appliers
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
	shards := (r.Workers + coresEach - 1) / coresEach
	if shards >= stage.ManyShards {
		shards++ // for the AS numbers
	}
	return cmp.Or(r.Shards, min(most, r.mostShards(), shards))
}
