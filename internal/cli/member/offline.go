package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/trust"
)

// reachPatience is how long a command that also works offline waits for a replica, unless given --timeout.
const reachPatience = 3 * time.Second

// isInReach reports whether a replica answers. If one does, the client has learned of any later epoch.
func isInReach(cmd *cobra.Command, c *client.Client) bool {
	given, _ := cmd.Flags().GetDuration("timeout")
	ctx, cancel := context.WithTimeout(cmd.Context(), cmp.Or(given, reachPatience))
	defer cancel()
	_, err := c.Recent(ctx)
	return err == nil
}

// openToSign opens the client of a command that may run offline. Such a machine
// may have no home that can be written, and then gets a memory that lasts until done.
func openToSign(cmd *cobra.Command, flags flagset.Client) (c *client.Client, done func(), err error) {
	c, err = flags.Open(cmd)
	_, homeless := os.UserHomeDir()
	if err == nil || homeless == nil && !durable.IsReadOnly(err) {
		return c, func() { c.Close() }, err
	}
	if flags.Options.Dir, err = os.MkdirTemp("", "cadastre-memory-"); err != nil {
		return nil, nil, err
	}
	if c, err = flags.Open(cmd); err != nil {
		return nil, nil, errors.Join(err, durable.RemoveAll(flags.Options.Dir))
	}
	return c, func() { c.Close(); _ = durable.RemoveAll(flags.Options.Dir) }, nil
}

// reviewToSign describes changes with their proven losses, or failing that with the drafter's notes. C may be nil.
func reviewToSign(cmd *cobra.Command, c *client.Client, b client.Bundle) []*client.Review {
	var chain *trust.Chain
	var losses []client.Loss
	if c != nil {
		if isInReach(cmd, c) {
			var err error
			if losses, err = c.Losses(cmd.Context(), b); err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning: what the change would end is not proven:", err)
				losses = nil
			}
		}
		chain = c.Chain()
	}
	reviews := b.Reviews(chain)
	for i, r := range reviews {
		if losses != nil {
			r.AddLoss(losses[i])
		} else {
			r.AddNotedLoss(b[i])
		}
	}
	return reviews
}
