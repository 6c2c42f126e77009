// Package flagset has the flags that commands of several packages share, and opens what they name.
package flagset

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/cli/input"
)

// Client holds the flags of every command that talks to a registry.
type Client struct {
	Trust   string
	Options client.Options
}

func (f *Client) Add(cmd *cobra.Command) {
	flags := cmd.Flags()
	AddTrust(cmd, &f.Trust)
	flags.StringArrayVar(&f.Options.Replicas, "replica", nil, "ask this `URL`, not the replicas in the trust file (repeatable)")
	flags.StringVar(&f.Options.Dir, "memory", "", "`directory` that remembers the newest checkpoint (default $CADASTRE_MEMORY or ~/.local/state/cadastre)")
	flags.DurationVar(&f.Options.Timeout, "timeout", 0, "give up on a request after this long (default 15s)")
	cmd.PreRunE = RefuseEmpty
}

// RefuseEmpty stops a command with an empty argument or flag, as from a script whose variable
// is not set. It would read as left out, and so submit a draft or delete a whole record.
func RefuseEmpty(cmd *cobra.Command, args []string) (err error) {
	if i := slices.Index(args, ""); i >= 0 {
		return fmt.Errorf("argument %d is empty: give it a value, or leave it out", i+1)
	}
	cmd.Flags().Visit(func(f *pflag.Flag) {
		values := []string{f.Value.String()}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		}
		if f.Name != "trust" && slices.Contains(values, "") { // --trust= is how to work offline
			err = fmt.Errorf("--%s is empty: give it a value, or leave it out", f.Name)
		}
	})
	return err
}

func (f *Client) Open(cmd *cobra.Command) (*client.Client, error) {
	if f.Trust == "" {
		return nil, errors.New("name the registry's trust file with --trust, or in CADASTRE_TRUST")
	}
	chain, err := input.ReadTrust(f.Trust)
	if err != nil {
		return nil, err
	}
	f.Options.Notify = func(n client.Notice) { fmt.Fprintln(cmd.ErrOrStderr(), "Notice:", n) }
	return client.New(chain, f.Options)
}

// AddTrust adds --trust to a command that is not a node's or a trustee's. Those
// must name the file, since a stray variable should not decide what they sign.
func AddTrust(cmd *cobra.Command, path *string) {
	cmd.Flags().StringVar(path, "trust", os.Getenv("CADASTRE_TRUST"), "the registry's trust `file` (default $CADASTRE_TRUST)")
}
