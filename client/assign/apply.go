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
// Every step is noted in the client's memory from the start until its outcome is known, for the next Compare.
func (p *Plan) Apply(ctx context.Context, c *client.Client, keys ...*sig.PrivateKey) []client.Result {
	results, _ := p.ApplyAndKeep(ctx, c, nil, keys...) // only keeping can fail
	return results
}

// ApplyAndKeep is Apply, and hands keep the receipts: those of the steps, and those of earlier
// runs' noted steps that turn out to be saved. A saved step stays noted until keep has taken its receipt,
// so after an error or a crash the next run hands it over. Keep may be called concurrently, or be nil.
func (p *Plan) ApplyAndKeep(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error, keys ...*sig.PrivateKey) ([]client.Result, error) {
	changes, requests, err := p.prepare(c, keys)
	if p.Noted != nil {
		p.Noted()
	}
	if err != nil {
		return slices.Repeat([]client.Result{{Err: err}}, len(p.Steps)), nil
	}
	results, tried := make([]client.Result, len(p.Steps)), p.tryReplacements(ctx, c, changes)
	outcomes, ended := map[*entry.RecordOp]error{}, 0 // of so many steps
	var parts errgroup.Group                          // whose first error is kept for the last Wait
	parts.SetLimit(inFlight)
	send := func(steps []int, noted note) (err error) {
		var part []*client.Change
		known := map[*client.Change]client.Result{}
		for _, i := range steps {
			part = append(part, changes[i])
			if result, ok := tried[i]; ok {
				known[changes[i]] = result
			}
		}
		if noted.batch == nil {
			noted, err = prepareMarkers(c, part, keys)
		}
		if err != nil {
			for _, unsent := range steps {
				results[unsent] = client.Result{Err: err}
			}
			return nil
		}
		settled, err := noted.submit(ctx, c, part, known, keep)
		for n, i := range steps {
			results[i] = settled[n]
		}
		return err
	}
	for _, request := range requests {
		first, end, alone := request.first, request.end, request.alone
		if alone {
			for _ = parts.Wait(); ended < first; ended++ {
				outcomes[p.Steps[ended].Op] = results[ended].Err
			}
		}
		var sending []int
		for i := first; i < end; i++ {
			if _, ok := tried[i]; !ok || p.Steps[i].Refusal != nil {
				changes[i], results[i].Err = p.due(ctx, c, p.Steps[i], changes[i], outcomes)
			}
			if results[i].Err == nil {
				sending = append(sending, i)
			}
		}
		parts.Go(func() error {
			keepErr := send(sending, request.note)
			for range markerTries - 1 {
				sending = slices.DeleteFunc(sending, func(i int) bool {
					return !p.isOvertakenMarker(ctx, c, p.Steps[i].Op, changes[i].Stamp, results[i].Err)
				})
				for _, i := range sending {
					changes[i] = c.DraftAt(c.Head(), p.Steps[i].Op)
				}
				keepErr = cmp.Or(keepErr, send(sending, note{}))
			}
			return keepErr
		})
		if alone {
			_ = parts.Wait()
			for i := first; i < end; i++ {
				if changes[i] != nil && isTurnedDown(results[i].Err) && p.leavesUnguarded(ctx, c, p.Steps[i].Op, changes[i].Change) {
					results[i].Err = &client.RefusedError{Reason: "it keeps nothing out, since it was " + results[i].Err.Error(), Temporary: true}
				}
			}
		}
	}
	err = parts.Wait()
	if err == nil && keep != nil {
		err = p.keepEarlier(ctx, c, keep)
	}
	if err == nil {
		p.forgetOvertaken(changes, results)
	}
	return results, err
}

// due returns the change for a step whose turn has come, or why it must not be sent. settled has the errors of the steps so far.
func (p *Plan) due(ctx context.Context, c *client.Client, step Step, change *client.Change, settled map[*entry.RecordOp]error) (*client.Change, error) {
	if step.Refusal != nil {
		return nil, step.Refusal
	}
	op := step.Op
	how := p.special[op]
	for _, earlier := range how.needs {
		if err := p.checkNeeded(ctx, c, op, earlier, settled[earlier]); err != nil {
			return nil, err
		}
	}
	if how.isMarker {
		return c.DraftAt(c.Head(), op), nil
	}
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

// prepareMarkers signs and notes the markers of one request.
func prepareMarkers(c *client.Client, markers []*client.Change, keys []*sig.PrivateKey) (note, error) {
	for _, change := range markers {
		if err := sig.UseEach(keys, change.Sign); err != nil {
			return note{}, &client.RefusedError{Reason: err.Error()}
		}
	}
	return newNote(c, markers)
}

// part returns where the request that starts at step first ends. It must go alone if it has the
// last deletion or reshapes a record, since either can decide whether another row nests, or
// if it deletes what the step before it creates. Special steps go alone too, and apart from those that they need. Markers go apart from all others.
func (p *Plan) part(first int) (end int, alone bool) {
	size := 0
	_, alone = p.special[p.Steps[first].Op]
	special := alone
	included := map[*entry.RecordOp]bool{}
	for end = first; end < len(p.Steps) && end-first < api.MaxBulkChanges && size < partBytes; end++ {
		op := p.Steps[end].Op
		how, isSpecial := p.special[op]
		if isSpecial != special || how.isMarker != p.special[p.Steps[first].Op].isMarker || slices.ContainsFunc(how.needs, func(needed *entry.RecordOp) bool { return included[needed] }) {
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
