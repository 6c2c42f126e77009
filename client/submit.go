package client

import (
	"context"
	"errors"
	"fmt"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// A RefusedError means that a change was not applied, and will not be unless
// it is sent again. A refusal is a replica's word, and carries no proof.
type RefusedError struct {
	Reason string
	// Temporary means that the change may be accepted later as it is.
	Temporary bool

	cause error
}

func (e *RefusedError) Unwrap() error { return e.cause }

func (e *RefusedError) Error() string { return "refused: " + e.Reason }

// An UnknownError means that a change may have been saved, or may yet be.
// Submitting the same change again is safe.
type UnknownError struct {
	Cause error
	// Change is the one to submit again. It has InDoubt set, so another client may.
	Change *Change
	// Refused means that the last attempt was refused, and not merely for the moment. An earlier one may still arrive.
	Refused bool
}

func (e *UnknownError) Error() string {
	return fmt.Sprintf("outcome unknown, so send the same change again (%v)", e.Cause)
}

func (e *UnknownError) Unwrap() error { return e.Cause }

// OutcomeOf classifies the error from a write.
func OutcomeOf(err error) api.Outcome {
	_, undone := errors.AsType[*SetAsideError](err)
	_, undersigned := errors.AsType[*UndersignedError](err)
	if err == nil || undone || undersigned {
		return api.Saved
	}
	if _, unknown := errors.AsType[*UnknownError](err); unknown {
		return api.Unknown
	}
	return api.Refused
}

// A Result is a receipt, or else a *RefusedError or an *UnknownError.
// A *SetAsideError or an *UndersignedError comes together with the receipt.
type Result struct {
	Receipt *receipt.Receipt
	Err     error
}

// Do drafts op, signs it with keys, and submits it. After an unknown outcome,
// pass the error's Change to Submit, since calling Do again makes a second change.
func (c *Client) Do(ctx context.Context, op entry.Op, keys []*sig.PrivateKey, documents ...entry.Document) (*receipt.Receipt, error) {
	for {
		change, err := c.Draft(ctx, op, documents...)
		if err != nil {
			_, unavailable := errors.AsType[*UnavailableError](err)
			return nil, &RefusedError{err.Error(), unavailable, err}
		}
		if err := sig.UseEach(keys, change.Sign); err != nil {
			return nil, &RefusedError{Reason: err.Error(), cause: err}
		}
		r, err := c.Submit(ctx, change)
		if OutcomeOf(err) != api.Refused || !c.recoveredSince(ctx, change) {
			return r, err
		}
	}
}

// recoveredSince reports whether a recovery has voided the draft, which was
// stamped moments before the client heard of it.
func (c *Client) recoveredSince(ctx context.Context, draft *Change) bool {
	ctx, cancel := context.WithTimeout(ctx, readAttempt)
	defer cancel()
	head, err := c.refresh(ctx, true)
	return err == nil && head.context() != draft.Context
}

// Submit sends a signed change until it is saved or refused, or time runs out.
// The receipt has been checked, and has all the authority that was sent. Any
// error is a *RefusedError or an *UnknownError, and is never a refusal if an
// earlier attempt by this client may have landed. A change that a recovery has
// undone gives its receipt and a *SetAsideError. One that was logged without a
// signature that it needs gives its receipt and an *UndersignedError. To tell whether a missing
// signature was needed, the client reads the log up to that entry. If time runs out first, the
// outcome is unknown, and the next submission reads on from there.
func (c *Client) Submit(ctx context.Context, change *Change) (*receipt.Receipt, error) {
	result := c.SubmitMany(ctx, []*Change{change})[0]
	return result.Receipt, result.Err
}

// maxNewKeys is how many keys one request gives roles to. A leader must get through them within the time limit.
const maxNewKeys = 4096

// SubmitMany is Submit for many changes, which are sent in order, many to a
// request. Each is saved or refused by itself. Those that are saved end the notes
// in Pending of the changes that they overtake.
func (c *Client) SubmitMany(ctx context.Context, changes []*Change) []Result {
	return c.submitInBatches(ctx, changes, c.sender.send)
}

func (c *Client) submitInBatches(ctx context.Context, changes []*Change, send func(context.Context, []*write)) []Result {
	noted, _ := c.Pending().notes() // as for forgetOvertaken below
	results := sendInBatches(ctx, changes, send)
	_ = c.forgetOvertaken(ctx, noted, changes, results) // the outcomes stand, and Settle reports such a failure
	return results
}

func sendInBatches(ctx context.Context, changes []*Change, send func(context.Context, []*write)) []Result {
	results := make([]Result, len(changes))
	var batch []*write
	var size, keys int
	var groups api.GroupNumbers
	for i, change := range changes {
		group := groups.Next(change.Group)
		if err := change.Check(); err != nil {
			results[i].Err = &RefusedError{Reason: err.Error()}
			continue
		}
		newKeys := len(rules.NewKeys(change.Op))
		// Pages are sent before their whole batch, and may rest on the changes that precede their list.
		if len(batch) == api.MaxBulkChanges || len(batch) > 0 && len(change.Pages) > 0 || size+change.size() > maxSubmission || keys+newKeys > maxNewKeys {
			send(ctx, batch)
			batch, size, keys = nil, 0, 0
		}
		w := newWrite(change, &results[i])
		w.wire.Group = group
		batch = append(batch, w)
		size, keys = size+change.size(), keys+newKeys
	}
	send(ctx, batch)
	return results
}
