package stage

import (
	"errors"
	"sync/atomic"
)

// ErrTooWide is the error of a replay whose changes pass its allowance.
var ErrTooWide = errors.New("its changes cut across too many holdings, or make too large a state")

// A Cost is what changes take beyond their own size. It is counted and never measured, and no
// stage may count what depends on the shards, the plan's seed or the path that a change took.
// Every machine then gives up on the same logs.
type Cost struct {
	// Reads are of one holding, one piece of a record, or BytesPerRead of a large value.
	Reads int64
	// Bytes are about those of memory.
	Bytes int64
}

// Exceeds reports whether c passes an allowance in either count.
func (c Cost) Exceeds(allowance Cost) bool {
	return c.Reads > allowance.Reads || c.Bytes > allowance.Bytes
}

// Plus is the sum of two costs.
func (c Cost) Plus(other Cost) Cost { return Cost{c.Reads + other.Reads, c.Bytes + other.Bytes} }

// Minus is what a cost leaves of the allowance c.
func (c Cost) Minus(spent Cost) Cost { return Cost{c.Reads - spent.Reads, c.Bytes - spent.Bytes} }

// The weights of a Cost.
const (
	BytesPerRead  = 256
	BytesPerRange = 64
)

// usual is what any change may take uncounted.
var usual = Cost{Reads: 16, Bytes: 1 << 10}

// A CostLimit stops a replay between two changes. Stopping between chunks would not do: one chunk
// of wide changes can take minutes and gigabytes. A nil CostLimit never stops.
type CostLimit struct {
	// Allowance, unless nil, is the most that the changes from the index From on may cost in all.
	Allowance *Cost
	From      uint64
	// Done, once it is closed, stops the replay too.
	Done <-chan struct{}

	reads, bytes atomic.Int64
	spent        atomic.Bool
	largestCut   atomic.Int64
}

// HasAllowance reports whether anything is counted.
func (l *CostLimit) HasAllowance() bool { return l != nil && l.Allowance != nil }

// Counts reports whether the cost of the change at index is.
func (l *CostLimit) Counts(index uint64) bool { return l.HasAllowance() && index >= l.From }

// Stopped reports whether the stages are to pass over their further changes. The replay must then fail.
func (l *CostLimit) Stopped() bool {
	if l == nil {
		return false
	}
	select {
	case <-l.Done:
		return true
	default:
		return l.spent.Load()
	}
}

// Spend counts what one change took, against an allowance that there must be.
func (l *CostLimit) Spend(c Cost) { l.SpendWithCopies(c, 0) }

// SpendWithCopies is Spend for a change that copied so many of its bytes within records. Those count however
// few they are: they outlast the change, and a flood of small cuts would otherwise fill any memory.
func (l *CostLimit) SpendWithCopies(c Cost, copied int64) {
	if c.Bytes <= usual.Bytes {
		c.Bytes = copied
	}
	if c.Reads <= usual.Reads {
		c.Reads = 0
	}
	l.add(c)
}

// AddCounted takes over what a cost limit on another machine has counted, and its LargestCut.
func (l *CostLimit) AddCounted(c Cost, largestCut int64) {
	l.add(c)
	l.AllowsCuts(0, largestCut)
}

// Forget takes back all that was counted.
func (l *CostLimit) Forget() {
	l.reads.Store(0)
	l.bytes.Store(0)
	l.largestCut.Store(0)
	l.spent.Store(false)
}

func (l *CostLimit) add(c Cost) {
	if c.Reads > 0 && l.reads.Add(c.Reads) > l.Allowance.Reads {
		l.spent.Store(true)
	}
	if c.Bytes > 0 && l.bytes.Add(c.Bytes) > l.Allowance.Bytes {
		l.spent.Store(true)
	}
}

// mostRecordBytes is the most that a replay with an allowance adds to a record at once. That is
// done in a single step, with a copy of the fields for each piece, and nothing can stop it halfway.
const mostRecordBytes = 32 << 20

// Allows reports whether a record may grow by so much. If not, the allowance is spent.
func (l *CostLimit) Allows(bytes int64) bool {
	if !l.HasAllowance() || bytes <= mostRecordBytes {
		return true
	}
	l.spent.Store(true)
	return false
}

// AllowsCuts is Allows for so many cuts in a record, each of which may copy its largest piece.
func (l *CostLimit) AllowsCuts(cuts, largest int64) bool {
	for l.HasAllowance() {
		if known := l.largestCut.Load(); largest <= known || l.largestCut.CompareAndSwap(known, largest) {
			break
		}
	}
	return l.Allows(cuts * largest)
}

// LargestCut is the largest piece that AllowsCuts has been asked about.
func (l *CostLimit) LargestCut() int64 { return l.largestCut.Load() }

// Spent is what has been counted.
func (l *CostLimit) Spent() Cost { return Cost{l.reads.Load(), l.bytes.Load()} }

// Err is ErrTooWide once the allowance is spent.
func (l *CostLimit) Err() error {
	if l.spent.Load() {
		return ErrTooWide
	}
	return nil
}
