package cli

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/drill/liar"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/sig"
)

func init() { register(liarCommand) }

func liarCommand() *cobra.Command {
	var settings witness.Settings
	var lie liar.Config
	var logKeyFile string
	cmd := &cobra.Command{
		Use: "liar --mode MODE", Short: "Run a lying witness, in place of `cadastre witness` with the same flags", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			config, err := settings.Config(parseTrustFile)
			if err == nil && logKeyFile != "" {
				lie.LogKey, err = sig.ReadKeyFile(logKeyFile)
			}
			if err != nil {
				return err
			}
			w, err := witness.New(config)
			if err != nil {
				return err
			}
			lie.Key = config.Key
			handler, err := liar.Handler(w, lie)
			if err != nil {
				return errors.Join(err, w.Close())
			}
			listener, err := net.Listen("tcp", settings.Listen)
			if err == nil {
				err = w.Serve(cmd.Context(), listener, handler)
			}
			return errors.Join(err, w.Close())
		},
	}
	f := cmd.Flags()
	f.StringVar((*string)(&lie.Mode), "mode", "", fmt.Sprintf("how to lie: one of %v", liar.Modes))
	f.StringVar(&logKeyFile, "log-key", "", "the stolen log key's `file`, to sign invented checkpoints with")
	f.DurationVar(&lie.Delay, "delay", 0, "how late a slow witness replies (default 3s)")
	f.Uint64Var(&lie.Seed, "seed", 1, "liars with one seed invent the same checkpoints")
	f.StringVar(&settings.Trust, "trust", "", "the registry's trust `file`")
	f.StringVar(&settings.Key, "key", "", "the witness's key `file`")
	f.StringVar(&settings.Dir, "dir", "", "its data `directory`")
	f.StringVar(&settings.Listen, "listen", "", "the `host:port` to serve on")
	command.Require(cmd, "trust")
	return cmd
}
