// Package member has the commands that sign changes for a holder, the registrar or the custodian, and
// that watch and dispute what is logged. A change is made in draft.go, and sent in submit.go.
package member

import (
	"github.com/spf13/cobra"
)

// Commands builds the top-level commands of this package.
func Commands() []*cobra.Command {
	return []*cobra.Command{
		changeGroup(),
		contactGroup(),
		custodianGroup(),
		disputeCommand(),
		documentGroup(),
		enrolCommand(),
		erasuresGroup(),
		holderGroup(),
		poolGroup(),
		reconcileCommand(),
		recordGroup(),
		routeGroup(),
		transferCommand(),
		watchCommand(),
	}
}
