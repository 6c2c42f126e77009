package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
)

// incidental are the flags that say how to send a change, and not which.
var incidental = []string{"afresh", "json", "key", "memory", "receipt", "replica", "timeout", "trust"}

// requestOf identifies what a command line asks for, and who signs it.
func requestOf(cmd *cobra.Command, args []string, keys []*sig.PrivateKey) entry.Hash {
	var parts []string
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if !slices.Contains(incidental, f.Name) {
			parts = append(parts, f.Name+"="+f.Value.String())
		}
	})
	for _, key := range keys {
		parts = append(parts, key.Public().String())
	}
	slices.Sort(parts)
	return entry.Sum("cadastre/command/v1\n", fmt.Appendf(nil, "%q %q %q", cmd.CommandPath(), args, parts))
}

// repeats reports whether op is what the earlier run sent. It may not be, if a
// file that the command names has changed since.
func repeats(earlier *client.Change, op entry.Op) bool {
	if transfer, ok := op.(*entry.Transfer); ok {
		if first, ok := earlier.Op.(*entry.Transfer); ok {
			again := *transfer
			again.Expires = first.Expires
			op = &again
		}
	}
	again := entry.Change{Context: earlier.Context, Stamp: earlier.Stamp, Op: op}
	return again.ID() == earlier.ID()
}
