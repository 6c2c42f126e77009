package node

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/node/follower"
	"meridian.example/cadastre/internal/store/archive"
)

func followCommand() *cobra.Command {
	var cfg follower.Config
	var trustFile string
	var public publicFlags
	var feed liveFeedFlags
	cmd := &cobra.Command{
		Use:   "follow --trust FILE --dir DIR --listen ADDRESS",
		Short: "Serve proven answers from a copy that checks every change, with no key",
		Long: `Serve proven answers from a copy that checks every change, until it is interrupted.

A follower needs no key, so anyone can run one. At the first change or seal that fails the
rules it raises an alarm, and its answers stay before that entry until a recovery.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if cfg.From, err = input.Each(cfg.From, nodeURL); err != nil {
				return fmt.Errorf("--from: %w", err)
			}
			if cfg.StartFrom != "" {
				if cfg.StartFrom, err = nodeURL(cfg.StartFrom); err != nil {
					return fmt.Errorf("--start-from: %w", err)
				}
			}
			if cfg.Trust, err = input.ReadTrust(trustFile); err != nil {
				return err
			}
			if cfg.Server, err = public.config(); err != nil {
				return err
			}
			if cfg.Feeds, err = feed.open(&public, cfg.Trust.Name()); err != nil {
				return err
			}
			expectLargeState()
			log, flush := nodeLogger(cmd)
			defer flush()
			cfg.Logger = log
			public.secure.reloadOnHangup(cmd.Context(), log)
			ports := newListeners()
			cfg.Metrics = ports.listen("metrics-listen", public.metrics)
			if cfg.Public, cfg.Frontends = public.open(ports, log); ports.faults != nil {
				return ports.faults
			}
			return follower.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&trustFile, "trust", "", "the trust `file`")
	flags.StringVar(&cfg.Dir, "dir", "", "the data `directory`")
	flags.StringArrayVar(&cfg.From, "from", nil, "be fed by the follower, replica or mirror at this `URL`, in place of the replicas (repeatable)")
	// --start-from spares a new follower the wait for the whole log. It is off because a follower in an intruder's
	// hands can pass on a forged state that was sealed. Turn it on with a follower of your own. See journal/follower.md.
	flags.StringVar(&cfg.StartFrom, "start-from", "", "if --dir has no state, take that of the trusted follower at this `URL`, and check only what comes after")
	public.add(cmd)
	feed.add(cmd)
	command.Require(cmd, "trust", "dir", "listen")
	return cmd
}

func nodeURL(text string) (string, error) {
	if !archive.IsURL(text) {
		return "", fmt.Errorf("%q is not a URL: begin it with http:// or https://", text)
	}
	return strings.TrimSuffix(text, "/"), nil
}
