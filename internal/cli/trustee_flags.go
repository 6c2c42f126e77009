package cli

import (
	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/sig"
)

// trusteeFlags bring the trustees' signatures to a recovery or an upkeep.
type trusteeFlags struct{ keyFiles, copies []string }

func (f *trusteeFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.keyFiles, "trustee-key", nil, "the key `file` of a trustee who is at hand (repeatable)")
	cmd.Flags().StringArrayVar(&f.copies, "signed", nil, "a copy of DIR/fence or DIR/record that a trustee signed apart (repeatable)")
}

func (f *trusteeFlags) read() (all ceremony.Signatures, err error) {
	all.AtHand, err = each(f.keyFiles, func(path string) (ceremony.Trustee, error) {
		key, err := sig.ReadKeyFile(path)
		return ceremony.Trustee{Key: key, Ledger: ledgerOf(path)}, err
	})
	if err != nil {
		return all, err
	}
	all.Copies, err = each(f.copies, readStatement)
	return all, err
}

// ledgerOf is where a trustee's key lists the records that it has signed.
func ledgerOf(keyFile string) string { return keyFile + ".ledger" }
