package cli

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/command"
)

func init() {
	register(func() *cobra.Command {
		return command.Group("holder", "Change a holder's public fields and thresholds",
			holderSetCommand(), holderThresholdCommand(), holderBindCommand())
	})
}

func holderSetCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "set HOLDER NAME=VALUE...", Short: "Write public fields; NAME= removes one", Args: cobra.MinimumNArgs(2),
	}, func(d *drafting) entry.Op {
		return &entry.SetFields{Fields: d.fields(d.args[1:]), Holder: d.holder(d.args[0])}
	})
}

func holderThresholdCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use: "threshold HOLDER transfer|manage COUNT", Short: "Set how many contacts must sign for a role", Args: cobra.ExactArgs(3),
	}, func(d *drafting) entry.Op {
		need, err := strconv.ParseUint(d.args[2], 10, 8)
		if err != nil {
			d.fail(fmt.Errorf("%q is not a count of signatures", d.args[2]))
		}
		return &entry.SetThreshold{Role: d.roles(d.args[1]), Need: uint8(need), Holder: d.holder(d.args[0])}
	})
}

func holderBindCommand() *cobra.Command {
	return changeCommand(&cobra.Command{
		Use:   "bind HOLDER=KEY...",
		Short: "Give imported holders their first keys, by the trustees' order",
		Long:  "Give imported holders their first keys, with every role. A quorum of trustees signs. One order takes about 900 holders.",
		Args:  cobra.MinimumNArgs(1),
	}, func(d *drafting) entry.Op {
		var op entry.BindKeys
		for _, pair := range d.args {
			holder, key, ok := strings.Cut(pair, "=")
			if !ok {
				d.fail(fmt.Errorf("%q is not HOLDER=KEY", pair))
			}
			op.Bindings = append(op.Bindings, entry.Binding{Key: d.publicKey(key), Holder: d.holder(holder)})
		}
		return &op
	})
}
