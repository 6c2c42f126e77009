// Package sending takes signed changes to their outcome, for the command line and the page. Each way has the same
// steps: check, note in the client's memory, send. The caller then reports the outcome, and only then ends the note.
// Killed at any step and asked again, it finds the note or has sent nothing, so it makes the change once.
package sending

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/precheck"
)

// MarkSent marks the changes that the client's memory has as sent before, so that none is reported as refused.
func MarkSent(c *client.Client, b client.Bundle) error {
	sent, err := c.Pending().Sent()
	for _, change := range b {
		change.InDoubt = change.InDoubt || sent[change.ID()]
	}
	return err
}

// Allow is the submitter's word that transfers may take assignments along, and that other changes may replace what exists.
func Allow(b client.Bundle, keep, replace bool) {
	for _, change := range b {
		if change.Op.Code() == entry.CodeTransfer {
			change.Keeps = change.Keeps && !keep
		} else if replace {
			change.LetReplace()
		}
	}
}

// HeldBack is the outcome of a change that was sent before, and now meets an objection.
func HeldBack(change *client.Change, objection error) error {
	return &client.UnknownError{Cause: fmt.Errorf("it was sent before, and is held back this time: %w", objection), Change: change}
}

// One sends a change, noted under request. Objection is what the caller's checks have against it, or nil.
// An error means that the change has never been sent.
func One(ctx context.Context, warnings io.Writer, c *client.Client, request entry.Hash, change *client.Change, objection error) (client.Result, error) {
	if objection = precheck.UnlessDecided(ctx, c, change, objection); objection != nil {
		if !change.InDoubt {
			return client.Result{}, objection
		}
		return client.Result{Err: HeldBack(change, objection)}, nil
	}
	precheck.PutApprovalsLast(ctx, c, client.Bundle{change})
	if err := c.Pending().Keep(request, change); err != nil {
		return client.Result{}, err
	}
	r, err := c.Submit(ctx, change)
	if client.OutcomeOf(err) == api.Unknown {
		// Another sender beside this one may have ended the note, and a rerun needs it.
		if unkept := c.Pending().Keep(request, change); unkept != nil {
			fmt.Fprintln(warnings, "Warning: the change could not be noted again, so settle it from its file:", unkept)
		}
	}
	return client.Result{Receipt: r, Err: err}, nil
}

// EachAtOnce calls do for every change, several at a time, until one fails.
func EachAtOnce(ctx context.Context, b client.Bundle, do func(int, *client.Change) error) error {
	const lookupsAtOnce = 16
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(lookupsAtOnce)
	for i, change := range b {
		if failed.Err() == nil {
			group.Go(func() error { return do(i, change) })
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// Sift fails unless every change of a bundle is still wanted. Once the bundle may have been sent,
// it only gives those that are not a failed result, so that the rest are settled.
func Sift(ctx context.Context, notes io.Writer, c *client.Client, b client.Bundle, drop bool) ([]client.Result, error) {
	sentBefore := slices.ContainsFunc(b, func(change *client.Change) bool { return change.InDoubt })
	results := make([]client.Result, len(b))
	objections := precheck.StillWanted(ctx, notes, c, b, drop)
	return results, EachAtOnce(ctx, b, func(i int, change *client.Change) error {
		objection := precheck.UnlessDecided(ctx, c, change, objections[i])
		_, offline := errors.AsType[*client.UnavailableError](objection)
		switch {
		case objection == nil:
		case !sentBefore:
			return fmt.Errorf("nothing was sent, because of change %d, %s: %w", i+1, change.Op, objection)
		case offline:
			return &client.UnknownError{Cause: objection, Change: change}
		case change.InDoubt:
			results[i].Err = &client.UnknownError{Cause: objection, Change: change}
		default:
			results[i].Err = &client.RefusedError{Reason: objection.Error()}
		}
		return nil
	})
}

// Sifted sends the changes that Sift let through, and fills in their results. It returns them by their outcome.
func Sifted(ctx context.Context, c *client.Client, b client.Bundle, results []client.Result) (map[api.Outcome]client.Bundle, error) {
	var sent client.Bundle
	var ids []entry.ID
	var noted []*entry.Change
	var places []int
	for i, change := range b {
		if results[i].Err == nil {
			sent, ids, places = append(sent, change), append(ids, change.ID()), append(places, i)
			noted = append(noted, change.Change)
		}
	}
	precheck.PutApprovalsLast(ctx, c, sent)
	if err := c.Pending().KeepIDs(ids); err != nil {
		return nil, err
	}
	if err := noteBundle(c.Pending(), noted); err != nil {
		return nil, err
	}
	byOutcome := map[api.Outcome]client.Bundle{}
	for n, result := range c.SubmitPatiently(ctx, sent) {
		outcome := client.OutcomeOf(result.Err)
		results[places[n]], byOutcome[outcome] = result, append(byOutcome[outcome], sent[n])
	}
	return byOutcome, nil
}

// Worse returns the failure that speaks for many changes. An unknown outcome must be settled, and
// a change that is saved and not in full force may be an intruder's work, so a refusal hides neither.
func Worse(worst, next error) error {
	rank := map[api.Outcome]int{api.Refused: 0, api.Saved: 1, api.Unknown: 2}
	if worst == nil || rank[client.OutcomeOf(next)] >= rank[client.OutcomeOf(worst)] && client.OutcomeOf(worst) != api.Unknown {
		return next
	}
	return worst
}

// noteBundle notes changes for the checks of other commands, but for those that an earlier submission has noted.
func noteBundle(p client.Pending, changes []*entry.Change) error {
	earlier, err := p.BatchesOf(client.OfBundle)
	if err != nil {
		return err
	}
	isNoted := map[entry.ID]bool{}
	for _, batch := range earlier {
		for _, change := range batch.Changes {
			isNoted[change.ID()] = true
		}
	}
	if changes = slices.DeleteFunc(changes, func(change *entry.Change) bool { return isNoted[change.ID()] }); len(changes) > 0 {
		_, err = p.KeepBatchOf(client.OfBundle, changes)
	}
	return err
}
