package node

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/crypto/keyfile"
	"meridian.example/cadastre/internal/incident/delivery"
	"meridian.example/cadastre/internal/node/replica"
	"meridian.example/cadastre/internal/store/archive"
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

// awaitSeed returns once a replica has the seed of the epoch that its first log key signs for.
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
	receiver := delivery.Receiver{Seed: cfg.Seed, Key: cfg.Key, LogKey: logKey, Logger: cfg.Logger, Arriving: release}
	receiver.Check = func(dir string) error {
		if checkSeed(dir, cfg.Trust) != nil {
			return nil // no wait mends that, and it is reported below
		}
		return archive.CheckSeed(dir, cfg.Trust)
	}
	if cfg.SeedState, err = receiver.Await(ctx, l); err != nil {
		return err
	}
	return checkSeed(cfg.Seed, cfg.Trust)
}
