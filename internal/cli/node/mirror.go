package node

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/node/mirror"
)

func mirrorCommand() *cobra.Command {
	var config mirror.Config
	var trustFile, keyFile, listen string
	var secure tlsFlags
	var grants, proxies []string
	cmd := &cobra.Command{
		Use: "mirror", Short: "Run a mirror, which keeps the log and its documents in escrow", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Chain, err = input.ReadTrust(trustFile); err != nil {
				return err
			}
			if err := checkSeed(config.Seed, config.Chain); err != nil {
				return err
			}
			if config.Key, err = keyfile.ReadSecret(keyFile); err != nil {
				return err
			}
			if config.Operators, err = parseOperators(grants); err != nil {
				return err
			}
			if config.Proxies, err = parseProxies(proxies); err != nil {
				return err
			}
			if secure.certFile == "" && len(proxies) == 0 {
				if err := checkPlainMirror(cmd.Context(), config, listen); err != nil {
					return err
				}
			}
			log, flush := nodeLogger(cmd)
			defer flush()
			config.Logger = log
			secure.reloadOnHangup(cmd.Context(), log)
			m, err := mirror.Open(config)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, m.Close()) }()
			listener, err := secure.listen(listen)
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
	f.StringArrayVar(&grants, "operator", nil, "a public key that may read documents and use the mailbox until the next recovery, as `KEY` or KEY@EPOCH (repeatable)")
	f.StringToStringVar(&config.Dial, "dial", nil, "reach a node at another address, as `URL=OTHER` (repeatable)")
	secure.add(cmd)
	addProxyFlag(cmd, &proxies)
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.Require(cmd, "trust", "key", "dir", "listen")
	return cmd
}

// checkPlainMirror refuses to start a mirror without TLS that other machines will
// call in plain HTTP. It could take no document, and so would soon stop cosigning.
func checkPlainMirror(ctx context.Context, config mirror.Config, listen string) error {
	host, _, _ := net.SplitHostPort(listen)
	if direct.IsLoopbackHost(host) {
		return nil
	}
	self, _ := config.Chain.Current().CosignerByKey(config.Key.Public())
	if self.URL == "" { // it is waiting for an epoch that names it
		return nil
	}
	if err := direct.CheckURL(ctx, self.URL); err != nil {
		return fmt.Errorf("give --tls-cert and --tls-key, or --tls-proxy if a proxy ends TLS for this mirror: %w", err)
	}
	return nil
}
