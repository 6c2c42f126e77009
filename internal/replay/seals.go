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
func (m Machine) costlyChunk() int64 { return cmp.Or(m.chunkWork, 1<<30) }

// SealOptions are those of a check of seals.
type SealOptions struct {
	// First is the first entry to check. No recovery in the log's epochs may begin
	// after it, since replicas knew nothing of that recovery's ruling.
	First uint64
	// LeavesCostly ends the check in a chunk whose seals take too long. Otherwise only a false seal ends it there.
	LeavesCostly bool
	// Progress, if set, is told how many entries after First are done.
	Progress func(done uint64)

	// Signatures, if set, is a result of any size, which spares checking its signatures again.
	Signatures *Result
	// Before and Waypoints, if set, spare most of a replay if one of them is a result up to at most First.
	Before    *Result
	Waypoints Waypoints
}

// sealing is the part of a job that is only for a check of seals.
type sealing struct {
	// onlySeals, if set, knows the bad signatures, and says that nothing of the
	// result but its FalseSeals will be used.
	onlySeals *Result
	// sealsFrom, if it is past From, is the first index at which seals are compared.
	sealsFrom uint64
	// sealsInBulk lets the job check them in tables, which may stop short of its Size.
	sealsInBulk bool
	// leavesCostlySeals is as SealOptions.LeavesCostly.
	leavesCostlySeals bool
}

// CheckSeals checks the seals from o.First to the end of the log. It ends early only as o.LeavesCostly says.
func CheckSeals(ctx context.Context, log Log, o SealOptions) (CheckedSeals, error) {
	var found FalseSeals
	first := o.First
	// Where the tables give up, the trie takes over, which holds only one change's writes at a time.
	// Each of its turns is twice as long as the last, since going back costs a load of the tables.
	inBulk, turn := true, max(ChunkSize, log.Size/256)
	for ; first < log.Size; inBulk = !inBulk {
		base, err := o.stateAt(ctx, log, first, counting{})
		if err != nil {
			return CheckedSeals{}, err
		}
		end := log.Size
		if !inBulk {
			end, turn = min(end, first+turn), 2*turn
		}
		check := o.sealsAfter(log.EndingAt(end), base, first)
		check.sealsInBulk, check.leavesCostlySeals = inBulk, o.LeavesCostly || found.Count > 0
		onTrie := !check.checksSealsInBulk(base)
		if onTrie && check.leavesCostlySeals { // a single change can also make a state of any size
			check.allowance = &Cost{Reads: math.MaxInt64, Bytes: allowedHeap() / 5}
		}
		result, err := check.play(ctx)
		if err != nil {
			return CheckedSeals{}, err
		}
		found.Join(result.FalseSeals)
		o.Before, first = base, max(first, result.Size)
		if onTrie && first < end {
			break
		}
	}
	return CheckedSeals{rules.Stretch{First: o.First, End: first}, found}, nil
}

// CheckSealsWithin is CheckSeals for entries that may cost too much to apply. It also ends early if the allowance runs out.
//
// The entries from countFrom, which is at most o.First, up to o.First have an allowance of their own, as in WithoutRuling. If those
// after pass theirs in the tables, the trie goes on from that chunk, on one core: it can stop at the very change that costs too much.
func CheckSealsWithin(ctx context.Context, log Log, o SealOptions, countFrom uint64, allowance Cost) (CheckedSeals, error) {
	var found FalseSeals
	for first, inBulk := o.First, true; ; {
		base, err := o.stateWithin(ctx, log, first, countFrom, allowance)
		if err != nil {
			return CheckedSeals{}, err
		}
		check := o.sealsAfter(log, base, first)
		check.allowance, check.sealsInBulk, check.leavesCostlySeals = &allowance, inBulk, o.LeavesCostly || found.Count > 0
		onTrie := !check.checksSealsInBulk(base)
		if onTrie {
			check.Workers = 1
		}
		result, err := check.play(ctx)
		if err != nil {
			return CheckedSeals{}, err
		}
		found.Join(result.FalseSeals)
		adoption, _ := log.nextAdoption(base)
		inBulk = first < adoption && result.Size == adoption // the tables stopped there, and not for the cost
		if first = max(first, result.Size); first == log.Size || onTrie {
			return CheckedSeals{rules.Stretch{First: o.First, End: first}, found}, nil
		}
	}
}

// stateWithin is stateAt, but gives the state at countFrom if the entries from there on pass the allowance.
func (o SealOptions) stateWithin(ctx context.Context, log Log, size, countFrom uint64, allowance Cost) (*Result, error) {
	count := counting{countFrom: countFrom}
	if countFrom < size {
		count.allowance = &Cost{Reads: allowance.Reads, Bytes: min(allowance.Bytes, mostTableBytes)}
	}
	base, err := o.stateAt(ctx, log, size, count)
	if errors.Is(err, ErrTooWide) || err == nil && base.State == nil {
		// The tables refuse a large step whatever the allowance, so the trie has the last word.
		return o.stateAt(ctx, log, countFrom, counting{})
	}
	return base, err
}

// sealsAfter is the job that goes on from base, and checks the seals from entry first on.
func (o SealOptions) sealsAfter(log Log, base *Result, first uint64) job {
	check := log.upTo(log.Size)
	check.Machine, check.From, check.CheckSeals = log.Machine, base, true
	check.sealing = sealing{onlySeals: cmp.Or(o.Signatures, base), sealsFrom: first}
	if o.Progress != nil {
		check.Progress = func(index uint64) { o.Progress(max(index, first) - o.First) }
	}
	return check
}

// upTo is the replay of the first size entries, as replicas then saw them.
func (l Log) upTo(size uint64) job {
	l.Rules, l.Machine = 0, Machine{Scratch: l.Scratch, Workers: l.Workers}
	return job{Log: l.EndingAt(size), Options: Options{IgnoreExpiries: true}}
}

// stateAt replays the first size entries. It goes on from an earlier result if it can.
func (o SealOptions) stateAt(ctx context.Context, log Log, size uint64, count counting) (*Result, error) {
	part := log.upTo(size)
	part.counting, part.storesTail = count, true
	if o.Signatures != nil {
		part.From = o.Signatures.signaturesUpTo(size)
	}
	if part.Waypoints = o.Waypoints; o.Before != nil {
		part.Waypoints = oneMoreWaypoint{o.Waypoints, o.Before}
	}
	return part.play(ctx)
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
	return &Result{Size: min(size, r.Size), Origin: r.Origin, Gaps: r.Gaps.Within(0, size), bad: r.bad, forgot: !r.knowsBad()}
}
