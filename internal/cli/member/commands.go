// Package member has the commands that sign changes for a holder, the registrar or the custodian, and
// that watch and dispute what is logged. They read flags and files, and print: packages drafter and sending do the rest.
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
