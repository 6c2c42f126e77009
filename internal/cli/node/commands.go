// Package node has the commands that run a server: replica, witness, mirror, follow and worker.
package node

import (
	"github.com/spf13/cobra"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{followCommand(), mirrorCommand(), replicaCommand(), witnessCommand(), workerCommand()}
}
