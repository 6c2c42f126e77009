package assign

import (
	"context"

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
			copy(out, c.SubmitMany(ctx, changes))
			return nil
		})
		if alone {
			_ = parts.Wait()
		}
	}
	_ = parts.Wait()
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
