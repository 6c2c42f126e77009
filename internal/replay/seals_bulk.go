package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/replay/roots"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/rules"
)

// isLongForTrie reports whether so many entries after base are too many to check their seals on its trie.
// That takes about 45 µs for each, on one core, where loading the tree of hashes takes 1 µs for each key.
func (job *job) isLongForTrie(entries uint64, base *Result) bool {
	return job.Shards > 0 || entries > ChunkSize && entries > uint64(base.State.AboutRecords())/32
}

func (job *job) checksSealsInBulk(base *Result) bool {
	return job.sealsInBulk && job.isLongForTrie(job.Size-base.Size, base)
}

// checkSealsInBulk replays the entries after base in tables, only to compare the seals from index first on. The result has
// FalseSeals, and the Size up to which those were sought. That is less than the job's if a chunk cost too much, or at an adoption.
func (r *run) checkSealsInBulk(ctx context.Context, base *Result, first uint64) (*Result, error) {
	if index, adopts := r.nextAdoption(base); adopts {
		r = r.stoppingAt(index)
	}
	stretches := []rules.Stretch{{First: first, End: r.Size}}
	if r.fleetPays(base, r.Size) {
		// With a fleet the holdings run far ahead of the check, which would end sooner than here if they spent the allowance.
		result, err := r.checkSealsOnFleet(ctx, base, stretches)
		if !errors.Is(err, ErrAlone) && !errors.Is(err, ErrTooWide) {
			return result, err
		}
	}
	defer memory.Lean(r.scanLimits().memoryOfMany())()
	p, err := r.loadSealing(base, stretches)
	if err != nil {
		return nil, err
	}
	if _, err = p.complete(ctx, p.play(ctx)); errors.Is(err, ErrTooWide) {
		err = nil
	}
	return p.onlySealed(base, err)
}

func (r *run) checkSealsOnFleet(ctx context.Context, base *Result, stretches []rules.Stretch) (*Result, error) {
	p, err := r.startFleet(ctx, base, Task{Plan: r.newPlan(cmp.Or(r.Shards, r.Fleet.Shards(false)))}, stretches, nil)
	if err != nil {
		return nil, err
	}
	defer p.coordinator.Close()
	if _, err = p.complete(ctx, p.playRemotely(ctx)); err == nil {
		err = p.coordinator.Finish(ctx)
	}
	return p.onlySealed(base, cmp.Or(err, p.plan.CostLimit.Err()))
}

// onlySealed is the result of checkSealsInBulk, given how its replay ended.
func (p *pipeline) onlySealed(base *Result, err error) (*Result, error) {
	if errors.Is(err, errCostlySeals) {
		err = nil
	}
	checked, unchecked := p.sealCheck.finish()
	if err = cmp.Or(err, unchecked); err != nil {
		return nil, err
	}
	if len(checked) == 0 {
		return &Result{Size: base.Size}, nil
	}
	return &Result{Size: checked[0].End, FalseSeals: checked[0].False}, nil
}

// sealsOnTheWay are those of the job's that a replay in tables after base checks.
func (r *run) sealsOnTheWay(base *Result) (stretches []rules.Stretch) {
	// The replay without a draft ruling needs the memory from where it begins.
	end := r.Size
	if reach := r.Pending.Reach(); reach < end {
		end = forkSize(reach)
	}
	var entries uint64
	for _, s := range r.SealsOnTheWay {
		if s.End = min(s.End, end); base.Size <= s.First && s.First < s.End {
			stretches, entries = append(stretches, s), entries+s.End-s.First
		}
	}
	// It must work out every root from base on, wanted or not.
	if entries == 0 || !r.isLongForTrie(entries, base) || 2*entries < stretches[len(stretches)-1].End-base.Size {
		return nil
	}
	return stretches
}

// loadSealing is loadResult for a pipeline that also compares the seals in some stretches, if there are any.
func (r *run) loadSealing(base *Result, stretches []rules.Stretch) (*pipeline, error) {
	if len(stretches) == 0 {
		return r.loadResult(base), nil
	}
	plan := r.newPlan(r.shardsForSeals())
	check := r.planSealCheck(plan, base.Size, stretches)
	if err := check.load(base.State); err != nil {
		return nil, err
	}
	p := r.loadTables(base, plan)
	p.sealCheck = check
	return p, nil
}

// shardsForSeals is more than shardsNeeded: the stages after the scan have half of the work, and a scanner gives way for each shard.
func (r *run) shardsForSeals() int {
	const most = 18
	return cmp.Or(r.Shards, max(r.shardsNeeded(), min(most, r.mostShards(), r.Workers*9/16)))
}

// planSealCheck has the stages of a plan that begins at index start give their writes, and returns the check that takes them.
// With no stretches it does nothing, and returns nil.
func (r *run) planSealCheck(plan *stage.Plan, start uint64, stretches []rules.Stretch) *sealCheck {
	if len(stretches) == 0 {
		return nil
	}
	const mostEffectBytes = 32 << 20 // a chunk of nothing but sales has 20 MB
	limit := plan.SealLimit()
	plan.Seals, limit.Work, limit.EffectBytes = true, r.costlyChunk(), int(min(mostEffectBytes, r.heapRoom()))
	limit.Lower(forkSize(stretches[len(stretches)-1].End+ChunkSize-1) + 1)
	return newSealCheck(roots.New(r.Workers, r.treeRoom(int64(memory.Live())), r.Scratch), r.windowWrites(), start, stretches)
}

// withSealed waits for any check of seals on the way, and adds its outcome to that of the replay.
func (p *pipeline) withSealed(result *Result, err error) (*Result, error) {
	sealed, unchecked := p.sealCheck.finish()
	if err = cmp.Or(err, unchecked); err == nil {
		result.Sealed = sealed
	}
	return result, err
}

// checkSealsOf gives the check the next chunk, unless a stage has left out some of its writes.
func (p *pipeline) checkSealsOf(c *pendingChunk) error {
	if !p.plan.SealLimit().PassedBy(c.End) && !p.plan.CostLimit.Stopped() {
		return p.sealCheck.take(c.End, c.Seals, append(slices.Clip(c.writes), c.upperWrites)...)
	}
	if p.sealCheck.end(); p.onlySeals != nil && !p.plan.CostLimit.Stopped() {
		return errCostlySeals
	}
	return nil
}
