package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func init() {
	register(func() *cobra.Command {
		return command.Group("key", "Make a key, or show its public half",
			keyCommand("new FILE", "Make a key for any role, and print its public half", func(path string) (*sig.PrivateKey, error) {
				key := sig.GenerateKey()
				return key, sig.WriteKeyFile(path, key)
			}),
			keyCommand("show FILE", "Print a key's public half", sig.ReadKeyFile))
	})
}

func keyCommand(use, short string, get func(path string) (*sig.PrivateKey, error)) *cobra.Command {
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
			shown := key.Public().String()
			result := map[string]string{"file": args[0], "public_key": shown}
			if name != "" {
				shown = checkpoint.Key{Name: name, Type: checkpoint.CosignerKey, Public: key.Public()}.String()
				result["vkey"] = shown
			}
			return output(cmd, result, func(w io.Writer) { fmt.Fprintln(w, shown) })
		},
	}
	cmd.Flags().StringVar(&name, "witness", "", "print it as the C2SP verifier key of a witness with this `name`")
	return cmd
}
