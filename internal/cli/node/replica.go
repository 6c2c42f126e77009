package node

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"meridian.example/cadastre/internal/cli/command"
	"meridian.example/cadastre/internal/cli/flagset"
	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
)

type replicaFlags struct {
	trust, dir, seed, key     string
	peerListen                string
	logKeys, peers, operators []string
	dial                      map[string]string
	await                     bool
	public                    publicFlags
}

func replicaCommand() *cobra.Command {
	var f replicaFlags
	cmd := &cobra.Command{
		Use:   "replica",
		Short: "Run one of the registry's replicas",
		Long: `Run one of the registry's replicas, until it is interrupted.

Give every replica the same --peer list in the same order, itself included.
A replica with an empty, old or damaged directory repairs it from the others.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := f.config()
			if err != nil {
				return err
			}
			expectLargeState()
			log, flush := nodeLogger(cmd)
			defer flush()
			cfg.Logger = log
			f.public.secure.reloadOnHangup(cmd.Context(), log)
			if f.await {
				err := f.awaitSeed(cmd.Context(), &cfg)
				if cmd.Context().Err() != nil {
					return nil // it was told to stop, which is no failure
				}
				if err != nil {
					return err
				}
			}
			f.passOverLostSeed(cmd.Context(), &cfg)
			if cfg.SeedState == nil && cfg.Seed != "" && len(archive.ReadRecords(cfg.Seed)) > len(archive.ReadRecords(cfg.Dir)) {
				// The archive is about to be seeded, which the load need not wait for.
				cfg.SeedState = delivery.Load(cfg.Seed)
			}
			if err := f.listenAll(&cfg); err != nil {
				return err
			}
			return replica.Run(cmd.Context(), cfg)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&f.trust, "trust", "", "the trust `file`")
	flags.StringVar(&f.dir, "dir", "", "the data `directory`")
	flags.StringVar(&f.seed, "seed", "", "the `directory` that init or recover wrote; used if --dir is empty or of an older epoch")
	// --await-seed lets a recovery deliver the state while the epoch opens, which saves some seconds on a large
	// registry. It is off so that a mistyped --seed is an error, and not a replica that waits for
	// ever. Turn it on for new machines that are ready before a recovery. See journal/finish.md.
	flags.BoolVar(&f.await, "await-seed", false, "wait until a recovery with the first --log-key leaves its seed in --seed, or delivers it there")
	flags.StringArrayVar(&f.logKeys, "log-key", nil, "a `file` that holds a log key, now or by the next epoch (repeatable)")
	flags.StringVar(&f.key, "key", "", "the `file` with this replica's own key")
	flags.StringArrayVar(&f.peers, "peer", nil, "a replica, as `KEY@HOST:PORT` (repeatable)")
	flags.StringArrayVar(&f.operators, "operator", nil, "an operator's public key, which counts until the next recovery, as `KEY` or KEY@EPOCH (repeatable)")
	flags.StringToStringVar(&f.dial, "dial", nil, "reach a witness or mirror at another address, as `URL=URL` (repeatable)")
	flags.StringVar(&f.peerListen, "peer-listen", "", "`address` for replicas and operators, with mutual TLS")
	f.public.add(cmd)
	command.Require(cmd, "trust", "dir", "log-key", "key", "peer", "listen", "peer-listen")
	return cmd
}

// PeersIn reads a replica's settings as the replica would, and returns where it listens for its peers and where it calls them.
func PeersIn(path string) (listen string, calls []string, _ error) {
	flags := replicaCommand().Flags()
	if err := flagset.ReadConfig(flags, path); err != nil {
		return "", nil, err
	}
	listen = flags.Lookup("peer-listen").Value.String()
	if _, _, err := net.SplitHostPort(listen); err != nil || !flags.Changed("listen") {
		return "", nil, fmt.Errorf("%s is no replica's: it needs listen and peer-listen, each with a port", path)
	}
	lines, _ := flags.GetStringArray("peer") // it is of that type
	peers, err := input.Each(lines, peer.ParseMember)
	if err != nil {
		return "", nil, fmt.Errorf("%s: peer: %w", path, err)
	}
	for _, p := range peers {
		calls = append(calls, p.Addr)
	}
	return listen, calls, nil
}

func (f *replicaFlags) config() (cfg replica.Config, err error) {
	cfg = replica.Config{Dir: f.dir, Seed: f.seed, Dial: f.dial, LogKeys: f.readLogKeys}
	public, err := f.public.config()
	if err != nil {
		return cfg, err
	}
	cfg.Limits, cfg.Proxies, cfg.TLS = public.Limits, public.Proxies, public.TLS
	if cfg.Trust, err = input.ReadTrust(f.trust); err != nil {
		return cfg, err
	}
	if err := checkSeed(cfg.Seed, cfg.Trust); err != nil {
		return cfg, err
	}
	if cfg.Key, err = keyfile.ReadSecret(f.key); err != nil {
		return cfg, err
	}
	// One log key is enough: the next epoch's file may not exist yet.
	if keys, err := f.readLogKeys(); len(keys) == 0 {
		return cfg, err
	}
	if cfg.Peers, err = input.Each(f.peers, peer.ParseMember); err != nil {
		return cfg, err
	}
	if cfg.Operators, err = parseOperators(f.operators); err != nil {
		return cfg, err
	}
	return cfg, nil
}

// readLogKeys returns the keys that can be read, and why the others cannot.
func (f *replicaFlags) readLogKeys() (keys []*sig.PrivateKey, faults error) {
	for _, path := range f.logKeys {
		if key, err := keyfile.ReadSecret(path); err != nil {
			faults = errors.Join(faults, err)
		} else {
			keys = append(keys, key)
		}
	}
	return keys, faults
}

func (f *replicaFlags) listenAll(cfg *replica.Config) error {
	ports := newListeners()
	cfg.Public, cfg.Frontends = f.public.open(ports, cfg.Logger)
	cfg.Private, cfg.Metrics = ports.listen("peer-listen", f.peerListen), ports.listen("metrics-listen", f.public.metrics)
	return ports.faults
}
