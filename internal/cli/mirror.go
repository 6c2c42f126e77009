package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/command"
	"meridian.example/cadastre/internal/mirror"
	"meridian.example/cadastre/sig"
)

func init() { register(mirrorCommand) }

func mirrorCommand() *cobra.Command {
	var config mirror.Config
	var trustFile, keyFile, listen, tlsCert, tlsKey string
	var operators []string
	cmd := &cobra.Command{
		Use: "mirror", Short: "Run a mirror, which keeps the log and its documents in escrow", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Chain, err = readTrust(trustFile); err != nil {
				return err
			}
			if err := checkSeed(config.Seed, config.Chain); err != nil {
				return err
			}
			if config.Key, err = sig.ReadKeyFile(keyFile); err != nil {
				return err
			}
			if config.Operators, err = parsePublicKeys("operator", operators); err != nil {
				return err
			}
			config.Logger = nodeLogger()
			m, err := mirror.Open(config)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, m.Close()) }()
			listener, err := listenPublic(listen, tlsCert, tlsKey)
			if err != nil {
				return err
			}
			config.Logger.Info("listening", "address", listener.Addr().String(), "key", config.Key.Public())
			return m.Serve(cmd.Context(), listener)
		},
	}
	f := cmd.Flags()
	f.StringVar(&trustFile, "trust", "", "the registry's trust `file`")
	f.StringVar(&keyFile, "key", "", "this mirror's key `file`")
	f.StringVar(&config.Dir, "dir", "", "its data `directory`")
	f.StringVar(&listen, "listen", "", "the `host:port` to serve on")
	f.StringVar(&config.Seed, "seed", "", "a seed or backup `directory` from which to start an empty data directory")
	f.StringArrayVar(&operators, "operator", nil, "a public `key` that may read documents, besides the trustees' (repeatable)")
	f.StringToStringVar(&config.Dial, "dial", nil, "reach a node at another address, as `URL=OTHER` (repeatable)")
	f.StringVar(&tlsCert, "tls-cert", "", "PEM certificate `file`, to serve HTTPS")
	f.StringVar(&tlsKey, "tls-key", "", "PEM key `file` for --tls-cert")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.Require(cmd, "trust", "key", "dir", "listen")
	return cmd
}
