package operator

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/node/replica/operator"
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
	held, err := c.Pause(ctx, request)
	if err != nil {
		return err
	}
	return outputHeld(cmd, struct {
		operator.Pausing
		operator.Held
	}{request, held}, done)
}

func holdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "hold WHAT", Short: "Refuse the changes to one range, for one holder or by one key", Args: cobra.ExactArgs(1),
		Long: `Have the leader refuse some changes while you investigate. Everyone else goes on. WHAT is one of:

  192.0.2.0/24, AS64496   transfers, records and evidence that overlap the range, or end its routes
  holder:HANDLE           all changes for that holder, and transfers to it; it may withdraw a sale
  key:HEX                 all changes that the key signs, with others or alone

The trustees' orders still pass. A hold ends after --for, with "operator release", or with a recovery.
Hold the same thing again to give it a new reason and end.

It does not stop an intruder who has the log key or an operator's key. Only a fence does.`,
	}
	var request operator.Holding
	cmd.Flags().StringVar(&request.Reason, "reason", "", "public `text` for those whose changes are refused")
	cmd.Flags().DurationVar(&request.For, "for", 14*24*time.Hour, "how many `hours` the hold lasts, such as 72h, up to 2160h (90 days)")
	command.Require(cmd, "reason")
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, args []string) error {
		request.What = args[0]
		held, err := c.Hold(ctx, request)
		if err != nil {
			return err
		}
		return outputHeld(cmd, held, fmt.Sprintf("Held: %s. The trustees' orders still pass.", held.Hold))
	})
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "release WHAT", Short: "End a hold", Args: cobra.ExactArgs(1),
		Long: `End the hold on exactly WHAT, as "cadastre status" lists it. Repeating it is harmless.`,
	}
	return withOperator(cmd, func(ctx context.Context, c *operator.Client, args []string) error {
		held, err := c.Release(ctx, args[0])
		if err != nil {
			return err
		}
		if held.Hold == nil && len(held.Overlapping) > 0 {
			return fmt.Errorf("nothing was released, since no hold is on exactly that range, but %s: release that whole, after holding the parts that should stay", held.Overlapping[0])
		}
		done := "There is no such hold now."
		if held.Hold != nil {
			done = fmt.Sprintf("Released %s.", held.Hold.What())
		}
		for _, h := range held.Overlapping {
			done += fmt.Sprintf("\nStill in force: %s.", h)
		}
		return outputHeld(cmd, held, done)
	})
}

func outputHeld(cmd *cobra.Command, result any, done string) error {
	return output.Print(cmd, result, func(w io.Writer) { fmt.Fprintln(w, done) })
}
