// Package reader has the commands that read the registry or check its proofs, and those that pass on a certificate.
package reader

import (
	"github.com/spf13/cobra"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		certificateGroup(),
		exportCommand(),
		historyCommand(),
		holdingsCommand(),
		lookupCommand(),
		statusCommand(),
		verifyCommand(),
		webCommand(),
	}
}
