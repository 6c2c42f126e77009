package assign

import (
	"context"
	"fmt"
	"slices"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
)

// spareReplaced refuses the deletions that make way for a row which is known to fail, since its customer would be left with no record.
func (p *Plan) spareReplaced(ctx context.Context, c *client.Client) {
	var deletions, creations []*Step
	for i := range p.Steps {
		switch step := &p.Steps[i]; {
		case i < p.pruning:
			deletions = append(deletions, step)
		case step.Op.Action == entry.CodeCreateRecord && step.Line > 0:
			creations = append(creations, step)
		}
	}
	if len(deletions) == 0 || len(creations) == 0 {
		return
	}
	// A hold on the holder or on a key refuses all steps alike.
	holds := c.Status(ctx).Holds
	var refused []*Step
	for _, step := range slices.Concat(deletions, creations) {
		for _, hold := range holds {
			if hold.Range != nil && hold.Range.Overlaps(step.Op.Addresses) {
				step.Refusal = &client.RefusedError{Reason: fmt.Sprint("it was not sent, since ", hold)}
			}
		}
		if step.Refusal != nil {
			refused = append(refused, step)
		}
	}
	for ; len(refused) > 0; refused = refused[1:] {
		failed, others := refused[0].Op, deletions
		if failed.Action == entry.CodeDeleteRecord {
			others = creations
		}
		for _, step := range others {
			a, b := failed.Addresses, step.Op.Addresses
			// A row can still be made if the record that stays nests with it.
			nests := failed.Action == entry.CodeDeleteRecord && a == failed.Name.Range && (a.Contains(b) || b.Contains(a))
			if step.Refusal == nil && a.Overlaps(b) && !nests {
				step.Refusal = &client.RefusedError{Reason: fmt.Sprintf("it was not sent, since it belongs with a change to %s that cannot be made", failed.Name)}
				refused = append(refused, step)
			}
		}
	}
}
