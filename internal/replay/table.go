package replay

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/spill"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Plan is all that another machine needs to replay one share of a log.
//
// Records depend on none but those with the same covering prefix. So a
// share is an ordinary replay of a log in which other shares' record changes
// are holes, and the results need only be put side by side.
type Plan struct {
	Size    uint64
	Epochs  []rules.Epoch
	Pending rules.Ruling
	Rules   uint64
	// Earlier and EarlierFor are as in run. EarlierFor is 0 if there is no list.
	Earlier    verdict.List
	EarlierFor int
	// Share is one of Shares, from 0.
	Share, Shares int
}

// Play replays the plan's share, from readers of the hands dealt to it.
func (p Plan) Play(ctx context.Context, newReader func() Reader, progress func(done uint64)) (*Result, error) {
	r, err := newRun(Job{Size: p.Size, Epochs: p.Epochs, Pending: p.Pending, Rules: p.Rules, NewReader: newReader, Progress: progress})
	if err != nil {
		return nil, err
	}
	if r.share, r.shares = p.Share, p.Shares; p.EarlierFor > 0 {
		r.earlier, r.earlierFor = p.Earlier.Store(), p.EarlierFor
	}
	return r.play(ctx, 0, newBulk(r))
}

// owns reports whether the run's result is to hold the records with a covering prefix.
func (r *run) owns(prefix *recordKey) bool {
	return r.shares == 0 || shareOf(prefix, r.shares) == r.share
}

// Table is a replay that is being spread over other machines. It outlasts an
// attempt that fails, so that no signature is checked twice.
type Table struct {
	Plan
	run     *run
	surveys []*Survey
	noted   atomic.Uint64
}

// maxSent is the most earlier verdicts that a plan carries.
const maxSent = 1 << 21

// spread offers the run to other machines. It returns nil if none took it.
func (r *run) spread(ctx context.Context) (*Result, error) {
	t := &Table{Plan: Plan{Size: r.Size, Epochs: r.Epochs, Pending: r.Pending, Rules: r.Rules, EarlierFor: r.earlierFor}, run: r}
	if r.earlier == nil {
		t.EarlierFor = 0
	} else if r.earlier.Len() > maxSent {
		return nil, nil
	} else {
		t.Earlier = r.earlier.List()
	}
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

// Scratch is the job's.
func (t *Table) Scratch() string { return t.run.Scratch }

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
func (t *Table) Gather(shares []*Result) (*Result, error) {
	result := *shares[0]
	result.Changes, result.bad = 0, nil
	var lastChange uint64
	for _, s := range t.surveys {
		result.Changes, lastChange = result.Changes+s.Changes, max(lastChange, s.LastChange)
		result.noteBad(s.Bad)
	}
	txn := result.State.Begin()
	for _, share := range shares[1:] {
		for s, stamp := range share.State.Orders() {
			txn.PutOrdered(s, stamp)
		}
		for _, family := range number.Families {
			for name, rec := range share.State.Records(family.All()) {
				txn.PutRecord(name, rec)
			}
		}
	}
	rules.Prune(txn, lastChange)
	result.State = txn.Commit()
	lines := make([]*spill.Tape, len(shares))
	for i, share := range shares {
		lines[i] = share.Ledger.lines
	}
	w := t.run.newScribe()
	for share, c := range spill.Merge(lines...) {
		// Every share judged the other entries alike.
		if line := readLine(c.Record); share == 0 || line.Code() >= entry.CodeCreateRecord {
			w.write(&line.Verdict, line.action)
		}
	}
	result.remarks = joinRemarks(shares, t.Scratch())
	return &result, cmp.Or(w.finish(&result), result.remarks.Err())
}
