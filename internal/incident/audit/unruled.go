package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
)

// A replay without the ruling applies all that the ruling voids, which an intruder can make as costly as it
// likes. So it has an allowance. That is counted, and neither timed nor measured: the operator and each
// trustee must come to the same findings, on any machine and over any link.
const (
	// A read takes up to half a microsecond, on one core.
	leastReads, readsEach = 1 << 19, 1
	// The usual registry takes about as many bytes for each entry.
	leastBytes, bytesEach = 256 << 20, 4
)

// allowance is what a replay without the ruling may cost.
func (a *Auditor) allowance(size uint64) replay.Cost {
	if a.Allowance != nil {
		return *a.Allowance
	}
	return replay.Cost{Reads: leastReads + readsEach*int64(size), Bytes: leastBytes + bytesEach*int64(size)}
}

// Unruled is the outcome of an audit's replay without the ruling. A later audit of the very same log
// and ruling need not repeat it, as a recovery's after its fence, if nothing was logged meanwhile.
type Unruled struct {
	of   unruledInput
	gaps replay.Gaps
	// verdicts are only those on authority, or nil, if the replay was givenUp. root is zero without a state.
	verdicts *replay.Ledger
	givenUp  bool
	root     entry.Hash
}

// unruledInput is, with the gaps, all that the outcome depends on. The ruled verdicts fix what is left of the allowance.
type unruledInput struct {
	head             checkpoint.Tree
	epochs           int
	rules, reach     uint64
	ruled, certified entry.Hash
}

func (r *Result) unruledInput() unruledInput {
	in := unruledInput{
		head: r.Findings.Head, epochs: len(r.job.Epochs), rules: cmp.Or(r.job.Rules, rules.Version),
		reach: r.Findings.Ruling.Reach(), ruled: r.Findings.QuarantineRoot,
	}
	if r.certified != nil {
		in.certified = r.certified.Root()
	}
	return in
}

func (u *Unruled) isOf(r *Result) bool {
	return u != nil && u.of == r.unruledInput() && slices.Equal(u.gaps, r.Replay.Gaps)
}

func (a *Auditor) findUnruled(ctx context.Context, r *Result) (*Unruled, error) {
	a.Log.Printf("looking for forgeries that the ruling makes valid")
	u, job := &Unruled{of: r.unruledInput(), gaps: r.Replay.Gaps}, a.unruledJob(r)
	job.Fork = r.undecided.TakeFork()
	result, err := a.replayUnruled(ctx, r, job)
	if errors.Is(err, replay.ErrTooWide) {
		a.Log.Printf("the replay without the ruling is given up, since %v: each later change that it could have kept out needs a decision", err)
		u.givenUp = true
		u.verdicts, err = a.authorityUnruled(ctx, r, job)
		return u, err
	}
	if err != nil {
		return nil, err
	}
	if u.verdicts = result.Ledger; result.State != nil {
		u.root = result.State.Root()
	}
	return u, nil
}

// unruledJob is the job of r's replay without the draft ruling. It goes on from no saved progress
// past the ruling's first chunk, since whoever had some would not count the cost of the entries in it.
func (a *Auditor) unruledJob(r *Result) replay.Job {
	job := r.jobAgain(a.Pool)
	job.From = r.undecided.OnlySignatures()
	job.CountFrom = r.Findings.Ruling.Reach() // the ruled replay has shown that the entries before can be paid for
	job.Pending, job.Building, job.Progress = rules.Ruling{}, nil, nil
	return job
}

// replayUnruled runs such a job, or fails with replay.ErrTooWide. The result may have no state.
func (a *Auditor) replayUnruled(ctx context.Context, r *Result, job replay.Job) (*replay.Result, error) {
	left, err := r.Replay.Ledger.AllowanceLeft(r.Findings.Ruling.Reach(), a.allowance(job.Size))
	if err != nil {
		return nil, err
	}
	return replay.RunWithin(ctx, job, left)
}

// authorityUnruled is replay.JudgeAuthority for such a job. It is nil if even that costs too much.
func (a *Auditor) authorityUnruled(ctx context.Context, r *Result, job replay.Job) (verdicts *replay.Ledger, err error) {
	left, err := r.Replay.Ledger.AuthorityLeft(r.Findings.Ruling.Reach(), a.allowance(job.Size))
	if err == nil {
		verdicts, err = replay.JudgeAuthority(ctx, job, left)
	}
	if errors.Is(err, replay.ErrTooWide) {
		return nil, nil
	}
	return verdicts, err
}
