package stage

import (
	"errors"
	"sync/atomic"
)

// ErrTooWide is the error of a replay whose wide changes pass its allowance.
var ErrTooWide = errors.New("its changes cut across too many holdings")

// fewRanges is the most ranges in the outcome of a change that is not wide.
const fewRanges = 16

// A Brake stops a replay between two changes. Stopping between chunks would not do: one chunk
// of wide changes can take minutes and gigabytes. A nil Brake never stops.
type Brake struct {
	// Allowance, unless 0, is the most ranges that the outcomes of wide changes may have in all.
	Allowance int64
	// Done, once it is closed, stops the replay too.
	Done <-chan struct{}

	spent atomic.Int64
}

// Stopped reports whether the stages are to pass over their further changes. The replay must then fail.
func (b *Brake) Stopped() bool {
	if b == nil {
		return false
	}
	select {
	case <-b.Done:
		return true
	default:
		return b.Err() != nil
	}
}

// Spend counts the ranges that one change gave.
func (b *Brake) Spend(ranges int) {
	if ranges > fewRanges && b != nil && b.Allowance > 0 {
		b.spent.Add(int64(ranges))
	}
}

// mostRecordBytes is the largest record that a replay with an allowance makes. One is made
// in a single step, with a copy of its fields for each piece, and nothing can stop that halfway.
const mostRecordBytes = 32 << 20

// Allows reports whether a record of so many pieces, of that size each, may be made. If not, the allowance is spent.
func (b *Brake) Allows(pieces, size int) bool {
	if b == nil || b.Allowance == 0 || int64(pieces)*int64(size) <= mostRecordBytes {
		return true
	}
	b.SpendAll()
	return false
}

// SpendAll stops a replay that has an allowance.
func (b *Brake) SpendAll() {
	if b.Allowance > 0 {
		b.spent.Add(b.Allowance + 1)
	}
}

// Err is ErrTooWide once the allowance is spent.
func (b *Brake) Err() error {
	if b.spent.Load() > b.Allowance {
		return ErrTooWide
	}
	return nil
}
