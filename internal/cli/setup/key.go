package setup

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/output"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func keyGroup() *cobra.Command {
	var plain bool
	create := keyCommand("new FILE", "Make a key for any role, and print its public half", func(path string) (sig.PublicKey, error) { return keyfile.New(path, plain) })
	create.Flags().BoolVar(&plain, "plain", false, "save it with no passphrase, and do not ask")
	return command.Group("key", "Make a key, protect it, or show its public half", create,
		keyCommand("protect FILE", "Put a key's file under a passphrase, or under another", protectKey),
		keyCommand("show FILE", "Print a key's public half", keyfile.ReadPublic))
}

// protectKey keeps the file's name, by which a trustee's ledger is found.
func protectKey(path string) (sig.PublicKey, error) {
	key, err := keyfile.ReadSecret(path)
	if err != nil {
		return sig.PublicKey{}, err
	}
	text, err := keyfile.LockUnderNew(key, "New passphrase: ")
	if err == nil && text == nil {
		err = errors.New("the passphrase is empty, so the file is unchanged")
	}
	if err == nil {
		path, err = filepath.EvalSymlinks(path) // or the secret would stay where the link led
	}
	if err != nil {
		return sig.PublicKey{}, err
	}
	return key.Public(), durable.Reporting.WriteFile(path, text, 0o600)
}

func keyCommand(use, short string, get func(path string) (sig.PublicKey, error)) *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if name != "" { // before a key is made, since its file is never replaced
				if err := trust.CheckName(name); err != nil {
					return err
				}
			}
			key, err := get(args[0])
			if err != nil {
				return err
			}
			shown := key.String()
			result := map[string]string{"file": args[0], "public_key": shown}
			if name != "" {
				shown = checkpoint.Key{Name: name, Type: checkpoint.CosignerKey, Public: key}.String()
				result["vkey"] = shown
			}
			return output.Print(cmd, result, func(w io.Writer) { fmt.Fprintln(w, shown) })
		},
	}
	cmd.Flags().StringVar(&name, "witness", "", "print it as the C2SP verifier key of a witness with this `name`")
	return cmd
}
