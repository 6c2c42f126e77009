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
// If only the state would pass that, the result has the verdicts and no State. It has no remarks to rely on.
//
// Whether it gives up depends on the log, the epochs, the allowance and the entries that From
// spares it, and on nothing else. So it takes no waypoint, and neither a fleet nor a trie, which count nothing.
func RunWithin(ctx context.Context, job Job, allowance Cost) (*Result, error) {
	return Run(ctx, job.within(allowance))
}

func (job Job) within(allowance Cost) Job {
	job.allowance = &allowance
	job.Fleet, job.Waypoints, job.KeepWaypoint = nil, nil, nil
	job.IgnoreExpiries, job.CheckSeals = true, false
	return job
}

// GoesOnWithin reports whether RunWithin would keep the state and verdicts of job.From.
func GoesOnWithin(job Job) bool {
	r, err := newRun(job.within(Cost{}))
	return err == nil && r.base() != nil
}

// OnlySignatures is a Job.From that spares a replay the checks of r's signatures, and no entry.
func (r *Result) OnlySignatures() *Result { return r.signaturesUpTo(r.Size) }

// JudgeAuthority is RunWithin, but judges no change at any number, so that none can be wide, and applies no edit to a holder
// whose fields are large. No authority depends on either. So a change that fails as a whole has its true fault, and no other verdict is to be relied on.
func JudgeAuthority(ctx context.Context, job Job, allowance Cost) (*Ledger, error) {
	job.onlyAuthority = true
	job.Shards = 1 // each would keep a copy of every contact
	result, err := RunWithin(ctx, job, allowance)
	if err != nil {
		return nil, err
	}
	return result.Ledger, nil
}
