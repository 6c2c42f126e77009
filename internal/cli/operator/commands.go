// Package operator has the commands that look after running nodes: operator and backup.
package operator

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{command.OnlyOnLinux(backupCommand()), operatorGroup()}
}
