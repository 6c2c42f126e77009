package member

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/registry/fields"
)

func holderGroup() *cobra.Command {
	return command.Group("holder", "Change a holder's public fields and thresholds",
		holderSetCommand(), holderThresholdCommand(), holderBindCommand(), holderClaimCommand())
}

func holderSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set HOLDER NAME=VALUE...", Short: "Write public fields; NAME= removes one", Args: cobra.MinimumNArgs(2)}
	publish := publishFlag(cmd)
	return changeCommand(cmd, func(d *drafting) entry.Op {
		return &entry.SetFields{Fields: d.fields(fields.Self, d.args[1:], *publish), Holder: d.Holder(d.args[0])}
	})
}

func holderThresholdCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "threshold HOLDER transfer|manage COUNT", Short: "Set how many contacts must sign for a role", Args: cobra.ExactArgs(3),
	}, func(d *drafting) entry.Op {
		return d.SetThreshold(d.args[0], d.args[1], d.args[2])
	})
}
