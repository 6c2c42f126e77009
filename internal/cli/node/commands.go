// Package node has the commands that run a server: replica, witness, mirror, follow and worker.
package node

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	servers := []*cobra.Command{followCommand(), mirrorCommand(), replicaCommand(), witnessCommand(), workerCommand()}
	for _, cmd := range servers {
		flagset.AddConfig(cmd)
		command.OnlyOnLinux(cmd)
	}
	return servers
}
