package assign

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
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
	results := make([]client.Result, len(p.Steps))
	var parts errgroup.Group // whose errors are in the results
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
			copy(out, submitNoted(ctx, c, changes))
			return nil
		})
		if alone {
			_ = parts.Wait()
		}
	}
	_ = parts.Wait()
	p.forgetOvertaken(results)
	return results
}

// submitNoted notes changes before it sends them, since the process may die, and
// leaves those in the note whose outcome is unknown.
func submitNoted(ctx context.Context, c *client.Client, changes []*client.Change) []client.Result {
	noted := make([]*entry.Change, len(changes))
	for i, change := range changes {
		noted[i] = change.Change
	}
	batch, err := c.Pending().KeepBatch(noted)
	if err != nil {
		refusal := &client.RefusedError{Reason: "it was not sent, since it could not be noted first: " + err.Error(), Temporary: true}
		return slices.Repeat([]client.Result{{Err: refusal}}, len(changes))
	}
	results := c.SubmitMany(ctx, changes)
	var unknown []*entry.Change
	for i, r := range results {
		if client.OutcomeOf(r.Err) == api.Unknown {
			unknown = append(unknown, noted[i])
		}
	}
	_ = batch.Replace(unknown) // a note that stays only makes the next run write more
	return results
}

// part returns where the request that starts at step first ends. It must go
// alone if it has the last deletion, or joins the pieces of a split record,
// since either can decide whether another row nests.
func (p *Plan) part(first int) (end int, alone bool) {
	size := 0
	for end = first; end < len(p.Steps) && end-first < api.MaxBulkChanges && size < partBytes; end++ {
		op := p.Steps[end].Op
		size += len(op.Fields)
		alone = alone || op.Action == entry.CodeCreateRecord && op.Addresses != op.Name.Range ||
			op.Action == entry.CodeDeleteRecord && end+1 < len(p.Steps) && p.Steps[end+1].Op.Action != entry.CodeDeleteRecord
	}
	return end, alone
}
