package assign

import (
	"context"
	"errors"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
)

// A request is the steps from first up to end, which are sent together.
type request struct {
	first, end int
	alone      bool
	note       note
}

// prepare stamps, signs and notes every step before any is sent. A later run then outranks
// them all, and can keep out those whose turn has yet to come. Markers change nothing, and are drafted in their turn.
func (p *Plan) prepare(c *client.Client, keys []*sig.PrivateKey) (changes []*client.Change, requests []request, err error) {
	changes = make([]*client.Change, len(p.Steps))
	for i, step := range p.Steps {
		if step.Refusal != nil || p.special[step.Op].isMarker {
			continue
		}
		changes[i] = p.draft(c, step.Op)
		if err := sig.UseEach(keys, changes[i].Sign); err != nil {
			return nil, nil, &client.RefusedError{Reason: err.Error()}
		}
	}
	for first := 0; first < len(p.Steps); {
		r := request{first: first}
		r.end, r.alone = p.part(first)
		if r.note, err = newNote(c, changes[first:r.end]); err != nil {
			for _, unsent := range requests {
				unsent.note.close(nil)
			}
			return nil, nil, err
		}
		requests, first = append(requests, r), r.end
	}
	return changes, requests, nil
}

func (p *Plan) draft(c *client.Client, op *entry.RecordOp) *client.Change {
	change := c.DraftAt(p.head, op)
	if stamp := p.special[op].stamp; stamp != (entry.Stamp{}) {
		change.Stamp = stamp
	}
	return change
}

// A note keeps changes in the client's memory from before they are sent, since the process may die. The zero note has none.
type note struct {
	batch *client.Batch
	done  func()
}

// newNote passes over the changes that are nil.
func newNote(c *client.Client, changes []*client.Change) (n note, err error) {
	var noted []*entry.Change
	for _, change := range changes {
		if change != nil {
			noted = append(noted, change.Change)
		}
	}
	if len(noted) == 0 {
		return n, nil
	}
	if n.batch, err = c.Pending().KeepBatch(noted); err == nil {
		if n.done, err = n.batch.Await(); err != nil {
			err = errors.Join(err, n.batch.Replace(nil))
		}
	}
	if err != nil {
		return note{}, notSent("it could not be noted first: " + err.Error())
	}
	return n, nil
}

// close leaves only these changes in the note.
func (n note) close(left []*entry.Change) {
	if n.batch != nil {
		_ = n.batch.Replace(left) // a note that stays only makes the next run write more
		n.done()
	}
}

// submit sends changes of the note, but for those whose results are known. It leaves in
// the note only those whose outcome is unknown, or whose receipts keep fails to take.
func (n note) submit(ctx context.Context, c *client.Client, changes []*client.Change, known map[*client.Change]client.Result, keep func([]*receipt.Receipt) error) (results []client.Result, err error) {
	unsent := slices.DeleteFunc(slices.Clone(changes), func(change *client.Change) bool { _, ok := known[change]; return ok })
	if len(unsent) > 0 {
		for i, result := range c.SubmitPatiently(ctx, unsent) {
			known[unsent[i]] = result
		}
	}
	for _, change := range changes {
		results = append(results, known[change])
	}
	if len(changes) > 0 && keep != nil {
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
			left = append(left, changes[i].Change)
		}
	}
	n.close(left)
	return results, err
}
