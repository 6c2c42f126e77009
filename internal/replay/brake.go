package replay

import (
	"context"

	"meridian.example/cadastre/internal/replay/stage"
)

// ErrTooWide is how RunWithin gives up.
var ErrTooWide = stage.ErrTooWide

// A Cost is counted work and memory.
type Cost = stage.Cost

// RunWithin is Run for a caller who can do without the result. n changes across n holdings take
// n × n time and memory, so it fails with ErrTooWide once they have cost more than the allowance.
// If only the state would pass that, the result has the verdicts and no State. Its remarks are as with IgnoreExpiries.
//
// Whether it gives up depends on the log, the epochs, the allowance and CountFrom, and on nothing else, unless it
// goes on from a From that ends later. A shard that loads a state has other spans of holdings than one that followed the
// log, and so counts otherwise. It therefore always loads the state at the start of CountFrom's chunk, however it comes by that.
func RunWithin(ctx context.Context, job Job, allowance Cost) (*Result, error) {
	if job.Fork.answers(job.CountFrom, allowance) {
		return job.Fork.within(allowance)
	}
	if result, err := extendCounted(ctx, job.within(allowance)); result != nil || err != nil {
		return result, err
	}
	return Run(ctx, job.within(allowance))
}

func (job Job) within(allowance Cost) Job {
	job.allowance, job.loadsAtCount = &allowance, true
	job.KeepWaypoint, job.Second, job.SealsOnTheWay = nil, nil, nil
	job.IgnoreExpiries, job.CheckSeals = true, false
	return job
}

// uncounted is how many entries the run may take from a waypoint, which has counted nothing.
func (r *run) uncounted() uint64 {
	if r.loadsAtCount {
		return min(r.Size, forkSize(r.CountFrom))
	}
	return r.Size
}

// replayUncounted takes base up to the first chunk that is counted, if it ends before that.
func (r *run) replayUncounted(ctx context.Context, base *Result) (*Result, error) {
	size := r.uncounted()
	plain := *r
	plain.allowance, plain.loadsAtCount, plain.onlyAuthority = nil, false, false
	if index, adopts := r.nextAdoption(base); adopts && index <= size {
		adopted, err := plain.stoppingAt(index).adopt(ctx, base)
		if err != nil {
			return nil, err
		}
		return r.replayUncounted(ctx, adopted)
	}
	if base.Size >= size {
		return base, nil
	}
	if plain.canSpreadUpTo(base, size) {
		return plain.spreadUpTo(ctx, base, size)
	}
	p := plain.loadResult(base)
	defer p.sequence.Finish()
	result, err := p.playUpTo(ctx, size)
	if err != nil {
		return nil, err
	}
	return result, p.putState(ctx, result, nil)
}

// GoesOnWithin reports whether RunWithin would keep the state and verdicts of job.From.
func GoesOnWithin(job Job) bool {
	r, err := newRun(job.within(Cost{}))
	return err == nil && r.From != nil && r.fits(r.From)
}

// OnlySignatures is a Job.From that spares a replay the checks of r's signatures, and no entry.
func (r *Result) OnlySignatures() *Result { return r.signaturesUpTo(r.Size) }

// JudgeAuthority is RunWithin, but judges no change at any number, so that none can be wide, and applies no edit to a holder
// whose fields are large. No authority depends on either. So a change that fails as a whole has its true fault, and no other verdict is to be relied on.
func JudgeAuthority(ctx context.Context, job Job, allowance Cost) (*Ledger, error) {
	job.onlyAuthority, job.Fork, job.Counted = true, nil, nil
	result, err := RunWithin(ctx, job, allowance)
	if err != nil {
		return nil, err
	}
	return result.Ledger, nil
}
