package flagset

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/ceremony"
)

// Trustees holds the flags that bring the trustees' signatures to a recovery or an upkeep.
type Trustees struct{ keyFiles, copies []string }

func (f *Trustees) Add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.keyFiles, "trustee-key", nil, "the key `file` of a trustee who is at hand (repeatable)")
	cmd.Flags().StringArrayVar(&f.copies, "signed", nil, "a copy of DIR/fence or DIR/record that a trustee signed apart (repeatable)")
}

func (f *Trustees) Read() (all ceremony.Signatures, err error) {
	all.AtHand, err = input.Each(f.keyFiles, func(path string) (ceremony.Trustee, error) {
		key, err := keyfile.Read(path)
		return ceremony.Trustee{Key: key, Ledger: ceremony.LedgerOf(path)}, err
	})
	if err != nil {
		return all, err
	}
	all.Copies, err = input.Each(f.copies, input.ReadStatement)
	return all, err
}
