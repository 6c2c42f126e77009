package assign

import (
	"cmp"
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

// Apply signs and submits the steps, and returns a result for each. A step that
// makes room for later ones is settled before them. Others may overtake each other.
// A step is noted in the client's memory until its outcome is known, for the next Compare.
func (p *Plan) Apply(ctx context.Context, c *client.Client, keys ...*sig.PrivateKey) []client.Result {
	results, _ := p.ApplyAndKeep(ctx, c, nil, keys...) // only keeping can fail
	return results
}

// ApplyAndKeep is Apply, and hands keep the receipts: those of the steps, and those of earlier
// runs' noted steps that turn out to be saved. A saved step stays noted until keep has taken its receipt,
// so after an error or a crash the next run hands it over. Keep may be called concurrently, or be nil.
func (p *Plan) ApplyAndKeep(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error, keys ...*sig.PrivateKey) ([]client.Result, error) {
	results := make([]client.Result, len(p.Steps))
	changes := make([]*client.Change, len(p.Steps))
	outcomes := map[*entry.RecordOp]error{} // of the special steps
	var parts errgroup.Group                // whose first error is kept for the last Wait
	parts.SetLimit(inFlight)
	send := func(steps []int) error {
		var part []*client.Change
		for _, i := range steps {
			if err := sig.UseEach(keys, changes[i].Sign); err != nil {
				for _, unsent := range steps {
					results[unsent] = client.Result{Err: &client.RefusedError{Reason: err.Error()}}
				}
				return nil
			}
			part = append(part, changes[i])
		}
		settled, err := submitNoted(ctx, c, part, keep)
		for n, i := range steps {
			results[i] = settled[n]
		}
		return err
	}
	for first := 0; first < len(p.Steps); {
		end, alone := p.part(first)
		if alone {
			_ = parts.Wait()
		}
		var sending []int
		for i := first; i < end; i++ {
			changes[i], results[i].Err = p.draft(ctx, c, p.Steps[i], outcomes)
			if results[i].Err == nil {
				sending = append(sending, i)
			}
		}
		parts.Go(func() error {
			var keepErr error
			for try := 1; len(sending) > 0; try++ {
				keepErr = cmp.Or(keepErr, send(sending))
				sending = slices.DeleteFunc(sending, func(i int) bool {
					return try == markerTries || !p.isOvertakenMarker(ctx, c, p.Steps[i].Op, changes[i].Stamp, results[i].Err)
				})
				for _, i := range sending {
					changes[i] = c.DraftAt(c.Head(), p.Steps[i].Op)
				}
			}
			return keepErr
		})
		if alone {
			_ = parts.Wait()
			for i := first; i < end; i++ {
				if changes[i] != nil && isTurnedDown(results[i].Err) && p.leavesUnguarded(ctx, c, p.Steps[i].Op, changes[i].Change) {
					results[i].Err = &client.RefusedError{Reason: "it keeps nothing out, since it was " + results[i].Err.Error(), Temporary: true}
				}
				outcomes[p.Steps[i].Op] = results[i].Err
			}
		}
		first = end
	}
	err := parts.Wait()
	if err == nil && keep != nil {
		err = p.keepEarlier(ctx, c, keep)
	}
	if err == nil {
		p.forgetOvertaken(changes, results)
	}
	return results, err
}

// draft returns the change for a step, or why it must not be sent. settled has the errors of the special steps so far.
func (p *Plan) draft(ctx context.Context, c *client.Client, step Step, settled map[*entry.RecordOp]error) (*client.Change, error) {
	if step.Refusal != nil {
		return nil, step.Refusal
	}
	op := step.Op
	how, isSpecial := p.special[op]
	if !isSpecial {
		return c.DraftAt(p.head, op), nil
	}
	for _, earlier := range how.needs {
		if err := p.checkNeeded(ctx, c, op, earlier, settled[earlier]); err != nil {
			return nil, err
		}
	}
	if how.isMarker {
		return c.DraftAt(c.Head(), op), nil
	}
	change := c.DraftAt(p.head, op)
	change.Stamp = how.stamp
	if how.replaces != nil {
		return change, checkUnchanged(ctx, c, op, how.replaces)
	}
	return change, nil
}

// checkNeeded fails if op must not follow an earlier step that ended with err.
func (p *Plan) checkNeeded(ctx context.Context, c *client.Client, op, earlier *entry.RecordOp, err error) error {
	switch {
	case err == nil:
		return nil
	case !isTurnedDown(err):
		return notSent("a change that it needs is not saved")
	case p.special[earlier].rivalOf != nil && p.special[op].rivalOf != nil:
		return checkAbsent(ctx, c, op)
	}
	return &client.RefusedError{Reason: "it was not sent, since a change that it needs is not saved"}
}

func notSent(why string) error {
	return &client.RefusedError{Reason: "it was not sent, since " + why, Temporary: true}
}

// submitNoted notes changes before it sends them, since the process may die, and
// leaves those in the note whose outcome is unknown, or whose receipts keep fails to take.
func submitNoted(ctx context.Context, c *client.Client, changes []*client.Change, keep func([]*receipt.Receipt) error) ([]client.Result, error) {
	noted := make([]*entry.Change, len(changes))
	for i, change := range changes {
		noted[i] = change.Change
	}
	batch, err := c.Pending().KeepBatch(noted)
	var done func()
	if err == nil {
		done, err = batch.Await()
	}
	if err != nil {
		refusal := notSent("it could not be noted first: " + err.Error())
		return slices.Repeat([]client.Result{{Err: refusal}}, len(changes)), nil
	}
	defer done()
	results := c.SubmitPatiently(ctx, changes)
	if keep != nil {
		var receipts []*receipt.Receipt
		for _, r := range results {
			if r.Receipt != nil {
				receipts = append(receipts, r.Receipt)
			}
		}
		err = keep(receipts)
	}
	var left []*entry.Change
	for i, r := range results {
		if client.OutcomeOf(r.Err) == api.Unknown || r.Receipt != nil && err != nil {
			left = append(left, noted[i])
		}
	}
	_ = batch.Replace(left) // a note that stays only makes the next run write more
	return results, err
}

// part returns where the request that starts at step first ends. It must go alone if it has the
// last deletion or reshapes a record, since either can decide whether another row nests, or
// if it deletes what the step before it creates. Special steps go alone too, and apart from those that they need.
func (p *Plan) part(first int) (end int, alone bool) {
	size := 0
	_, alone = p.special[p.Steps[first].Op]
	special := alone
	included := map[*entry.RecordOp]bool{}
	for end = first; end < len(p.Steps) && end-first < api.MaxBulkChanges && size < partBytes; end++ {
		op := p.Steps[end].Op
		how, isSpecial := p.special[op]
		if isSpecial != special || slices.ContainsFunc(how.needs, func(needed *entry.RecordOp) bool { return included[needed] }) {
			break
		}
		included[op] = true
		size += len(op.Fields)
		again := end > 0 && p.Steps[end-1].Op.Name == op.Name && p.Steps[end-1].Op.Addresses == op.Addresses
		alone = alone || again || p.reshaped[op.Name] ||
			op.Action == entry.CodeDeleteRecord && end+1 < len(p.Steps) && p.Steps[end+1].Op.Action != entry.CodeDeleteRecord
	}
	return end, alone
}
