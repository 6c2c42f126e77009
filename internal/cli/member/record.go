package member

import (
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

func recordGroup() *cobra.Command {
	return command.Group("record", "Create, edit and delete assignments and holdings' public fields",
		recordCommand(entry.CodeCreateRecord, "create RANGE [NAME=VALUE]...", "Create a record", cobra.MinimumNArgs(1)),
		recordCommand(entry.CodeEditRecord, "edit RANGE NAME=VALUE...", "Write some of a record's fields; NAME= removes one", cobra.MinimumNArgs(2)),
		recordCommand(entry.CodeDeleteRecord, "delete RANGE", "Delete a record", cobra.ExactArgs(1)),
		recordSyncCommand())
}

func recordCommand(action entry.Code, use, short string, args cobra.PositionalArgs) *cobra.Command {
	var holder, at string
	var holding, replace, whole bool
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	cmd.Flags().BoolVar(&holding, "holding", false, "the record is the holding's own, not an assignment")
	cmd.Flags().StringVar(&holder, "holder", "", "act for this `holder` (default: whoever holds the range)")
	cmd.Flags().StringVar(&at, "at", "", "act only on this `part` of the record, as after a transfer has split it")
	if action == entry.CodeCreateRecord {
		// --replace is off because a create in place of an edit would silently wipe fields.
		cmd.Flags().BoolVar(&replace, "replace", false, "if the record exists, it loses any fields not given here")
	}
	if action != entry.CodeEditRecord {
		// --whole is off because it would also wipe what a forgery has hidden. An order needs it, or the holder could write new fields meanwhile.
		cmd.Flags().BoolVar(&whole, "whole", false, "with --holding, also wipe fields that the record gains later, as an order must (default: if a trustee's --key is given)")
	}
	publish := new([]string)
	if action != entry.CodeDeleteRecord {
		publish = publishFlag(cmd)
	}
	return changeCommand(cmd, func(d *drafting) entry.Op {
		op := &entry.RecordOp{
			Action: action,
			Name:   entry.Name{Kind: entry.KindAssignment, Range: d.numbers(d.args[0])},
			Fields: d.fields(fields.Numbers, d.args[1:], *publish),
		}
		if holding {
			op.Name.Kind = entry.KindHolding
		}
		op.Addresses = op.Name.Range
		if at != "" {
			op.Addresses = d.numbers(at)
		}
		op.Holder = d.holderOf(op.Addresses, holder)
		d.keeps, d.replaces = action == entry.CodeCreateRecord && !replace, replace
		switch {
		case !d.ready():
		case d.keeps:
			op.Fields = d.client.Head().Keeping(op.Fields.Map())
		case action == entry.CodeEditRecord:
			d.fail(d.outlastDeletion(op))
		case whole || slices.ContainsFunc(d.keys, d.isTrustee):
		case holding:
			d.replaces = true
			d.fail(d.wipeOnlySeen(op))
		}
		return op
	})
}

// outlastDeletion turns the edit of an assignment into a merge if it may become an order. An edit
// needs its record, so the holder's keys could stop the order by deleting that.
func (d *drafting) outlastDeletion(op *entry.RecordOp) error {
	forTrustees := len(d.keys) == 0 || slices.ContainsFunc(d.keys, d.isTrustee)
	if op.Name.Kind != entry.KindAssignment || !forTrustees {
		return nil
	}
	holder, err := d.client.Holder(d.ctx, op.Holder.String())
	if err != nil || !holder.LastResort {
		return err
	}
	_, live, err := d.piecesOf(op)
	if err == nil && slices.Contains(live, op.Addresses) { // a mistyped range must create nothing
		values := op.Fields.Map()
		values[rules.FieldOnlyAnEdit] = ""
		op.Action, op.Fields, d.replaces = entry.CodeCreateRecord, entry.NewFields(values).WithMergeFlag(), true
	}
	return err
}

// piecesOf returns the pieces of op's record among op's numbers, and the fewest ranges that they cover.
func (d *drafting) piecesOf(op *entry.RecordOp) (pieces []state.Record, live []number.Range, err error) {
	pieces, err = d.client.Records(d.ctx, op.Addresses)
	pieces = slices.DeleteFunc(pieces, func(piece state.Record) bool { return piece.Name != op.Name })
	for _, piece := range pieces {
		live = append(live, piece.Range)
	}
	return pieces, number.Union(live...), err
}

// wipeOnlySeen turns the replacement or deletion of a holding's record into a write that removes by name each field which it has.
// That does the same today. But if a recovery brings back fields that a forgery had hidden from the signer, they stay.
func (d *drafting) wipeOnlySeen(op *entry.RecordOp) error {
	pieces, live, err := d.piecesOf(op)
	if err != nil {
		return err
	}
	values := map[string]string{}
	for _, piece := range pieces {
		maps.Copy(values, routes.Emptying(piece.Fields))
	}
	delete(values, routes.FieldAliases) // the sets outlast the record, and so must the names by which others know them
	if d.travels {
		values[rules.FieldNotAnOrder] = ""
	}
	if op.Action == entry.CodeCreateRecord {
		maps.Insert(values, op.Fields.All())
		op.Fields = d.client.Head().Keeping(values)
		return nil
	}
	// The leader takes an edit only where the record is live, and only of at least one field.
	if len(live) > 1 {
		return fmt.Errorf("%s is in %d separate parts: delete each with --at, such as --at %s", op.Name, len(live), live[0])
	} else if len(live) == 1 {
		op.Addresses = live[0]
	}
	if len(values) == 0 {
		values[fields.Marker] = ""
	}
	op.Action, op.Fields = entry.CodeEditRecord, entry.NewFields(values)
	return nil
}
