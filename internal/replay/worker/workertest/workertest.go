// Package workertest starts replay workers for tests.
package workertest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

// Start runs n real workers on loopback, which last as long as the test.
func Start(t testing.TB, n int) *worker.Pool {
	t.Helper()
	auditor := trusttest.Key("auditor")
	var members []peer.Member
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for i := range n {
		key := trusttest.Key(fmt.Sprint("worker-", i))
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		members = append(members, peer.Member{Key: key.Public(), Addr: l.Addr().String()})
		running.Go(func() {
			// A worker that stops early is missed by whoever needs it.
			_ = (&worker.Server{Key: key, Auditors: []sig.PublicKey{auditor.Public()}, Cores: 2, Log: slog.New(slog.DiscardHandler)}).Serve(t.Context(), l)
		})
	}
	pool, err := worker.Dial(t.Context(), auditor, members, nil)
	if err != nil {
		t.Fatal(err)
	}
	return pool
}

// Strict is Start for one job with no stored chunks. It fails the test unless the workers finish every replay of that job.
func Strict(t testing.TB, n int) replay.Fleet {
	f := &watchedFleet{Fleet: Start(t, n).For(nil)}
	t.Cleanup(func() {
		if f.started == 0 || f.finished != f.started {
			t.Errorf("%d workers finished %d of %d replays", n, f.finished, f.started)
		}
	})
	return f
}

type watchedFleet struct {
	replay.Fleet
	started, finished int
}

func (f *watchedFleet) Start(ctx context.Context, task replay.Task) replay.Coordinator {
	f.started++
	return watchedCoordinator{f.Fleet.Start(ctx, task), f}
}

type watchedCoordinator struct {
	replay.Coordinator
	of *watchedFleet
}

func (c watchedCoordinator) Finish(ctx context.Context) error {
	err := c.Coordinator.Finish(ctx)
	if err == nil {
		c.of.finished++
	}
	return err
}
