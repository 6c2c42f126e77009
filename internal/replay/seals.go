package replay

import (
	"cmp"
	"context"
	"errors"
	"math"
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

// CheckedSeals are those of some consecutive entries.
type CheckedSeals struct {
	rules.Stretch
	False FalseSeals
}

// costlyChunk is the most bytes of the state that the seals of one chunk should take to work out: a second or two, and ten
// times those of an import's chunk. Each seal after a write hashes all of that bucket, which can be of any size.
func (job *Job) costlyChunk() int64 { return cmp.Or(job.chunkWork, 1<<30) }

// CheckSeals checks the seals from entry first up to job.Size. No recovery in
// job.Epochs may begin after first, since replicas knew nothing of its ruling. It ends early
// only as Job.LeavesCostlySeals says.
//
// Of the job it uses Size, Epochs, Certified, Scratch, Stored, NewReader, Workers, Fleet, Waypoints and
// Progress. Its From, which may be of any size, spares checking signatures again.
// before, which may be nil, spares most of a replay if it is a result up to at most first.
func CheckSeals(ctx context.Context, job Job, first uint64, before *Result) (CheckedSeals, error) {
	var found FalseSeals
	start := first
	// Where the tables give up, the trie takes over, which holds only one change's writes at a time.
	// Each of its turns is twice as long as the last, since going back costs a load of the tables.
	inBulk, turn := true, max(ChunkSize, job.Size/256)
	for ; first < job.Size; inBulk = !inBulk {
		base, err := job.stateAt(ctx, first, before)
		if err != nil {
			return CheckedSeals{}, err
		}
		end := job.Size
		if !inBulk {
			end, turn = min(end, first+turn), 2*turn
		}
		check := job.EndingAt(end).sealsAfter(base, first, start)
		check.sealsInBulk, check.LeavesCostlySeals = inBulk, job.LeavesCostlySeals || found.Count > 0
		onTrie := !check.checksSealsInBulk(base)
		if onTrie && check.LeavesCostlySeals { // a single change can also make a state of any size
			check.allowance = &Cost{Reads: math.MaxInt64, Bytes: allowedHeap() / 5}
		}
		result, err := Run(ctx, check)
		if err != nil {
			return CheckedSeals{}, err
		}
		found.Join(result.FalseSeals)
		before, first = base, max(first, result.Size)
		if onTrie && first < end {
			break
		}
	}
	return CheckedSeals{rules.Stretch{First: start, End: first}, found}, nil
}

// CheckSealsWithin is CheckSeals for entries that may cost too much to apply. It returns the index up to
// which the seals were checked, which is less than job.Size if the allowance ran out.
//
// The entries from job.CountFrom up to first have an allowance of their own, as in RunWithin. If those after pass theirs
// in the tables, the trie goes on from that chunk, on one core: it can stop at the very change that costs too much.
// job.CountFrom is at most first.
func CheckSealsWithin(ctx context.Context, job Job, first uint64, before *Result, allowance Cost) (FalseSeals, uint64, error) {
	var found FalseSeals
	start := first
	for inBulk := true; ; {
		base, err := job.stateWithin(ctx, first, before, allowance)
		if err != nil {
			return FalseSeals{}, start, err
		}
		check := job.sealsAfter(base, first, start)
		check.allowance, check.sealsInBulk, check.LeavesCostlySeals = &allowance, inBulk, job.LeavesCostlySeals || found.Count > 0
		onTrie := !check.checksSealsInBulk(base)
		if onTrie {
			check.Workers = 1
		}
		result, err := Run(ctx, check)
		if err != nil {
			return FalseSeals{}, start, err
		}
		found.Join(result.FalseSeals)
		adoption, _ := job.nextAdoption(base)
		inBulk = first < adoption && result.Size == adoption // the tables stopped there, and not for the cost
		if first = max(first, result.Size); first == job.Size || onTrie {
			return found, first, nil
		}
	}
}

// stateWithin is stateAt, but gives the state at job.CountFrom if the entries from there on pass the allowance.
func (job Job) stateWithin(ctx context.Context, size uint64, known *Result, allowance Cost) (*Result, error) {
	if job.CountFrom < size {
		job.allowance = &Cost{Reads: allowance.Reads, Bytes: min(allowance.Bytes, mostTableBytes)}
	}
	base, err := job.stateAt(ctx, size, known)
	if errors.Is(err, ErrTooWide) || err == nil && base.State == nil {
		// The tables refuse a large step whatever the allowance, so the trie has the last word.
		job.allowance = nil
		return job.stateAt(ctx, job.CountFrom, known)
	}
	return base, err
}

// sealsAfter is the job that goes on from base, and checks the seals from entry first on. Its progress counts from start.
func (job Job) sealsAfter(base *Result, first, start uint64) Job {
	check := job.upTo(job.Size)
	check.From, check.CheckSeals, check.onlySeals, check.sealsFrom = base, true, cmp.Or(job.From, base), first
	check.LeavesCostlySeals, check.chunkWork = job.LeavesCostlySeals, job.chunkWork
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
	return Job{Size: size, Epochs: job.EndingAt(size).Epochs, IgnoreExpiries: true, Certified: job.Certified, Scratch: job.Scratch, Stored: job.Stored, NewReader: job.NewReader, Workers: job.Workers, Fleet: job.Fleet}
}

// stateAt replays the first size entries. It goes on from known, which may be nil, if it can.
func (job Job) stateAt(ctx context.Context, size uint64, known *Result) (*Result, error) {
	part := job.upTo(size)
	part.allowance, part.CountFrom, part.storesTail = job.allowance, job.CountFrom, true
	if job.From != nil {
		part.From = job.From.signaturesUpTo(size)
	}
	if part.Waypoints = job.Waypoints; known != nil {
		part.Waypoints = oneMoreWaypoint{job.Waypoints, known}
	}
	return Run(ctx, part)
}

// oneMoreWaypoint adds a result to others, which may be nil.
type oneMoreWaypoint struct {
	others Waypoints
	result *Result
}

func (w oneMoreWaypoint) Sizes() []uint64 {
	sizes := []uint64{w.result.Size}
	if w.others != nil {
		sizes = append(sizes, w.others.Sizes()...)
	}
	slices.Sort(sizes)
	return sizes
}

func (w oneMoreWaypoint) Load(size uint64) *Result {
	if size == w.result.Size {
		return w.result
	}
	return w.others.Load(size)
}

// signaturesUpTo is a result that no replay extends. It only says which signatures are bad.
func (r *Result) signaturesUpTo(size uint64) *Result {
	return &Result{Size: min(size, r.Size), Gaps: r.Gaps.Within(0, size), bad: r.bad, forgot: !r.knowsBad()}
}
