package member

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/internal/precheck"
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
	var holding, replace bool
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	cmd.Flags().BoolVar(&holding, "holding", false, "the record is the holding's own, not an assignment")
	cmd.Flags().StringVar(&holder, "holder", "", "act for this `holder` (default: whoever holds the range)")
	cmd.Flags().StringVar(&at, "at", "", "act only on this `part` of the record, as after a transfer has split it")
	if action == entry.CodeCreateRecord {
		// --replace is off because a create in place of an edit would silently wipe fields.
		cmd.Flags().BoolVar(&replace, "replace", false, "if the record exists, it loses any fields not given here")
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
		d.replaces = replace
		if d.err == nil && action == entry.CodeCreateRecord && !replace {
			d.keeps = true
			if d.fail(precheck.FieldsKept(d.ctx, d.client, op)); d.err == nil {
				op.Fields = d.client.Head().Keeping(op.Fields.Map())
			}
		}
		return op
	})
}
