package drafter

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// RecordOptions are what a person chooses for a change to a record.
type RecordOptions struct {
	// Holder, if given, is whom to act for. At is the part of the record to act on.
	Holder, At string
	// Holding means the holding's own record, and not an assignment.
	Holding bool
	// Replace lets a creation take fields from a record that exists.
	Replace bool
	// Whole also wipes the fields that a holding's record gains later, as an order must.
	Whole bool
}

// Record creates, edits or deletes the record that is named for numbers.
func (d *Drafter) Record(action entry.Code, numbers number.Range, written entry.Fields, o RecordOptions) entry.Op {
	op := &entry.RecordOp{Action: action, Name: entry.Name{Kind: entry.KindAssignment, Range: numbers}, Addresses: numbers, Fields: written}
	if o.Holding {
		op.Name.Kind = entry.KindHolding
	}
	if o.At != "" {
		op.Addresses = d.Numbers(o.At)
	}
	op.Holder = d.HolderOf(op.Addresses, o.Holder)
	d.Keeps, d.Replaces = action == entry.CodeCreateRecord && !o.Replace, o.Replace
	switch {
	case !d.Ready():
	case d.Keeps:
		op.Fields = d.Client.Head().Keeping(op.Fields.Map())
	case action == entry.CodeEditRecord:
		d.Fail(d.outlastDeletion(op))
	case o.Whole || d.HasTrustee():
	case o.Holding:
		d.Replaces = true
		d.Fail(d.wipeOnlySeen(op))
	}
	return op
}

// outlastDeletion turns the edit of an assignment into a merge if it may become an order. An edit
// needs its record, so the holder's keys could stop the order by deleting that.
func (d *Drafter) outlastDeletion(op *entry.RecordOp) error {
	forTrustees := len(d.Signers) == 0 || d.HasTrustee()
	if op.Name.Kind != entry.KindAssignment || !forTrustees {
		return nil
	}
	holder, err := d.Client.Holder(d.Ctx, op.Holder.String())
	if err != nil || !holder.LastResort {
		return err
	}
	_, live, err := d.piecesOf(op)
	if err == nil && slices.Contains(live, op.Addresses) { // a mistyped range must create nothing
		values := op.Fields.Map()
		values[rules.FieldOnlyAnEdit] = ""
		op.Action, op.Fields, d.Replaces = entry.CodeCreateRecord, entry.NewFields(values).WithMergeFlag(), true
	}
	return err
}

// piecesOf returns the pieces of op's record among op's numbers, and the fewest ranges that they cover.
func (d *Drafter) piecesOf(op *entry.RecordOp) (pieces []state.Record, live []number.Range, err error) {
	pieces, err = d.Client.Records(d.Ctx, op.Addresses)
	pieces = slices.DeleteFunc(pieces, func(piece state.Record) bool { return piece.Name != op.Name })
	for _, piece := range pieces {
		live = append(live, piece.Range)
	}
	return pieces, number.Union(live...), err
}

// wipeOnlySeen turns the replacement or deletion of a holding's record into a write that removes by name each field which it has.
// That does the same today. But if a recovery brings back fields that a forgery had hidden from the signer, they stay.
func (d *Drafter) wipeOnlySeen(op *entry.RecordOp) error {
	pieces, live, err := d.piecesOf(op)
	if err != nil {
		return err
	}
	values := map[string]string{}
	for _, piece := range pieces {
		maps.Copy(values, routes.Emptying(piece.Fields))
	}
	delete(values, routes.FieldAliases) // the sets outlast the record, and so must the names by which others know them
	if d.Travels {
		values[rules.FieldNotAnOrder] = ""
	}
	if op.Action == entry.CodeCreateRecord {
		maps.Insert(values, op.Fields.All())
		op.Fields = d.Client.Head().Keeping(values)
		return nil
	}
	// The leader takes an edit only where the record is live, and only of at least one field.
	if len(live) > 1 {
		return precheck.Stopf("%s is in %d separate parts: delete each", op.Name, len(live)).Then(" with --at, such as --at " + live[0].String())
	} else if len(live) == 1 {
		op.Addresses = live[0]
	}
	if len(values) == 0 {
		values[fields.Marker] = ""
	}
	op.Action, op.Fields = entry.CodeEditRecord, entry.NewFields(values)
	return nil
}
