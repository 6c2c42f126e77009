package replay

import (
	"context"

	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/state"
)

// A Start is a state without the replay that led to it.
type Start struct {
	State *state.State
	// Size counts the entries behind State, and Opened the epochs.
	Size   uint64
	Opened int
}

// ReplayAfter adds the log's later entries to the trie of start, as a replica would. The result has
// only those entries' verdicts. A ruling undoes nothing that is already in the state, so after a
// recovery the caller must compare the result with the root that the trustees signed.
func ReplayAfter(ctx context.Context, log Log, start Start, options Options) (*Result, error) {
	job := job{Log: log, Options: options}
	job.From = &Result{Size: start.Size, State: start.State, Tally: holdings.Tally{Opened: start.Opened}}
	job.IgnoreExpiries, job.ForLookups = true, true
	r, err := newRun(job)
	if err != nil {
		return nil, err
	}
	return r.extend(ctx, job.From, start.Size)
}

// ReaderOf gives a replay that goes on from index start the entries from there on.
func ReaderOf(start uint64, entries [][]byte) func() Reader {
	read := func(_ context.Context, first, count uint64) ([][]byte, error) {
		chunk := make([][]byte, count) // the replay does not look at those before start
		copy(chunk[max(first, start)-first:], entries[max(first, start)-start:])
		return chunk, nil
	}
	return func() Reader { return read }
}
