package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client/watch"
)

func init() { register(watchCommand) }

func watchCommand() *cobra.Command {
	var flags clientFlags
	var options watch.Options
	var from string
	cmd := &cobra.Command{
		Use:   "watch HOLDER",
		Short: "Report every logged change to a holder or its numbers, through a mirror",
		Long: `Report every logged change that names a holder or touches its numbers.

The log is read from the mirrors and checked against cosigned checkpoints, so the
replicas cannot hide a change. With --json, each event is one line, and the last
line says where to resume.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, err := flags.open(cmd)
			if err != nil {
				return err
			}
			if cmd.Flags().Changed("from") {
				position, err := watch.ParsePosition(from)
				if err != nil {
					return fmt.Errorf("--from: %w", err)
				}
				options.Resume(position)
				options.From = max(position.Next, 1) // Entry 0 is the founding record, and 0 means now.
			}
			options.Trouble = func(err error) {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", printable(strings.ReplaceAll(err.Error(), "\n", "; ")))
			}
			next, err := watch.Follow(cmd.Context(), c, args[0], options, func(e watch.Event) error {
				return output(cmd, e, func(w io.Writer) { fmt.Fprintln(w, e) })
			})
			if err != nil && !errors.Is(err, context.Canceled) {
				return err
			}
			return output(cmd, map[string]any{"next": next.Next, "from": next.String()}, func(w io.Writer) {
				fmt.Fprintf(w, "To go on from here, use --from %s\n", next)
			})
		},
	}
	flags.add(cmd)
	cmd.Flags().StringArrayVar(&options.Mirrors, "mirror", nil, "read from this `URL`, not the mirrors in the trust file (repeatable)")
	cmd.Flags().StringVar(&from, "from", "", "start at the `position` that the last watch printed, or at an entry, such as 0 for the whole log (default: now)")
	cmd.Flags().BoolVar(&options.Once, "once", false, "stop on reaching the present, and fail if no checkpoint of the last 30 s shows that it has")
	return cmd
}
