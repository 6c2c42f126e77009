// Package incident has the commands that deal with an intrusion: audit, explain, rule, recover, incident status and notices.
package incident

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{auditCommand(), explainCommand(), incidentGroup(), noticesCommand(), command.OnlyOnLinux(recoverCommand()), ruleCommand()}
}
