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
	var parts errgroup.Group // whose first error is kept for the last Wait
	parts.SetLimit(inFlight)
	for first := 0; first < len(p.Steps); {
		end, alone := p.part(first)
		changes := make([]*client.Change, end-first)
		out := results[first:end]
		for i := range changes {
			changes[i] = c.DraftAt(p.head, p.Steps[first+i].Op)
		}
		first = end
		if alone {
			_ = parts.Wait()
		}
		parts.Go(func() error {
			for _, change := range changes {
				for _, key := range keys {
					change.Sign(key)
				}
			}
			settled, err := submitNoted(ctx, c, changes, keep)
			copy(out, settled)
			return err
		})
		if alone {
			_ = parts.Wait()
		}
	}
	err := parts.Wait()
	if err == nil && keep != nil {
		err = p.keepEarlier(ctx, c, keep)
	}
	if err == nil {
		p.forgetOvertaken(results)
	}
	return results, err
}

// submitNoted notes changes before it sends them, since the process may die, and
// leaves those in the note whose outcome is unknown, or whose receipts keep fails to take.
func submitNoted(ctx context.Context, c *client.Client, changes []*client.Change, keep func([]*receipt.Receipt) error) ([]client.Result, error) {
	noted := make([]*entry.Change, len(changes))
	for i, change := range changes {
		noted[i] = change.Change
	}
	batch, err := c.Pending().KeepBatch(noted)
	if err != nil {
		refusal := &client.RefusedError{Reason: "it was not sent, since it could not be noted first: " + err.Error(), Temporary: true}
		return slices.Repeat([]client.Result{{Err: refusal}}, len(changes)), nil
	}
	results := c.SubmitMany(ctx, changes)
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
// if it deletes what the step before it creates.
func (p *Plan) part(first int) (end int, alone bool) {
	size := 0
	for end = first; end < len(p.Steps) && end-first < api.MaxBulkChanges && size < partBytes; end++ {
		op := p.Steps[end].Op
		size += len(op.Fields)
		again := end > 0 && p.Steps[end-1].Op.Name == op.Name && p.Steps[end-1].Op.Addresses == op.Addresses
		alone = alone || again || p.reshaped[op.Name] ||
			op.Action == entry.CodeDeleteRecord && end+1 < len(p.Steps) && p.Steps[end+1].Op.Action != entry.CodeDeleteRecord
	}
	return end, alone
}
