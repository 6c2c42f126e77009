package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/sending"
	"meridian.example/cadastre/internal/web/bridge"
)

type SubmitRequest struct {
	DraftRequest
	Answers answers `json:"answers,omitempty"`
}

type Outcome struct {
	Outcome  string              `json:"outcome"`
	Says     string              `json:"says"`
	Details  []string            `json:"details"`
	Receipts []bridge.Attachment `json:"receipts"`
	Question *Question           `json:"question,omitempty"`
}

func (d *Desk) submit(ctx context.Context, of *draft, r SubmitRequest) (Outcome, error) {
	if of.dispute != nil {
		return Outcome{}, errors.New("a dispute is not submitted: send its file to the registry's operator")
	}
	// Tabs take turns from the last check to the outcome, or each could find that the other has written nothing.
	endTurn, err := d.client.Pending().TakeTurn(ctx, func() {})
	if err != nil {
		return Outcome{}, bridge.Mark(bridge.Failed, fmt.Errorf("nothing was sent, since another tab is sending a change: %w", err))
	}
	defer endTurn()
	if err := sending.MarkSent(d.client, of.changes); err != nil {
		return Outcome{}, err
	}
	// An answer holds for this call only, and must not travel on in a link.
	changes := bare(of.changes)
	sending.Allow(changes, r.Answers.give(precheck.KeepAssignments), false)
	before := d.size(ctx)
	results, err := d.send(ctx, of, changes, r.Answers.give(precheck.DropAssignments))
	worst := err
	for _, result := range results {
		if result.Err != nil {
			worst = sending.Worse(worst, result.Err)
		}
	}
	// What was signed to keep all that exists cannot replace it, whatever its submitter allows.
	if stop, ok := errors.AsType[*precheck.Stop](worst); ok && slices.Contains(stop.LiftedBy, precheck.Replace) {
		if stop.LiftedBy = nil; err != nil {
			err = fmt.Errorf("%w. It was drafted before that was so: have it drafted again", err)
		}
	}
	if q := r.Answers.question(worst); q != nil && len(results) <= 1 {
		return Outcome{Outcome: "question", Says: q.Text, Details: []string{}, Receipts: []bridge.Attachment{}, Question: q}, nil
	}
	if err != nil && client.OutcomeOf(err) != api.Unknown {
		if !isFailure(err) {
			err = bridge.Mark(bridge.Refused, err)
		}
		return Outcome{}, err
	}
	o := d.outcomeOf(changes, results, worst)
	for i, result := range results {
		if result.Err == nil && (result.Receipt.Index < before || of.changes[i].InDoubt) {
			d.noteLaterWrite(ctx, &o, changes[i], result.Receipt.Index, results)
		}
	}
	if err := d.settle(of, changes, results); err != nil {
		o.Details = append(o.Details, sentence("this browser still lists it as unsettled: "+err.Error()))
	}
	return o, nil
}

// size is that of the log now, or as it was last seen.
func (d *Desk) size(ctx context.Context) uint64 {
	_, _ = d.client.Refresh(ctx) // The submission tells of a failure.
	if head := d.client.Head(); head != nil {
		return head.Tree.Size
	}
	return 0
}

// isFailure tells that the registry could not be asked, from an answer that is against the request.
func isFailure(err error) bool { return bridge.KindOf(err) != bridge.Failed }

// send returns a result for each change up to the last that was tried.
func (d *Desk) send(ctx context.Context, of *draft, changes client.Bundle, drop bool) ([]client.Result, error) {
	c := d.client
	if err := precheck.UnlessDecided(ctx, c, changes[0], d.checkUnmoved(ctx, of)); err != nil {
		return nil, err
	}
	if err := precheck.UnlessDecided(ctx, c, changes[0], d.checkNoneAwaited(ctx, of)); err != nil {
		return nil, err
	}
	switch {
	case of.isClaim:
		_, objection := d.checkClaim(ctx, changes)
		if objection = precheck.UnlessDecided(ctx, c, changes[0], objection); objection != nil && changes[0].InDoubt {
			return nil, sending.HeldBack(changes[0], objection)
		} else if objection != nil {
			return nil, objection
		}
		if err := sending.NoteTurns(c, changes); err != nil {
			return nil, err
		}
		if err := d.keep(changes); err != nil {
			return nil, err
		}
		return sending.InTurn(ctx, c, changes), nil
	case len(changes) > 1:
		results, err := sending.Sift(ctx, io.Discard, c, changes, drop)
		if err == nil {
			err = d.keep(changes)
		}
		if err == nil {
			_, err = sending.Sifted(ctx, c, changes, results)
		}
		if err != nil {
			return nil, err
		}
		return results, nil
	}
	result, err := sending.One(ctx, io.Discard, c, of.request, changes[0], precheck.StillWanted(ctx, io.Discard, c, changes, drop)[0])
	if err != nil {
		return nil, err
	}
	return []client.Result{result}, nil
}

// keep notes each of several changes whole. A command can leave that to their file, and a page that is reloaded has none.
func (d *Desk) keep(changes client.Bundle) (err error) {
	for _, change := range changes {
		err = cmp.Or(err, d.client.Pending().Keep(change.ID(), change))
	}
	return err
}

// settle ends the notes of the changes whose outcome is known.
func (d *Desk) settle(of *draft, changes client.Bundle, results []client.Result) error {
	var saved, others client.Bundle
	for i, change := range changes {
		// The rest of a claim is sent only once its first change is saved, and so shares that one's doubt.
		if len(results) > 0 {
			change.InDoubt = client.OutcomeOf(results[min(i, len(results)-1)].Err) == api.Unknown
		}
		switch of.changes[i].InDoubt = change.InDoubt; {
		case change.InDoubt:
		case i < len(results) && results[i].Err == nil:
			saved = append(saved, change)
		default:
			others = append(others, change)
		}
	}
	pending := d.client.Pending()
	err := errors.Join(pending.SettleMany(saved, true), pending.SettleMany(others, false))
	if of.isClaim {
		err = errors.Join(err, sending.SettleTurns(d.client, changes, nil))
	}
	return err
}

func (d *Desk) outcomeOf(changes client.Bundle, results []client.Result, worst error) Outcome {
	o := Outcome{Details: []string{}, Receipts: []bridge.Attachment{}}
	saved := 0
	for i, result := range results {
		if result.Err == nil {
			saved++
		}
		says := bridge.Reword(d.inWords(result))
		if len(changes) > 1 {
			o.Details = append(o.Details, fmt.Sprintf("Change %d: %s", i+1, says))
		}
		if o.Says = says; result.Receipt != nil {
			o.Receipts = append(o.Receipts, bridge.Attachment{Name: fmt.Sprintf("entry-%d.tlog-proof", result.Receipt.Index), Data: result.Receipt.Marshal()})
		}
	}
	if len(results) == 0 {
		o.Says = bridge.Reword(d.inWords(client.Result{Err: worst}))
	} else if len(changes) > 1 {
		o.Says = fmt.Sprintf("%d of the %d changes are saved.", saved, len(changes))
	}
	switch outcome := client.OutcomeOf(worst); {
	case worst == nil:
		o.Outcome = "saved"
	case outcome == api.Unknown:
		o.Outcome = "unknown"
		o.Details = append(o.Details, "This browser remembers it. Submitting it again is safe, and settles it.")
	case outcome == api.Saved || saved > 0:
		o.Outcome = "impaired"
	default:
		o.Outcome = "refused"
	}
	return o
}

func (d *Desk) inWords(result client.Result) string {
	if unknown, ok := errors.AsType[*client.UnknownError](result.Err); ok {
		return "It may or may not be saved. " + reworded{unknown.Cause}.Error()
	}
	if refusal, ok := errors.AsType[*client.RefusedError](result.Err); ok && refusal.Temporary {
		return sentence(refusal.Reason) + " It may be accepted later as it is."
	} else if ok {
		return sentence(refusal.Reason)
	}
	if result.Err != nil {
		return sentence(result.Err.Error())
	}
	says := fmt.Sprintf("Saved as entry %d", result.Receipt.Index)
	if proven, err := result.Receipt.Verify(d.client.Chain()); err == nil { // as the client has checked
		says += fmt.Sprintf(", in a checkpoint that %d witnesses and %d mirrors cosigned", proven.Witnesses, proven.Mirrors)
	}
	return says + "."
}

// noteLaterWrite keeps a person from taking a change that was saved long ago for the present state.
// Anyone who has its link can submit it again, and gets the old receipt.
func (d *Desk) noteLaterWrite(ctx context.Context, o *Outcome, change *client.Change, index uint64, together []client.Result) {
	later, err := d.client.LaterWrite(ctx, change, index, func(item history.Item) bool {
		return !slices.ContainsFunc(together, func(r client.Result) bool { return r.Receipt != nil && r.Receipt.Index == item.Index })
	})
	if err != nil {
		o.Details = append(o.Details, "No replica showed whether a later entry has written over it, so look at the history.")
	} else if later != nil {
		if o.Outcome == "saved" {
			o.Outcome = "impaired"
		}
		o.Details = append(o.Details, fmt.Sprintf("It was saved earlier, as entry %d, and entry %d has written to the same thing since. If you still want it, draft it again.", index, later.Index))
	}
}
