package delivery

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/memory"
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

	mu sync.Mutex // held for the whole of a call that writes
	// state is the one in the incoming directory, if that is whole.
	state     *state.State
	delivered bool
}

// Await returns once the seed is in its directory, whether it was delivered on l
// or put there by other means. It closes l. The channel, if any, yields what the
// seed's state file holds, if that is a state. The caller must check its root.
func (r *Receiver) Await(ctx context.Context, l net.Listener) (<-chan *state.State, error) {
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+readyPath, func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("POST "+statePath, r.handle(r.takeState))
	routes.HandleFunc("POST "+filesPath, r.handle(r.takeFiles))
	serving, stop := context.WithCancel(ctx)
	served := make(chan error, 1)
	go func() {
		defer stop()
		served <- peer.Serve(serving, l, r.Key, func(key sig.PublicKey) bool { return key == r.LogKey.Public() }, routes, r.Logger)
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
	if !r.delivered {
		early.follow(r.Seed, r.arriving)
		return early.result, nil
	}
	loaded := make(chan *state.State, 1)
	loaded <- r.state
	close(loaded)
	return loaded, nil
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

// incoming is where the seed is put together.
func (r *Receiver) incoming() string { return filepath.Clean(r.Seed) + ".incoming" }

func (r *Receiver) handle(take func(*http.Request, io.Reader) error) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		control := http.NewResponseController(w)
		body := patientBody{req.Body, control}
		var err error
		// A replica on the recovery's own machine finds the seed there.
		if !r.hasSeed() {
			err = take(req, body)
		}
		_, _ = io.Copy(io.Discard, body) // the sender reads the answer only once it has sent all
		switch {
		case errors.Is(err, errNoState):
			http.Error(w, err.Error(), http.StatusConflict)
		case err != nil:
			r.Logger.Warn("cannot take the seed", "cause", err)
			http.Error(w, err.Error(), http.StatusInternalServerError)
		default:
			w.Header().Set("Content-Length", "0")
		}
		_ = control.Flush() // if the sender has gone, the seed is here all the same
	}
}

// A patientBody keeps a sender that lost its power from holding up its next run.
type patientBody struct {
	io.Reader
	control *http.ResponseController
}

func (b patientBody) Read(p []byte) (int, error) {
	_ = b.control.SetReadDeadline(time.Now().Add(directPatience))
	return b.Reader.Read(p)
}

// takeState stores a state, loads it and passes it on, all at once.
func (r *Receiver) takeState(req *http.Request, body io.Reader) error {
	var chain []peer.Member
	for _, text := range req.URL.Query()["next"] {
		m, err := peer.ParseMember(text)
		if err != nil {
			return err
		}
		chain = append(chain, m)
	}
	r.state = nil
	began := time.Now()
	r.Logger.Info("the seed's state is arriving")
	if err := errors.Join(os.RemoveAll(r.incoming()), archive.Create(r.incoming())); err != nil {
		return err
	}
	r.arriving()
	defer memory.Growing()()
	var loaded *state.State
	load := func(in io.Reader) (err error) {
		loaded, err = state.ReadSnapshot(in)
		return err
	}
	store := func(in io.Reader) error {
		return durable.StreamUncached(archive.StatePath(r.incoming()), 0o644, copyFrom(in))
	}
	expand := func(in io.Reader) error { return fanOut(expanded(in), load, store) }
	passOn := func(in io.Reader) error {
		if len(chain) == 0 {
			return nil
		}
		// The sender makes up for a broken chain, so this replica goes on.
		if err := postState(req.Context(), r.LogKey, chain, in, hopPatience); err != nil {
			r.Logger.Warn("cannot pass the seed's state on", "to", chain[0].Addr, "cause", err)
		}
		return nil
	}
	if err := fanOut(copyFrom(body), passOn, expand); err != nil {
		return err
	}
	r.state = loaded
	r.Logger.Info("stored and loaded the seed's state", "took", time.Since(began))
	return nil
}

// expanded undoes compressed. One core would be slower than the network.
func expanded(in io.Reader) func(io.Writer) error {
	const cores = 4
	return func(w io.Writer) error {
		_, err := s2.NewReader(in).DecodeConcurrent(w, cores)
		return err
	}
}

// takeFiles completes the seed, and gives it its name.
func (r *Receiver) takeFiles(req *http.Request, body io.Reader) error {
	if r.state == nil || entry.Hash(r.state.Root()).String() != req.URL.Query().Get("root") {
		return errNoState
	}
	for files := tar.NewReader(body); ; {
		file, err := files.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return err
		}
		if !filepath.IsLocal(file.Name) || filepath.Clean(file.Name) == archive.StatePath("") {
			return fmt.Errorf("%q is not among a seed's files", file.Name)
		}
		if err := durable.Stream(filepath.Join(r.incoming(), file.Name), fs.FileMode(file.Mode).Perm(), copyFrom(files)); err != nil {
			return err
		}
	}
	if err := durable.Rename(r.incoming(), r.Seed); err != nil {
		return fmt.Errorf("%w; if that is an older seed, move it away", err)
	}
	r.delivered = true
	return nil
}
