package node

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// usualState is the memory that a state of 4 million records takes.
const usualState = 2 << 30

// touchMemory gets the first touch of a state's memory done, and holds it until release is called.
func touchMemory(size uint64) (release func()) {
	defer memory.Growing()()
	loan := memory.Borrow(size, runtime.GOMAXPROCS(0))
	loan.Wait()
	return sync.OnceFunc(func() {
		loan.Release()
		runtime.GC()
	})
}

// awaitSeed returns once a replica has the seed of the epoch that its first log key signs for, or has peers that serve that epoch.
func (f *replicaFlags) awaitSeed(ctx context.Context, cfg *replica.Config) error {
	if cfg.Seed == "" {
		return fmt.Errorf("--await-seed needs --seed, for the directory that will hold the seed of %s", cfg.Dir)
	}
	logKey, err := keyfile.ReadSecret(f.logKeys[0])
	if err != nil {
		return fmt.Errorf("--await-seed needs the new log key as the first --log-key: %w", err)
	}
	if delivery.Opened(cfg.Dir, logKey.Public()) {
		return nil
	}
	release := func() {}
	if !delivery.Opened(cfg.Seed, logKey.Public()) { // or else there may be nothing to wait for
		release = touchMemory(min(usualState, memory.Allowed()/8))
	}
	defer release()
	l, err := net.Listen("tcp", f.peerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	cfg.AwaitedSince = time.Now()
	cfg.Logger.Info("waiting for the seed", "seed", cfg.Seed, "log_key", logKey.Public())
	waiting, giveUp := context.WithCancel(ctx)
	defer giveUp()
	asking, stopAsking := context.WithCancel(waiting)
	defer stopAsking()
	go func(cfg replica.Config) {
		for pauses := retry.Doubling(time.Second, time.Minute); !peersServe(asking, &cfg, logKey.Public()); {
			if !pauses.Wait(asking) {
				return
			}
		}
		if asking.Err() == nil && hasNothing(&cfg) {
			giveUp()
		}
	}(*cfg)
	// A seed that has begun to arrive is quicker than the peers.
	receiver := delivery.Receiver{Seed: cfg.Seed, Key: cfg.Key, LogKey: logKey, Logger: cfg.Logger, Arriving: func() { stopAsking(); release() }}
	receiver.Check = func(dir string) error {
		if checkSeed(dir, cfg.Trust) != nil {
			return nil // no wait mends that, and it is reported below
		}
		return archive.CheckSeed(dir, cfg.Trust)
	}
	cfg.SeedState, err = receiver.Await(waiting, l)
	switch {
	case err != nil && waiting.Err() != nil && ctx.Err() == nil:
		goWithoutSeed(cfg)
		return nil
	case err != nil:
		return err
	}
	return checkSeed(cfg.Seed, cfg.Trust)
}

// passOverLostSeed lets a replica whose seed went with its disk start empty, if its peers can repair it. Otherwise that seed is an error.
func (f *replicaFlags) passOverLostSeed(ctx context.Context, cfg *replica.Config) {
	if cfg.Seed == "" || !hasNothing(cfg) {
		return
	}
	if logKey, err := keyfile.ReadSecret(f.logKeys[0]); err == nil && peersServe(ctx, cfg, logKey.Public()) {
		goWithoutSeed(cfg)
	}
}

// hasNothing reports whether there is neither a seed, whole or in part, nor data that only a seed could replace.
func hasNothing(cfg *replica.Config) bool {
	return len(archive.ReadRecords(cfg.Seed))+len(archive.ReadRecords(cfg.Dir)) == 0
}

func goWithoutSeed(cfg *replica.Config) {
	cfg.Logger.Info("there is no seed, and a peer serves this log key's epoch or a later one, so this replica catches up from its peers", "seed", cfg.Seed)
	cfg.Seed = ""
}

// peerPatience is how long the peers get to say what they serve.
const peerPatience = 10 * time.Second

// peersServe reports whether another replica serves the epoch that has a log key, or a later one. Only the peers are asked,
// since an intruder may still answer at the public URLs, and could end a wait that the recovery counts on.
func peersServe(ctx context.Context, cfg *replica.Config, logKey sig.PublicKey) bool {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	others := slices.DeleteFunc(slices.Clone(cfg.Peers), func(m peer.Member) bool { return m.Key == cfg.Key.Public() })
	ask := func(ctx context.Context, m peer.Member) (*operator.Report, error) {
		c, err := operator.Dial(cfg.Key, m)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		return c.Report(ctx)
	}
	for answer := range fetch.AtOnce(ctx, others, ask) {
		if answer.Err != nil || !answer.Value.Serving {
			continue
		}
		chain, _ := cfg.Trust.Salvage(answer.Value.Records...) // what is left out counts for nothing
		if slices.ContainsFunc(chain.Epochs(), func(e *trust.Epoch) bool {
			return e.Config.LogKey == logKey && e.Number <= answer.Value.Checkpoint.Epoch
		}) {
			return true
		}
	}
	return false
}
