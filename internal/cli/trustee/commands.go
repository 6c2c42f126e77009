// Package trustee has the commands by which a trustee reads, checks and signs a statement, and vouches for bases.
package trustee

import (
	"github.com/spf13/cobra"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{trusteeGroup(), basesCommand()}
}
