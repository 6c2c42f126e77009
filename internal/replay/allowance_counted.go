package replay

import (
	"context"
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// Whether WithoutRuling gives up is defined by what the tables count in one run from CountFrom. A machine that has the
// result for a shorter log adds the new entries to its trie instead, and charges each the most that the tables could
// have (cost_upper_bound.go). If even that is within the allowance, one run would finish too, with the same verdicts.
// Otherwise one run decides. See journal/prepared-directory.md.

// A count is what the upper bound needs to know of the tables that gave a result.
type count struct {
	// from is the job's CountFrom.
	from uint64
	// titleStarts ascends, and has at least the first number of each of a shard's titles.
	titleStarts []number.Range
	// largestUncut bounds the pieces of the records whose cuts a shard has put off.
	largestUncut int64
	// paused is set only in a Stopover.Second, which has no titleStarts.
	paused *pausedTables
	loaded bool
}

// WasLoaded reports whether a result of WithoutRuling is a saved one with nothing added.
func (r *Result) WasLoaded() bool { return r.count != nil && r.count.loaded }

// extendCounted adds the new entries to an earlier result of WithoutRuling. It returns nil if one run must decide.
func extendCounted(ctx context.Context, job job, earlier *Result) (*Result, error) {
	r, err := newRun(job)
	if err != nil || r.From == nil || !r.standsIn(earlier) || earlier.count == nil || earlier.count.from != r.countFrom {
		return nil, err
	}
	if _, adopts := r.nextAdoption(earlier); adopts { // the upper bound knows no cost for the state that is built there
		return nil, nil
	}
	// On the trie an entry takes about this many times as long as in the tables, which must also be loaded.
	const slower, alwaysShort = 16, 1 << 18
	if r.Size-earlier.Size > max(alwaysShort, (r.Size-r.uncounted())/slower) || earlier.judgingCost.Exceeds(*r.allowance) {
		return nil, nil
	}
	if r.Size == earlier.Size && earlier.Opened == len(r.Epochs) {
		return earlier, nil
	}
	r.costUpperBound = newCostUpperBound(earlier, *r.allowance)
	result, err := r.extend(ctx, earlier, r.Size)
	if errors.Is(err, ErrTooWide) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	result.judgingCost, result.count = r.costUpperBound.total(r.countFrom)
	return result, nil
}

// appendCount ends the summary of a result that has a count.
func (r *Result) appendCount(b []byte) []byte {
	if r.count == nil {
		return b
	}
	for _, n := range []uint64{uint64(r.judgingCost.Reads), uint64(r.judgingCost.Bytes), r.count.from, uint64(r.count.largestUncut), uint64(len(r.count.titleStarts))} {
		b = binary.AppendUvarint(b, n)
	}
	for _, start := range r.count.titleStarts {
		b = start.Append(b)
	}
	if paused := r.count.paused; paused != nil {
		b = codec.AppendBytes(binary.AppendUvarint(b, paused.lastChange), paused.titles)
	}
	return b
}

func (r *Result) readCount(summary *codec.Reader) {
	if summary.Len() == 0 {
		return
	}
	r.judgingCost = Cost{Reads: int64(summary.Uint()), Bytes: int64(summary.Uint())}
	r.count = &count{loaded: true, from: summary.Uint(), largestUncut: int64(summary.Uint()), titleStarts: make([]number.Range, summary.Count(2))}
	for i := range r.count.titleStarts {
		summary.RangeInto(&r.count.titleStarts[i])
	}
	if summary.Len() > 0 {
		r.count.paused = &pausedTables{summary.Uint(), summary.Bytes()}
	}
}
