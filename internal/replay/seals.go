package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/rules"
)

// mostTableBytes keeps neighbouring records within the 4 GiB that a trie can be built from.
const mostTableBytes = 2 << 30

// FalseSeals are the seals, between two recoveries, that hold another state than
// honest replicas would have had. Once replicas apply a forgery, all later ones do.
type FalseSeals struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	Count uint64 `json:"count"`
}

// Join adds later ones.
func (f *FalseSeals) Join(later FalseSeals) {
	if f.Count == 0 {
		*f = later
	} else if later.Count > 0 {
		f.Last, f.Count = later.Last, f.Count+later.Count
	}
}

// CheckSeals checks the seals from entry first up to job.Size. No recovery in
// job.Epochs may begin after first, since replicas knew nothing of its ruling.
//
// Of the job it uses Size, Epochs, Certified, Scratch, Stored, NewReader, Workers and
// Progress. Its From, which may be of any size, spares checking signatures again.
// before, which may be nil, spares most of a replay if it is a result up to at most first.
func CheckSeals(ctx context.Context, job Job, first uint64, before *Result) (FalseSeals, error) {
	var found FalseSeals
	start := first
	// Where the tables give up, the trie takes over, which holds only one change's writes at a time.
	// Each of its turns is twice as long as the last, since going back costs a load of the tables.
	inBulk, turn := true, max(ChunkSize, job.Size/256)
	for ; first < job.Size; inBulk = !inBulk {
		base, err := job.stateAt(ctx, first, before)
		if err != nil {
			return FalseSeals{}, err
		}
		end := job.Size
		if !inBulk {
			end, turn = min(end, first+turn), 2*turn
		}
		check := job.EndingAt(end).sealsAfter(base, first, start)
		check.sealsInBulk = inBulk
		result, err := Run(ctx, check)
		if err != nil {
			return FalseSeals{}, err
		}
		found.Join(result.FalseSeals)
		before, first = base, max(first, result.Size)
	}
	return found, nil
}

// CheckSealsWithin is CheckSeals for entries that may cost too much to apply. It returns the index up to
// which the seals were checked, which is less than job.Size if the allowance ran out.
//
// The entries from job.CountFrom up to first have an allowance of their own, as in RunWithin. Those after
// are applied to the trie, on one core, which can stop at the very change that costs too much. job.CountFrom is at most first.
func CheckSealsWithin(ctx context.Context, job Job, first uint64, before *Result, allowance Cost) (FalseSeals, uint64, error) {
	if job.CountFrom < first {
		job.allowance = &Cost{Reads: allowance.Reads, Bytes: min(allowance.Bytes, mostTableBytes)}
	}
	base, err := job.stateAt(ctx, first, before)
	if errors.Is(err, ErrTooWide) || err == nil && base.State == nil {
		// The tables refuse a large step whatever the allowance, so the trie has the last word.
		job.allowance = nil
		base, err = job.stateAt(ctx, job.CountFrom, before)
	}
	if err != nil {
		return FalseSeals{}, first, err
	}
	check := job.sealsAfter(base, first, first)
	check.allowance, check.Workers = &allowance, 1
	result, err := Run(ctx, check)
	if err != nil {
		return FalseSeals{}, first, err
	}
	return result.FalseSeals, max(result.Size, first), nil
}

// sealsAfter is the job that goes on from base, and checks the seals from entry first on. Its progress counts from start.
func (job Job) sealsAfter(base *Result, first, start uint64) Job {
	check := job.upTo(job.Size)
	check.From, check.CheckSeals, check.onlySeals, check.sealsFrom = base, true, cmp.Or(job.From, base), first
	check.Shards, check.pieceBytes, check.room = job.Shards, job.pieceBytes, job.room
	if job.Progress != nil {
		check.Progress = func(index uint64) { job.Progress(max(index, first) - start) }
	}
	return check
}

// EndingAt is the job for the first size entries, without the epochs that begin later.
func (job Job) EndingAt(size uint64) Job {
	job.Size = size
	job.Epochs = slices.DeleteFunc(slices.Clone(job.Epochs), func(e rules.Epoch) bool { return e.Index > size })
	return job
}

// upTo is the replay of the first size entries, as replicas then saw them.
func (job Job) upTo(size uint64) Job {
	return Job{Size: size, Epochs: job.EndingAt(size).Epochs, IgnoreExpiries: true, Certified: job.Certified, Scratch: job.Scratch, Stored: job.Stored, NewReader: job.NewReader, Workers: job.Workers}
}

// stateAt replays the first size entries. It goes on from known, which may be nil, if it can.
func (job Job) stateAt(ctx context.Context, size uint64, known *Result) (*Result, error) {
	part := job.upTo(size)
	part.allowance, part.CountFrom = job.allowance, job.CountFrom
	if job.From != nil {
		part.From = job.From.signaturesUpTo(size)
	}
	if known != nil {
		part.Waypoints = oneWaypoint{known}
	}
	return Run(ctx, part)
}

type oneWaypoint struct{ result *Result }

func (w oneWaypoint) Sizes() []uint64     { return []uint64{w.result.Size} }
func (w oneWaypoint) Load(uint64) *Result { return w.result }

// signaturesUpTo is a result that no replay extends. It only says which signatures are bad.
func (r *Result) signaturesUpTo(size uint64) *Result {
	return &Result{Size: min(size, r.Size), Gaps: r.Gaps.Within(0, size), bad: r.bad, forgot: !r.knowsBad()}
}
