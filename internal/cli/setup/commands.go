// Package setup has the commands that make keys and trust files, and found a registry.
package setup

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{importCommand(), command.OnlyOnLinux(initCommand()), keyGroup(), trustGroup()}
}
