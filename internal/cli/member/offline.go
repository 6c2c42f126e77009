package member

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/flagset"
)

// reachPatience is how long a command that also works offline waits for a replica.
const reachPatience = 3 * time.Second

// isInReach reports whether a replica answers. If one does, the client has learned of any later epoch.
func isInReach(ctx context.Context, c *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	_, err := c.Recent(ctx)
	return err == nil
}

// openToSign opens the client of a command that may run offline. Such a machine
// may have no home that can be written, and then gets a memory that lasts until done.
func openToSign(cmd *cobra.Command, flags flagset.Client) (c *client.Client, done func(), err error) {
	c, err = flags.Open(cmd)
	_, homeless := os.UserHomeDir()
	if err == nil || homeless == nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
		return c, func() { c.Close() }, err
	}
	if flags.Options.Dir, err = os.MkdirTemp("", "cadastre-memory-"); err != nil {
		return nil, nil, err
	}
	if c, err = flags.Open(cmd); err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(flags.Options.Dir))
	}
	return c, func() { c.Close(); _ = os.RemoveAll(flags.Options.Dir) }, nil
}
