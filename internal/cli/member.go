package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meridian.example/cadastre/client"
)

// clientFlags are those of every command that talks to a registry.
type clientFlags struct {
	trust   string
	options client.Options
}

func (f *clientFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	trustFlag(cmd, &f.trust)
	flags.StringArrayVar(&f.options.Replicas, "replica", nil, "ask this `URL`, not the replicas in the trust file (repeatable)")
	flags.StringVar(&f.options.Dir, "memory", "", "`directory` that remembers the newest checkpoint (default $CADASTRE_MEMORY or ~/.local/state/cadastre)")
	flags.DurationVar(&f.options.Timeout, "timeout", 0, "give up on a request after this long (default 15s)")
	cmd.PreRunE = refuseEmpty
}

// refuseEmpty stops a command with an empty argument or flag, as from a script whose variable
// is not set. It would read as left out, and so submit a draft or delete a whole record.
func refuseEmpty(cmd *cobra.Command, args []string) (err error) {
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

func (f *clientFlags) open(cmd *cobra.Command) (*client.Client, error) {
	if f.trust == "" {
		return nil, errors.New("name the registry's trust file with --trust, or in CADASTRE_TRUST")
	}
	chain, err := readTrust(f.trust)
	if err != nil {
		return nil, err
	}
	f.options.Notify = func(n client.Notice) { fmt.Fprintln(cmd.ErrOrStderr(), "Notice:", n) }
	return client.New(chain, f.options)
}

func keyFlag(cmd *cobra.Command, keyFiles *[]string) {
	cmd.Flags().StringArrayVar(keyFiles, "key", nil, "sign with this key `file` (repeatable)")
}

// signerFlags are those of every command that signs or submits a change.
type signerFlags struct {
	clientFlags
	keyFiles []string
	receipt  string
}

func (f *signerFlags) add(cmd *cobra.Command) {
	f.clientFlags.add(cmd)
	keyFlag(cmd, &f.keyFiles)
	cmd.Flags().StringVar(&f.receipt, "receipt", "", "save the receipt in this `file`")
}
