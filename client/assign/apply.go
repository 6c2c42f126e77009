package assign

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

// A request waits for a whole round, so several go at once. Together they take
// about half of a round at most, and leave the rest to other members.
const (
	inFlight  = 5
	partBytes = 1 << 20 // of fields
)

// Apply signs and submits the steps, and returns a result for each. A step is noted in the client's
// memory from just before it is sent until its outcome is known, so that the next Compare finds it.
func (p *Plan) Apply(ctx context.Context, c *client.Client, keys ...*sig.PrivateKey) []client.Result {
	results, _ := p.ApplyAndKeep(ctx, c, nil, keys...) // only keeping can fail
	return results
}

// ApplyAndKeep is Apply, and hands keep the receipts. A saved step stays noted until keep has taken its receipt,
// so after an error or a crash [UnsettledError.Settle] hands it over. Keep may be called concurrently, or be nil.
func (p *Plan) ApplyAndKeep(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error, keys ...*sig.PrivateKey) ([]client.Result, error) {
	s := &sending{client: c, keep: keep, changes: make([]*client.Change, len(p.Steps)), results: make([]client.Result, len(p.Steps))}
	for i, step := range p.Steps {
		s.changes[i], s.results[i].Err = c.DraftAt(p.head, step.Op), step.Refusal
		if err := sig.UseEach(keys, s.changes[i].Sign); err != nil {
			return slices.Repeat([]client.Result{{Err: &client.RefusedError{Reason: err.Error()}}}, len(p.Steps)), nil
		}
	}
	_ = p.abandoned.forgetAllBut(c, nil) // a note that stays only stops the next run

	// A customer must not be left with no record because the old one was pruned and the new one refused. Only the
	// leader knows all its grounds, so a row goes to it before the deletions that it overlaps, which follow only if it is saved.
	replacing := p.replacements()
	s.send(ctx, replacing, inFlight)
	failed := slices.DeleteFunc(replacing, func(i int) bool { return s.results[i].Err == nil })
	var deletions, cuts, rest []int
	overlapsFailed := p.overlapsAny(failed)
	for i, step := range p.Steps {
		switch {
		case i >= p.pruning:
			rest = append(rest, i)
		case overlapsFailed(i):
			s.results[i].Err = errReplacementFailed
		case p.reshaped[step.Op.Name]:
			cuts = append(cuts, i)
		default:
			deletions = append(deletions, i)
		}
	}
	s.send(ctx, deletions, inFlight)
	s.send(ctx, cuts, 1) // what is left of a record nests only if they come in order
	s.send(ctx, rest, inFlight)
	return s.results, s.requests.Wait()
}

// A sending is the signed steps of a plan, and their results so far.
type sending struct {
	client  *client.Client
	keep    func([]*receipt.Receipt) error
	changes []*client.Change
	results []client.Result
	// requests keeps the first failure to keep a receipt.
	requests errgroup.Group
}

// send submits those of the steps that have no result yet, in so many requests at a time, and waits for them all.
func (s *sending) send(ctx context.Context, steps []int, atOnce int) {
	steps = slices.DeleteFunc(slices.Clone(steps), func(i int) bool { return s.results[i].Err != nil || s.results[i].Receipt != nil })
	s.requests.SetLimit(atOnce)
	for len(steps) > 0 {
		count, size := 0, 0
		for ; count < min(len(steps), api.MaxBulkChanges) && size < partBytes; count++ {
			size += len(s.changes[steps[count]].Op.(*entry.RecordOp).Fields)
		}
		part := steps[:count]
		s.requests.Go(func() error { return s.request(ctx, part) })
		steps = steps[count:]
	}
	_ = s.requests.Wait() // the last Wait returns the same
}

// request notes some steps, since the process may die, and submits them. It leaves in
// the note only those whose outcome is unknown, or whose receipts could not be kept.
func (s *sending) request(ctx context.Context, steps []int) (keepErr error) {
	var changes []*client.Change
	var noted []*entry.Change
	for _, i := range steps {
		changes, noted = append(changes, s.changes[i]), append(noted, s.changes[i].Change)
	}
	var note *client.Batch
	err := ctx.Err() // a run that was stopped must leave no more for the next one to send
	if err == nil {
		note, err = s.client.Pending().KeepBatch(noted)
	}
	if err != nil {
		for _, i := range steps {
			s.results[i].Err = &client.RefusedError{Reason: "it was not sent: " + err.Error(), Temporary: true}
		}
		return nil
	}
	results := s.client.SubmitPatiently(ctx, changes)
	if s.keep != nil {
		keepErr = s.keep(receiptsOf(results))
	}
	var left []*entry.Change
	for n, r := range results {
		if s.results[steps[n]] = r; client.OutcomeOf(r.Err) == api.Unknown || r.Receipt != nil && keepErr != nil {
			left = append(left, noted[n])
		}
	}
	_ = note.Replace(left) // a note that stays only makes the next run send those steps again
	return keepErr
}

func receiptsOf(results []client.Result) (receipts []*receipt.Receipt) {
	for _, r := range results {
		if r.Receipt != nil {
			receipts = append(receipts, r.Receipt)
		}
	}
	return receipts
}
