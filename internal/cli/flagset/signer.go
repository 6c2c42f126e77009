package flagset

import (
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/sig"
)

// Signer holds the flags of a command that talks to a registry, and signs.
type Signer struct {
	Client
	KeyFiles []string
	keys     []*sig.PrivateKey
}

func (f *Signer) Add(cmd *cobra.Command) {
	f.Client.Add(cmd)
	AddKey(cmd, &f.KeyFiles)
}

// ReadKeys reads the files only once, since one may be a pipe.
func (f *Signer) ReadKeys() (_ []*sig.PrivateKey, err error) {
	if f.keys == nil {
		f.keys, err = input.ReadSigningKeys(f.KeyFiles)
	}
	return f.keys, err
}

func AddKey(cmd *cobra.Command, keyFiles *[]string) {
	cmd.Flags().StringArrayVar(keyFiles, "key", nil, "sign with this key `file` (repeatable)")
}

// Yes is the flag that spares a signer the question.
type Yes struct{ given bool }

func (f *Yes) Add(cmd *cobra.Command) {
	// --yes is off so that a person at a terminal reads what is signed.
	cmd.Flags().BoolVar(&f.given, "yes", false, "sign without asking")
}

// Confirm asks whether to sign. A member's script, which has no terminal, is not asked. A key that may be a trustee's
// always is, since a person who signs over ssh or in a container has no terminal either.
func (f *Yes) Confirm(cmd *cobra.Command, mayBeTrustee bool) error {
	if f.given || !mayBeTrustee && !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil
	}
	return input.AskToSign(cmd, "yes")
}
