package replay

import (
	"context"
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Plan is all that another machine needs to replay one share of a log.
//
// Records never depend on one another, and neither do their verdicts. So a
// share is an ordinary replay of a log in which other shares' record changes
// are holes, and the results need only be put side by side.
type Plan struct {
	Size    uint64
	Epochs  []rules.Epoch
	Pending rules.Ruling
	Rules   uint64
	Earlier verdict.List
	// Share is one of Shares, from 0.
	Share, Shares int
}

// Play replays the plan's share, from readers of the hands dealt to it.
func (p Plan) Play(ctx context.Context, newReader func() Reader, progress func(done uint64)) (*Result, error) {
	r, err := newRun(Job{Size: p.Size, Epochs: p.Epochs, Pending: p.Pending, Rules: p.Rules, Earlier: p.Earlier, NewReader: newReader, Progress: progress})
	if err != nil {
		return nil, err
	}
	r.share, r.shares = p.Share, p.Shares
	return r.play(ctx, 0, newBulk(r))
}

// owns reports whether the run's result is to hold the record.
func (r *run) owns(name *recordKey) bool { return r.shares == 0 || shareOf(name, r.shares) == r.share }

// Table is a replay that is being spread over other machines. It outlasts an
// attempt that fails, so that no signature is checked twice.
type Table struct {
	Plan
	run     *run
	surveys []*Survey
	noted   atomic.Uint64
}

// spread offers the run to other machines. It returns nil if none took it.
func (r *run) spread(ctx context.Context) (*Result, error) {
	t := &Table{Plan: Plan{Size: r.Size, Epochs: r.Epochs, Pending: r.Pending, Rules: r.Rules, Earlier: r.Earlier}, run: r}
	t.surveys = make([]*Survey, (r.Size+ChunkSize-1)/ChunkSize)
	result, err := r.Spread(ctx, t)
	if documents := r.Documents; documents != nil {
		r.Documents = func(first uint64, needed []Document) {
			if t.surveys[first/ChunkSize] == nil {
				documents(first, needed)
			}
		}
	}
	return result, err
}

// Chunks is how many chunks the log has.
func (t *Table) Chunks() uint64 { return uint64(len(t.surveys)) }

// NewReader is the job's.
func (t *Table) NewReader() Reader { return t.run.NewReader() }

// Checked returns a chunk's bad signatures, if they are known.
func (t *Table) Checked(chunk uint64) ([]BadSignature, bool) {
	if s := t.surveys[chunk]; s != nil {
		return s.Bad, true
	}
	first, from := chunk*ChunkSize, t.run.From
	if end := min(first+ChunkSize, t.Size); from != nil && from.Size >= end {
		return within(from.bad, first, end), true
	}
	return nil, false
}

// Note takes a chunk's survey, and reports whether it is the first. Calls for
// different chunks may run at once.
func (t *Table) Note(chunk uint64, s Survey) bool {
	if t.surveys[chunk] != nil {
		return false
	}
	r, first, needed := t.run, chunk*ChunkSize, s.Needed
	s.Needed, t.surveys[chunk] = nil, &s
	if r.From != nil {
		needed = slices.DeleteFunc(needed, func(d Document) bool { return d.Index < r.From.Size })
	}
	if r.Documents != nil && (r.From == nil || r.From.Size < min(first+ChunkSize, r.Size)) {
		r.Documents(first, needed)
	}
	if done := t.noted.Add(ChunkSize); r.Progress != nil {
		r.Progress(min(done, r.Size))
	}
	return true
}

// Gather joins the results of all the shares, in order, once every chunk is noted.
func (t *Table) Gather(shares []*Result) *Result {
	result := *shares[0]
	result.Changes, result.bad = 0, nil
	var lastChange uint64
	for _, s := range t.surveys {
		result.Changes, result.bad, lastChange = result.Changes+s.Changes, append(result.bad, s.Bad...), max(lastChange, s.LastChange)
	}
	txn := result.State.Begin()
	for _, share := range shares[1:] {
		for _, family := range number.Families {
			for name, rec := range share.State.Records(family.All()) {
				txn.PutRecord(name, rec)
			}
		}
		// Every share judged the other entries alike.
		for i, action := range share.Skipped {
			if _, record := action.op().(*entry.RecordOp); record {
				result.Quarantine, result.Skipped = append(result.Quarantine, share.Quarantine[i]), append(result.Skipped, action)
			}
		}
	}
	rules.Prune(txn, lastChange)
	result.State = txn.Commit()
	result.sort()
	result.keep(t.Earlier)
	return &result
}
