package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/node/witness"
)

func witnessCommand() *cobra.Command {
	var flags witness.Settings
	var secure tlsFlags
	cmd := &cobra.Command{
		Use: "witness [FILE]", Short: "Run a witness", Args: cobra.MaximumNArgs(1),
		Long: `Run a witness. Its settings come from flags, or from a file, given as --config or as FILE:

    trust  registry.trust
    key    witness.key
    dir    data
    listen 127.0.0.1:7380`,
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 {
				if err := flagset.ReadConfig(cmd.LocalFlags(), args[0]); err != nil {
					return err
				}
			}
			config, err := flags.Config(input.ReadTrust)
			if err != nil {
				return err
			}
			log, flush := nodeLogger(cmd)
			defer flush()
			config.Logger = log
			secure.reloadOnHangup(cmd.Context(), log)
			w, err := witness.New(config)
			if err != nil {
				return err
			}
			defer func() { _ = w.Close() }()
			listener, err := secure.listen(flags.Listen)
			if err != nil {
				return err
			}
			keepSmall()
			config.Logger.Info("listening", "address", listener.Addr().String(), "key", config.Key.Public())
			return w.Serve(cmd.Context(), listener, w.Handler())
		},
	}
	f := cmd.Flags()
	f.StringVar(&flags.Trust, "trust", "", "the registry's trust `file`")
	f.StringVar(&flags.Key, "key", "", "this witness's key `file`")
	f.StringVar(&flags.Dir, "dir", "", "its data `directory`")
	f.StringVar(&flags.Listen, "listen", "", "the `host:port` to serve on")
	secure.add(cmd)
	f.StringArrayVar(&flags.Logs, "log", nil, "the verifier `key` of another log to cosign for, then a space and its origin if that is not the key's name (repeatable)")
	f.Lookup("log").Annotations = map[string][]string{flagset.AddsToConfig: {}}
	f.StringVar(&flags.Name, "name", "", "the `name` to cosign other logs under (default: its name in the trust file)")
	return cmd
}

// keepSmall suits the runtime to a process that signs twice a second: each
// processor that Go may use costs memory.
func keepSmall() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(2, runtime.GOMAXPROCS(0)))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(40)
	}
}
