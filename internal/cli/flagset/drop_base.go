package flagset

import "github.com/spf13/cobra"

// AddDropBase adds --drop-base, for the commands that draft a record.
func AddDropBase(cmd *cobra.Command, values *[]string) {
	cmd.Flags().StringArrayVar(values, "drop-base", nil, "leave a vouched base and any that may rest on it out of the record, by its `digest`, or all; none withdraws an earlier run's (repeatable)")
}
