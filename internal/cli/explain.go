package cli

import (
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/audit/explain"
	"meridian.example/cadastre/internal/command"
)

func init() { register(explainCommand) }

func explainCommand() *cobra.Command {
	var dir string
	var sources []string
	var all bool
	cmd := &cobra.Command{
		Use: "explain --dir DIR (INDEX | CHANGE-ID | RESOURCE | HOLDER)", Short: "Explain what an audit or a recovery decided",
		Long: `Explain what an audit or a recovery decided about:

  a change     by its entry's index, or at least 8 digits of its ID: the way back to its root cause
  a resource   such as 192.0.2.0/24 or AS64496: its chain of title
  a holder     by handle or identity: what was undone, why, and what can be signed again

A bare number is an index, so write AS64496, or holder:21461 for a numeric handle.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := explain.Open(dir)
			if err != nil {
				return err
			}
			answer, err := c.Ask(cmd.Context(), dir, sources, strings.TrimSpace(strings.Join(args, " ")))
			if err != nil {
				return err
			}
			return output(cmd, answer, func(w io.Writer) {
				printer := explain.Printer{Case: c, W: w, Most: 20}
				if all {
					printer.Most = 0
				}
				printer.Answer(answer)
			})
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "the audit's or the recovery's `directory`")
	cmd.Flags().StringArrayVar(&sources, "source", nil, "another copy of the log, if the audit's have moved (repeatable)")
	cmd.Flags().BoolVar(&all, "all", false, "do not shorten long lists")
	command.Require(cmd, "dir")
	return cmd
}
