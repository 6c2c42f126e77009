package delivery

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
	"meridian.example/cadastre/trust"
)

// lookEvery is how often a waiting replica looks for a seed that came some other way.
const lookEvery = 10 * time.Millisecond

// checkEvery is how often it checks one that is still being copied.
const checkEvery = 250 * time.Millisecond

// A Receiver is a replica that has no seed yet.
type Receiver struct {
	// Seed is the directory that is to hold it.
	Seed string
	// Key is the replica's own, and LogKey that of the epoch which the seed opens.
	Key, LogKey *sig.PrivateKey
	Logger      *slog.Logger
	// Check, if set, says why a seed that came by other means is not whole, apart from its state.
	Check func(dir string) error
	// Arriving, if set, is called before a state is loaded.
	Arriving func()

	caller caller

	mu sync.Mutex // held for the whole of a call that writes files
	// filesOf is the root of the state whose other files are here, and delivered the state of a complete seed.
	filesOf   string
	delivered *state.State

	arrivals sync.Mutex // held to replace or advance the arrival, and guards closed
	arrival  atomic.Pointer[arrival]
	closed   bool
	// receiving is the arrival's work.
	receiving sync.WaitGroup
}

// Await returns once the seed is in its directory, whether it was delivered on l
// or put there by other means. It closes l. The channel yields what the
// seed's state file holds. The caller must check its root.
func (r *Receiver) Await(ctx context.Context, l net.Listener) (<-chan *state.State, error) {
	r.caller.dial = asKey(r.LogKey)
	r.resume()
	defer r.close()
	serving, stop := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		defer stop()
		served <- peer.Serve(serving, l, r.Key, func(key sig.PublicKey) bool { return key == r.LogKey.Public() }, r.routes(), r.Logger)
	}()
	for !r.hasSeed() && sleep.For(serving, lookEvery) {
	}
	copied := r.awaitWhole(serving)
	// The call that delivered the seed has been answered once it lets go.
	r.mu.Lock()
	defer r.mu.Unlock()
	stop()
	if err := cmp.Or(<-served, ctx.Err()); err != nil {
		return nil, err
	}
	loaded := make(chan *state.State, 1)
	loaded <- cmp.Or(r.delivered, copied)
	close(loaded)
	return loaded, nil
}

// awaitWhole waits for the end of a copy that may be under way, and returns the seed's state.
// It returns nil if the seed was delivered, or ctx ends.
func (r *Receiver) awaitWhole(ctx context.Context) *state.State {
	var told string
	for ctx.Err() == nil && !r.isDelivered() {
		s, err := r.readWhole(ctx)
		if err == nil {
			return s
		}
		if err.Error() != told {
			told = err.Error()
			r.Logger.Info("waiting for the rest of the seed; if its copy has ended, copy it again", "seed", r.Seed, "lacking", err)
		}
		sleep.For(ctx, checkEvery)
	}
	return nil
}

func (r *Receiver) isDelivered() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.delivered != nil
}

func (r *Receiver) readWhole(ctx context.Context) (*state.State, error) {
	if r.Check != nil {
		if err := r.Check(r.Seed); err != nil {
			return nil, err
		}
	}
	if _, err := os.Stat(archive.StatePath(r.Seed)); err != nil {
		return nil, err
	}
	r.arriving()
	select {
	case s := <-Load(r.Seed):
		if s == nil {
			return nil, errors.New("its state file is cut short or damaged")
		}
		return s, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Load starts reading the state of the seed in dir. The channel yields it if the file holds one, and is then closed.
func Load(dir string) <-chan *state.State {
	result := make(chan *state.State, 1)
	go func() {
		defer close(result)
		f, info, err := durable.OpenRegular(archive.StatePath(dir))
		if err != nil {
			return // the replica then reads the file itself, and says what is wrong
		}
		defer f.Close()
		// A state takes twice its file, and each core some megabytes. A large one gets no more than it surely needs.
		defer memory.GrowingBy(uint64(info.Size() + min(2*info.Size(), 320<<20)))()
		if s, err := state.ReadSnapshot(f); err == nil {
			result <- s
		}
	}()
	return result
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
