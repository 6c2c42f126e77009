package replay

import (
	"context"

	"meridian.example/cadastre/verdict"
)

// A Job has the arguments of all of this package's functions, so that a test can put one scene through each.
type Job struct {
	Log
	Options
	// Earlier is the list behind Certified.
	Earlier           verdict.List
	CountFrom         uint64
	Fork              *Fork
	Counted           *Result
	LeavesCostlySeals bool
}

func (j Job) log() Log {
	if j.Earlier != nil {
		j.Certified = j.Earlier.Store()
	}
	return j.Log
}

func (j Job) EndingAt(size uint64) Job {
	j.Log = j.Log.EndingAt(size)
	return j
}

func (j Job) Replay(ctx context.Context) (*Result, error) { return Replay(ctx, j.log(), j.Options) }

func (j Job) ReplayAfter(ctx context.Context, start Start) (*Result, error) {
	return ReplayAfter(ctx, j.log(), start, j.Options)
}

func (j Job) unruled(allowance Cost) UnruledOptions {
	if j.Pending.Reach() < j.Size {
		panic("a replay without the ruling is given one")
	}
	return UnruledOptions{Allowance: allowance, CountFrom: j.CountFrom, Fork: j.Fork, Counted: j.Counted, Prior: j.Prior}
}

func (j Job) WithoutRuling(ctx context.Context, allowance Cost) (*Result, error) {
	return WithoutRuling(ctx, j.log(), j.unruled(allowance))
}

func (j Job) JudgeAuthority(ctx context.Context, allowance Cost) (*Ledger, error) {
	return JudgeAuthority(ctx, j.log(), j.unruled(allowance))
}

func (j Job) sealsFrom(first uint64) SealOptions {
	return SealOptions{First: first, LeavesCostly: j.LeavesCostlySeals, Progress: j.Progress, Signatures: j.From, Waypoints: j.Waypoints}
}

func (j Job) CheckSealsFrom(ctx context.Context, first uint64) (CheckedSeals, error) {
	return CheckSeals(ctx, j.log(), j.sealsFrom(first))
}

func (j Job) CheckSealsWithin(ctx context.Context, first uint64, allowance Cost) (FalseSeals, uint64, error) {
	checked, err := CheckSealsWithin(ctx, j.log(), j.sealsFrom(first), j.CountFrom, allowance)
	return checked.False, checked.End, err
}

func (j Job) newRun() (*run, error) { return newRun(job{Log: j.log(), Options: j.Options}) }

// checkFromStart is the first pass that CheckSeals makes over the whole log.
func (j Job) checkFromStart(ctx context.Context) job {
	o := j.sealsFrom(0)
	return o.sealsAfter(j.log(), must(o.stateAt(ctx, j.log(), 0, counting{})), 0)
}
