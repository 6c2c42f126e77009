package member

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/registry/drafter"
	"meridian.example/cadastre/internal/registry/fields"
)

func recordGroup() *cobra.Command {
	return command.Group("record", "Create, edit and delete assignments and holdings' public fields",
		recordCommand(entry.CodeCreateRecord, "create RANGE [NAME=VALUE]...", "Create a record", cobra.MinimumNArgs(1)),
		recordCommand(entry.CodeEditRecord, "edit RANGE NAME=VALUE...", "Write some of a record's fields; NAME= removes one", cobra.MinimumNArgs(2)),
		recordCommand(entry.CodeDeleteRecord, "delete RANGE", "Delete a record", cobra.ExactArgs(1)),
		recordSyncCommand())
}

func recordCommand(action entry.Code, use, short string, args cobra.PositionalArgs) *cobra.Command {
	var o drafter.RecordOptions
	cmd := &cobra.Command{Use: use, Short: short, Args: args}
	cmd.Flags().BoolVar(&o.Holding, "holding", false, "the record is the holding's own, not an assignment")
	cmd.Flags().StringVar(&o.Holder, "holder", "", "act for this `holder` (default: whoever holds the range)")
	cmd.Flags().StringVar(&o.At, "at", "", "act only on this `part` of the record, as after a transfer has split it")
	if action == entry.CodeCreateRecord {
		// --replace is off because a create in place of an edit would silently wipe fields.
		cmd.Flags().BoolVar(&o.Replace, "replace", false, "if the record exists, it loses any fields not given here")
	}
	if action != entry.CodeEditRecord {
		// --whole is off because it would also wipe what a forgery has hidden. An order needs it, or the holder could write new fields meanwhile.
		cmd.Flags().BoolVar(&o.Whole, "whole", false, "with --holding, also wipe fields that the record gains later, as an order must (default: if a trustee's --key is given)")
	}
	publish := new([]string)
	if action != entry.CodeDeleteRecord {
		publish = publishFlag(cmd)
	}
	return changeCommand(cmd, func(d *drafting) entry.Op {
		return d.Record(action, d.Numbers(d.args[0]), d.fields(fields.Numbers, d.args[1:], *publish), o)
	})
}
