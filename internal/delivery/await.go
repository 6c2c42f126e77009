package delivery

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// lookEvery is how often a waiting replica looks for a seed that came some other way.
const lookEvery = 10 * time.Millisecond

// A Receiver is a replica that has no seed yet.
type Receiver struct {
	// Seed is the directory that is to hold it.
	Seed string
	// Key is the replica's own, and LogKey that of the epoch which the seed opens.
	Key, LogKey *sig.PrivateKey
	Logger      *slog.Logger
	// Arriving, if set, is called before a state is loaded.
	Arriving func()

	caller caller

	mu sync.Mutex // held for the whole of a call that writes files
	// filesOf is the root of the state whose other files are here, and delivered the state of a complete seed.
	filesOf   string
	delivered *state.State

	arrivals sync.Mutex // guards arrival and closed
	arrival  *arrival
	closed   bool
	// receiving is the arrival's work.
	receiving sync.WaitGroup
}

// Await returns once the seed is in its directory, whether it was delivered on l
// or put there by other means. It closes l. The channel, if any, yields what the
// seed's state file holds, if that is a state. The caller must check its root.
func (r *Receiver) Await(ctx context.Context, l net.Listener) (<-chan *state.State, error) {
	r.caller.key = r.LogKey
	defer r.close()
	serving, stop := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		defer stop()
		served <- peer.Serve(serving, l, r.Key, func(key sig.PublicKey) bool { return key == r.LogKey.Public() }, r.routes(), r.Logger)
	}()
	var early earlyLoad
	for !r.hasSeed() && sleep.For(serving, lookEvery) {
		early.follow(filepath.Clean(r.Seed)+PartialSuffix, r.arriving)
	}
	// The call that delivered the seed has been answered once it lets go.
	r.mu.Lock()
	defer r.mu.Unlock()
	stop()
	if err := cmp.Or(<-served, ctx.Err()); err != nil {
		return nil, err
	}
	if r.delivered == nil {
		early.follow(r.Seed, r.arriving)
		return early.result, nil
	}
	loaded := make(chan *state.State, 1)
	loaded <- r.delivered
	close(loaded)
	return loaded, nil
}

func (r *Receiver) close() {
	r.arrivals.Lock()
	defer r.arrivals.Unlock()
	r.closed = true
	r.dropArrival()
	r.caller.close()
}

func (r *Receiver) arriving() {
	if r.Arriving != nil {
		r.Arriving()
	}
}

func (r *Receiver) hasSeed() bool { return Opened(r.Seed, r.LogKey.Public()) }

// Opened reports whether the archive in dir claims an epoch with this log key.
// A seed that an earlier recovery left there does not.
func Opened(dir string, logKey sig.PublicKey) bool {
	return slices.ContainsFunc(archive.ReadRecords(dir), func(file []byte) bool {
		record, err := trust.ParseRecord(file)
		return err == nil && record.Config.LogKey == logKey
	})
}
