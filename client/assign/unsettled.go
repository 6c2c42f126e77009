package assign

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/state"
)

// An UnsettledError means that earlier runs from the client's memory sent changes whose outcome is unknown. One may
// still be on its way, and would undo a run that had found nothing to do. So no plan is made until they are settled.
type UnsettledError struct {
	// Changes are in the order of their stamps.
	Changes []*client.Change

	batches []*client.Batch
	// singles are those of the changes that a command sent by itself.
	singles []*client.Change
}

func (u *UnsettledError) Error() string {
	return fmt.Sprintf("the outcome of %d earlier change(s) is unknown, such as: %s", len(u.Changes), u.Changes[0].Op)
}

// findUnsettled returns the noted changes to a holder's assignments. Those of single
// commands count only if the file has a say in their numbers.
func findUnsettled(c *client.Client, holder entry.HolderID, rows []Row, prune bool) (*UnsettledError, error) {
	batches, batchErr := c.Pending().Batches()
	singles, singleErr := c.Pending().Changes()
	u := new(UnsettledError)
	for _, batch := range batches {
		if !slices.Contains(batch.Changes[0].Parties(), holder) {
			continue
		}
		u.batches = append(u.batches, batch)
		for _, change := range batch.Changes {
			u.Changes = append(u.Changes, &client.Change{Change: change, InDoubt: true})
		}
	}
	for _, change := range singles {
		op, ok := change.Op.(*entry.RecordOp)
		if ok && op.Holder == holder && op.Name.Kind == entry.KindAssignment &&
			(prune || slices.ContainsFunc(rows, func(row Row) bool { return row.Range.Overlaps(op.Addresses) })) {
			u.Changes, u.singles = append(u.Changes, change), append(u.singles, change)
		}
	}
	slices.SortStableFunc(u.Changes, func(a, b *client.Change) int { return a.Stamp.Compare(b.Stamp) })
	return u, errors.Join(batchErr, singleErr)
}

// Settle sends the changes again as they were signed, and hands keep, which may be nil, the receipts of those that are saved.
// A mistaken one is then saved too, for the next plan to correct. It returns a *[client.UnknownError] if one can still be saved later.
func (u *UnsettledError) Settle(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error) (saved int, _ error) {
	results := c.SubmitPatiently(ctx, u.Changes)
	receipts := receiptsOf(results)
	if keep != nil {
		if err := keep(receipts); err != nil {
			return len(receipts), err
		}
	}
	pieces, readErr := piecesOfRefused(ctx, c, results)
	open := map[entry.ID]bool{}
	var unknown error
	for i, r := range results {
		if client.OutcomeOf(r.Err) == api.Unknown && (readErr != nil || !wasRefused(r) || canStillApply(u.Changes[i], pieces)) {
			open[u.Changes[i].ID()], unknown = true, fmt.Errorf("%s: %w", u.Changes[i].Op, r.Err)
		}
	}
	if unknown != nil {
		unknown = fmt.Errorf("%d earlier change(s) may yet be saved, such as %w", len(open), unknown)
	}
	return len(receipts), errors.Join(unknown, readErr, u.forgetAllBut(c, open))
}

// wasRefused reports whether the latest attempt was refused, although an earlier one may still arrive.
func wasRefused(r client.Result) bool {
	unknown, ok := errors.AsType[*client.UnknownError](r.Err)
	return ok && unknown.Refused
}

func piecesOfRefused(ctx context.Context, c *client.Client, results []client.Result) (map[entry.Name][]state.Record, error) {
	var ranges []number.Range
	for _, r := range results {
		if unknown, ok := errors.AsType[*client.UnknownError](r.Err); ok && unknown.Refused {
			numbers, _ := entry.Addresses(unknown.Change.Op)
			ranges = append(ranges, numbers)
		}
	}
	if len(ranges) == 0 {
		return nil, nil
	}
	found, err := c.Assignments(ctx, number.Union(ranges...)...)
	pieces := map[entry.Name][]state.Record{}
	for _, piece := range found {
		pieces[piece.Name] = append(pieces[piece.Name], piece)
	}
	return pieces, err
}

// canStillApply reports whether a change that the leader has just refused could pass later, as once a hold has ended. It cannot if its
// record has been written since it was drafted. Nor can an edit or a deletion whose record is gone, since a new one would outrank it.
func canStillApply(refused *client.Change, pieces map[entry.Name][]state.Record) bool {
	op, ok := refused.Op.(*entry.RecordOp)
	if !ok {
		return true
	}
	exists := false
	for _, piece := range pieces[op.Name] {
		if !piece.Range.Overlaps(op.Addresses) {
			continue
		}
		if exists = true; piece.Index >= refused.Stamp.Seen {
			return false
		}
	}
	return exists || op.Action == entry.CodeCreateRecord
}

func (u *UnsettledError) forgetAllBut(c *client.Client, open map[entry.ID]bool) error {
	var failures []error
	if settled := slices.DeleteFunc(slices.Clone(u.singles), func(change *client.Change) bool { return open[change.ID()] }); len(settled) > 0 {
		failures = append(failures, c.Pending().SettleMany(settled, false))
	}
	for _, batch := range u.batches {
		failures = append(failures, batch.Replace(slices.DeleteFunc(batch.Changes, func(change *entry.Change) bool { return !open[change.ID()] })))
	}
	return errors.Join(failures...)
}
