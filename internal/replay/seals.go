package replay

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/memory"
	"meridian.example/cadastre/rules"
)

// A seal is checked by applying its batch to the Merkle trie, which costs ten
// times a replay and cannot be shared out. So the log is cut into slices, each of
// which starts from a state that a bulk replay gives.

const (
	// shortestSlice makes a slice worth the replay that finds its first state.
	shortestSlice = 1 << 17
	// sealTime is about what an entry takes in a slice.
	sealTime = 15 * time.Microsecond
	// mostTableBytes keeps neighbouring records within the 4 GiB that a trie can be built from.
	mostTableBytes = 2 << 30
)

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
	r, err := newRun(Job{Size: job.Size, Epochs: job.Epochs, Workers: job.Workers})
	if err != nil {
		return FalseSeals{}, err
	}
	count := max(1, min(uint64(r.Workers), (job.Size-first)/shortestSlice))
	if count > 1 {
		count = max(1, min(count, memory.Allowed()/4*3/job.sliceMemory()))
	}
	return checkSlices(ctx, job, first, before, count)
}

// CheckSealsWithin is CheckSeals for entries that may cost too much to apply. It returns the index up to
// which the seals were checked, which is less than job.Size if the allowance ran out.
//
// The entries from job.CountFrom up to first have an allowance of their own, as in RunWithin. Those after
// are one slice, on one core, since each further slice would take that much memory again. job.CountFrom is at most first.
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
	slice := job.sliceAfter(base, job.Size)
	slice.allowance, slice.sealsFrom = &allowance, first
	if job.Progress != nil {
		slice.Progress = func(index uint64) { job.Progress(max(index, first) - first) }
	}
	result, err := Run(ctx, slice)
	if err != nil {
		return FalseSeals{}, first, err
	}
	return result.FalseSeals, max(result.Size, first), nil
}

// sliceAfter is the job that checks the seals after base, up to end.
func (job Job) sliceAfter(base *Result, end uint64) Job {
	slice := job.upTo(end)
	slice.From, slice.Workers, slice.CheckSeals, slice.onlySeals = base, 1, true, cmp.Or(job.From, base)
	return slice
}

func checkSlices(ctx context.Context, job Job, first uint64, before *Result, count uint64) (FalseSeals, error) {
	found := make([]FalseSeals, count)
	group, ctx := errgroup.WithContext(ctx)
	var done atomic.Uint64
	for n, start := uint64(0), first; start < job.Size; n++ {
		began := time.Now()
		base, err := job.stateAt(ctx, start, before)
		if err != nil {
			group.Go(func() error { return err })
			break
		}
		end := start + sliceLength(job.Size-start, count-n, time.Since(began))
		slice, reported := job.sliceAfter(base, end), start
		before, start = base, end
		slice.Progress = func(index uint64) {
			if total := done.Add(index - reported); job.Progress != nil {
				job.Progress(total)
			}
			reported = index
		}
		group.Go(func() error {
			result, err := Run(ctx, slice)
			if err == nil {
				found[n] = result.FalseSeals
			}
			return err
		})
	}
	err := group.Wait()
	var all FalseSeals
	for _, some := range found {
		all.Join(some)
	}
	return all, err
}

// sliceLength is that of the next of so many slices, which are to cover the entries that
// are left. Slices start one after another, and on ever larger states, so the early ones
// are longer. If starting this one took long, it is made so long that the rest can be
// started before it ends, and fewer will do.
func sliceLength(left, count uint64, starting time.Duration) uint64 {
	length := (4*left + 3*count - 1) / (3 * count)
	if left > shortestSlice {
		length = max(length, uint64(math.Sqrt(2*float64(left)*float64(starting/sealTime))))
	}
	return min(left, length)
}

// sliceMemory is about the most that a slice takes: its first state, a copy of every node
// that it writes, and room for the collector.
func (job Job) sliceMemory() uint64 {
	const timesSnapshot, bytesPerEntry = 4, 5
	if job.From == nil || job.From.State == nil {
		return bytesPerEntry*job.Size + 1
	}
	var size byteCount
	_ = job.From.State.WriteSnapshot(&size) // if it fails, what was counted will do
	return timesSnapshot*uint64(size) + scannerMemory
}

type byteCount uint64

func (c *byteCount) Write(b []byte) (int, error) {
	*c += byteCount(len(b))
	return len(b), nil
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
