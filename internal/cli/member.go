package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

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
