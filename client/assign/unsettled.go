package assign

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// An UnsettledError means that earlier runs from the client's memory sent changes whose outcome is unknown. One may
// still be on its way, and would undo a run that had found nothing to do. So no plan is made until they are settled.
type UnsettledError struct {
	// Changes are in the order of their stamps.
	Changes []*client.Change
	// Lasting are those of them that would remove or publish something which this file, with these options, could not put right.
	// So are all those of a bundle, whose order and checks only its file has.
	Lasting []*client.Change

	// inBundle is one of those, or nil.
	inBundle *client.Change
	batches  []*client.Batch
	// singles are those of the changes that a command sent by itself.
	singles []*client.Change
}

func (u *UnsettledError) Error() string {
	if u.inBundle != nil {
		return fmt.Sprintf("a change in a bundle may still arrive, so submit that bundle again first: %s", u.inBundle.Op)
	}
	if len(u.Lasting) > 0 {
		return fmt.Sprintf("%d earlier change(s) of unknown outcome would alter what this file cannot put right, such as: %s", len(u.Lasting), u.Lasting[0].Op)
	}
	return fmt.Sprintf("the outcome of %d earlier change(s) is unknown, such as: %s", len(u.Changes), u.Changes[0].Op)
}

// notes are what a client's memory has of changes whose outcome is unknown. They are read
// before the registry, so that a change which is settled in between shows in one or the other.
type notes struct {
	batches, bundles []*client.Batch
	singles          []*client.Change
}

func readNotes(c *client.Client) (notes, error) {
	batches, batchErr := c.Pending().Batches()
	bundles, bundleErr := c.Pending().BatchesOf(client.OfBundle)
	singles, singleErr := c.Pending().Changes()
	return notes{batches, bundles, singles}, errors.Join(batchErr, bundleErr, singleErr)
}

// unsettled returns the noted changes to a holder's assignments, but for those that alter only what the file leaves alone.
// A sync's step counts even then, if it is a deletion or its record is listed: this run would say that it keeps what that step takes.
func (n notes) unsettled(holder entry.HolderID, found matching, rows []Row, options Options) *UnsettledError {
	u := new(UnsettledError)
	if len(n.batches)+len(n.bundles)+len(n.singles) == 0 {
		return u
	}
	file := newSay(found, rows, options)
	add := func(change *client.Change, kind client.BatchKind) bool {
		op, ok := change.Op.(*entry.RecordOp)
		if !ok || op.Holder != holder || op.Name.Kind != entry.KindAssignment {
			return false
		}
		stated, leftAlone := file.over(op)
		leftAlone = leftAlone || file.forbidsPublishing(op)
		takesKept := kind == client.OfSync && (op.Action == entry.CodeDeleteRecord || file.lists(op))
		if leftAlone && !stated && !takesKept {
			return false
		}
		if kind == client.OfBundle {
			u.inBundle = change
		}
		if u.Changes = append(u.Changes, change); leftAlone || kind == client.OfBundle {
			u.Lasting = append(u.Lasting, change)
		}
		return true
	}
	addAll := func(batches []*client.Batch, kind client.BatchKind) {
		for _, batch := range batches {
			before := len(u.Changes)
			for _, change := range batch.Changes {
				add(&client.Change{Change: change, InDoubt: true}, kind)
			}
			if len(u.Changes) > before {
				u.batches = append(u.batches, batch)
			}
		}
	}
	addAll(n.batches, client.OfSync)
	addAll(n.bundles, client.OfBundle)
	for _, change := range n.singles {
		if add(change, "") {
			u.singles = append(u.singles, change)
		}
	}
	slices.SortStableFunc(u.Changes, func(a, b *client.Change) int { return a.Stamp.Compare(b.Stamp) })
	return u
}

// A say is what a file states of each record.
type say struct {
	// pieces are those that stay, and those that rows would create, which have no fields.
	pieces map[entry.Name][]statedPiece
	// columns are the fields that the file has, and the run does not omit.
	columns map[string]bool
	options Options
}

type statedPiece struct {
	state.Record
	isListed, isNew bool
	want            map[string]string
}

func newSay(found matching, rows []Row, options Options) say {
	s := say{map[entry.Name][]statedPiece{}, map[string]bool{}, options}
	for _, row := range rows {
		for name := range row.Fields {
			s.columns[name] = !slices.Contains(options.Omit, name)
		}
		want := options.selectFields(row)
		for _, piece := range found.pieces[row.Range] {
			s.pieces[piece.Name] = append(s.pieces[piece.Name], statedPiece{piece, true, false, want})
		}
		if len(found.pieces[row.Range]) == 0 {
			s.pieces[row.name()] = append(s.pieces[row.name()], statedPiece{state.Record{Range: row.Range}, true, true, want})
		}
	}
	for _, piece := range found.unlisted {
		s.pieces[piece.Name] = append(s.pieces[piece.Name], statedPiece{Record: piece})
	}
	return s
}

func (s say) lists(op *entry.RecordOp) bool {
	return slices.ContainsFunc(s.pieces[op.Name], func(piece statedPiece) bool { return piece.isListed && piece.Range.Overlaps(op.Addresses) })
}

// canWrite reports whether a run could give a piece one of its row's values anew. A row may repeat
// what the registry has although it is not usable, or needs consent or the registrar's signature.
func (s say) canWrite(piece statedPiece, name string) bool {
	field := map[string]string{name: piece.want[name]}
	status := func() []byte { return []byte(cmp.Or(piece.want["status"], piece.Fields["status"])) }
	_, err := checkEdits([]Row{{Fields: field}}, s.options)
	return err == nil && !fields.MayClaim(piece.Range.Family, entry.NewFields(field), status)
}

// forbidsPublishing reports whether op would put a value in the log, for good, that this run would refuse or has no column for.
func (s say) forbidsPublishing(op *entry.RecordOp) bool {
	fresh := op.Fields.Map()
	maps.DeleteFunc(fresh, func(name, value string) bool {
		return value == "" || slices.ContainsFunc(s.pieces[op.Name], func(piece statedPiece) bool { return piece.Fields[name] == value })
	})
	for name := range fresh {
		if !s.columns[name] {
			return true
		}
	}
	_, err := checkEdits([]Row{{Fields: fresh}}, s.options)
	return err != nil
}

// over reports whether op would alter anything that the file states, and anything that it leaves alone or could not write again.
func (s say) over(op *entry.RecordOp) (stated, leftAlone bool) {
	pieces := s.pieces[op.Name]
	if len(pieces) == 0 && op.Action == entry.CodeCreateRecord {
		return s.options.Prune, !s.options.Prune
	}
	for _, piece := range pieces {
		if !piece.Range.Overlaps(op.Addresses) {
			continue
		}
		written := op.Fields.Map()
		if op.Replaces() {
			for name := range piece.Fields {
				written[name] += "" // any that it does not give is removed
			}
		}
		if piece.isNew || op.Action == entry.CodeDeleteRecord {
			stated, leftAlone = stated || piece.isListed, leftAlone || !piece.isListed
		}
		for name := range differences(piece.Fields, written) {
			wanted, isStated := piece.want[name]
			stated = stated || isStated
			leftAlone = leftAlone || !isStated || written[name] != wanted && !s.canWrite(piece, name)
		}
	}
	return stated, leftAlone
}

// Settle sends the changes again as they were signed, and hands keep, which may be nil, the receipts of those that are saved.
// A mistaken one is then saved too, for the next plan to correct. It returns a *[client.UnknownError] if one can still be saved later.
// If any is Lasting it sends nothing, and returns u, since only a person knows whether that one is still wanted.
func (u *UnsettledError) Settle(ctx context.Context, c *client.Client, keep func([]*receipt.Receipt) error) (saved int, _ error) {
	if len(u.Lasting) > 0 {
		return 0, u
	}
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
		if client.OutcomeOf(r.Err) == api.Unknown && (readErr != nil || !wasRefused(r) || canStillApply(ctx, c, u.Changes[i], pieces)) {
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

// canStillApply reports whether a change that the leader has just refused could pass later, as once a hold has ended. It cannot if a write to its
// record since its drafting bars it. Nor can an edit or a deletion whose record is gone, since a new one would outrank it.
func canStillApply(ctx context.Context, c *client.Client, refused *client.Change, pieces map[entry.Name][]state.Record) bool {
	op, exists := refused.Op.(*entry.RecordOp), false
	for _, piece := range pieces[op.Name] {
		if !piece.Range.Overlaps(op.Addresses) {
			continue
		}
		if exists = true; piece.Index >= refused.Stamp.Seen && bars(ctx, c, piece.Index, refused) {
			return false
		}
	}
	return exists || op.Action == entry.CodeCreateRecord
}

// bars reports whether the write at index is proven to keep a change out. One key's changes may follow each other unseen, in the order of their stamps.
func bars(ctx context.Context, c *client.Client, index uint64, change *client.Change) bool {
	logged, err := c.Entry(ctx, index)
	if err != nil {
		return false
	}
	write, err := entry.ParseChange(logged.Entry)
	if err != nil {
		return false
	}
	own := signers.Of(change.Change)
	return !write.Stamp.Less(change.Stamp) || !slices.ContainsFunc(signers.Of(write), func(key sig.PublicKey) bool { return slices.Contains(own, key) })
}

func (u *UnsettledError) forgetAllBut(c *client.Client, open map[entry.ID]bool) error {
	settled := map[entry.ID]bool{}
	for _, change := range u.Changes {
		settled[change.ID()] = !open[change.ID()]
	}
	var failures []error
	if singles := slices.DeleteFunc(slices.Clone(u.singles), func(change *client.Change) bool { return !settled[change.ID()] }); len(singles) > 0 {
		failures = append(failures, c.Pending().SettleMany(singles, false))
	}
	for _, batch := range u.batches {
		failures = append(failures, batch.Replace(slices.DeleteFunc(batch.Changes, func(change *entry.Change) bool { return settled[change.ID()] })))
	}
	return errors.Join(failures...)
}
