package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/replica/operator"
)

func pauseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "pause", Short: "Refuse transfers and allocations at once, while you investigate", Args: cobra.NoArgs,
		Long: `Have the leader refuse every transfer and allocation that is not an order of the trustees.
Lookups and other changes go on. The pause ends with "operator resume", or with a recovery.

It does not stop an intruder who has the log key. Only a fence does.`,
	}
	reason := cmd.Flags().String("reason", "", "public `text` for those whose transfers are refused")
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, _ []string) error {
		return setPause(ctx, cmd, c, operator.Pausing{Paused: true, Reason: *reason},
			"Transfers are paused, until \"cadastre operator resume\" or a recovery. The trustees' orders still pass.")
	})
}

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume", Short: "End a pause of transfers", Args: cobra.NoArgs}
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, _ []string) error {
		return setPause(ctx, cmd, c, operator.Pausing{}, "Transfers are admitted again.")
	})
}

func setPause(ctx context.Context, cmd *cobra.Command, c *operator.Client, request operator.Pausing, done string) error {
	if err := c.Pause(ctx, request); err != nil {
		return err
	}
	return output(cmd, request, func(w io.Writer) { fmt.Fprintln(w, done) })
}
