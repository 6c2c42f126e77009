// Package cli is the command line of cadastre. The commands are in its folders, by who runs
// them, with a file for each. They share input, output and flagset, and do not import each other.
package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/spill"
	"meridian.example/cadastre/internal/cli/incident"
	"meridian.example/cadastre/internal/cli/member"
	"meridian.example/cadastre/internal/cli/node"
	"meridian.example/cadastre/internal/cli/operator"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/cli/reader"
	"meridian.example/cadastre/internal/cli/setup"
	"meridian.example/cadastre/internal/cli/trustee"
	"meridian.example/cadastre/trie"
)

// Main runs the command line and returns the exit status.
func Main() int {
	memory.Confine()
	trie.OnStorageFailure(spill.Lost)
	for _, cmd := range slices.Concat(
		setup.Commands(), node.Commands(), operator.Commands(), member.Commands(),
		reader.Commands(), incident.Commands(), trustee.Commands(),
	) {
		output.Program.Register(func() *cobra.Command { return cmd })
	}
	return output.Program.Main()
}
