package witness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Config is all that a witness needs.
type Config struct {
	Dir   string
	Key   *sig.PrivateKey
	Chain *trust.Chain // the registry; may be nil if there are Logs

	// Logs are other transparency logs to cosign for, under Name. Each key's name
	// is its log's origin, unless Origins gives another. A log may have several keys.
	// For a registry, the name is in the trust file.
	Logs    []checkpoint.Key
	Origins map[checkpoint.Key]string
	Name    string

	Logger *slog.Logger     // may be nil
	Now    func() time.Time // time.Now if nil
}

// A Witness cosigns for one registry and any number of other logs.
type Witness struct {
	config  Config
	store   *Store                 // or nil
	foreign map[string]*foreignLog // by origin hash
	locks   []io.Closer
	metrics *metrics
	scans   *Turns // at searching the history for a monitor
}

// New opens the witness's directory. Close it.
func New(config Config) (*Witness, error) {
	if config.Chain == nil && len(config.Logs) == 0 {
		return nil, errors.New("there is nothing to witness: give a registry's trust file, or another log's key")
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Now == nil {
		config.Now = time.Now
	}
	w := &Witness{config: config, foreign: map[string]*foreignLog{}, scans: NewTurns(1)}
	if err := w.open(); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	w.metrics = newMetrics(w.store)
	return w, nil
}

func (w *Witness) open() (err error) {
	c := w.config
	if c.Chain != nil {
		if w.store, err = Open(c.Dir, c.Key, c.Chain, c.Logger); err != nil {
			return err
		}
		w.locks = append(w.locks, w.store)
		self, role := w.store.Chain().Current().CosignerByKey(c.Key.Public())
		switch {
		case role == trust.Mirror:
			return fmt.Errorf("this is the key of the mirror %s, whose cosignature says that it holds the entries: run a mirror with it", self.Name)
		case role == trust.NoRole:
			c.Logger.Warn("this key is not a witness of the registry; waiting for an epoch that lists it", "key", c.Key.Public())
		case c.Name == "":
			c.Name = self.Name
		case c.Name != self.Name && len(c.Logs) > 0: // tlog-cosignature gives each cosigner its own key
			return fmt.Errorf("this key is the witness %s, and a cosignature covers no name, so it cannot be %.200q too: "+
				"leave the name out, or run a second witness with a key of its own for the other logs", self.Name, c.Name)
		}
	}
	if len(c.Logs) == 0 {
		return nil
	}
	if err := trust.CheckName(c.Name); err != nil {
		return fmt.Errorf("to cosign for other logs, the witness needs a name: %w", err)
	}
	return w.openForeignLogs(checkpoint.NewSigner(c.Name, c.Key))
}

func (w *Witness) openForeignLogs(signer *checkpoint.Signer) error {
	dir := filepath.Join(w.config.Dir, "logs")
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lock, err := durable.Lock(dir)
	if err != nil {
		return err
	}
	w.locks = append(w.locks, lock)
	for _, key := range w.config.Logs {
		origin := cmp.Or(w.config.Origins[key], key.Name)
		// A cosignature covers no name, so this would be a way round the fence.
		if w.store != nil && w.store.Chain().Claims(origin) {
			return fmt.Errorf("%s is an origin of the registry, and cannot be listed as another log", origin)
		}
		if len(origin) > maxOriginBytes {
			return fmt.Errorf("the origin %.40q... has %d bytes, and tlog-cosignature allows %d", origin, len(origin), maxOriginBytes)
		}
		if l := w.foreign[OriginHash(origin)]; l != nil {
			if slices.Contains(l.keys, key) {
				return fmt.Errorf("the key %s is listed twice", key)
			}
			l.keys = append(l.keys, key)
			continue
		}
		l := &foreignLog{keys: []checkpoint.Key{key}, signer: signer, path: filepath.Join(dir, OriginHash(origin))}
		w.foreign[OriginHash(origin)] = l
		if err := l.load(); err != nil {
			w.config.Logger.Error("cannot cosign for one log: restore the file of its last checkpoint, or remove it to trust the log afresh",
				"origin", origin, "file", l.path, "error", err)
		}
	}
	return durable.RemoveTemps(dir)
}

// Close releases the directory.
func (w *Witness) Close() (err error) {
	for _, l := range w.locks {
		err = errors.Join(err, l.Close())
	}
	return err
}

// Store returns the registry's store, or nil.
func (w *Witness) Store() *Store { return w.store }

// Handler returns all of the witness's calls.
func (w *Witness) Handler() http.Handler {
	table := Table{
		{"POST /add-checkpoint", Verifies, Handler(w.addCheckpoint)},
		{"GET /{origin}/checkpoint", TakesTurns, Handler(w.latest)},
		{"GET /metrics", Computes, w.metrics.handler()},
	}
	if w.store == nil {
		table.Add("GET /healthz", Slight, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "ok\n") }))
		return NewPort(UploadRoom, table)
	}
	table.Add("POST /advance", Verifies, Handler(w.advance))
	table.Add("POST /holds", Verifies, Handler(w.holds))
	return NewPort(UploadRoom, append(table, Routes(w.store)...))
}

// Serve answers with handler, which is Handler or wraps it, until ctx ends.
// Meanwhile it relearns what the disk may have lost.
func (w *Witness) Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	defer w.StartRelearning(ctx)()
	return ServeHTTP(ctx, listener, handler, w.config.Logger)
}

// StartRelearning runs Store.Relearn in the background. Call stop before Close.
func (w *Witness) StartRelearning(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var relearning sync.WaitGroup
	if w.store != nil {
		relearning.Go(func() {
			client := cosign.NewClient(nil)
			defer client.Close()
			if w.store.Relearn(ctx, client) == nil { // it fails only when stopped
				w.store.ReviewFloor(ctx, client)
			}
		})
	}
	return func() {
		cancel()
		relearning.Wait()
	}
}

func (w *Witness) addCheckpoint(rw http.ResponseWriter, r *http.Request) (reply []byte, err error) {
	defer func(start time.Time) { observe(w.metrics.calls, start, err) }(time.Now())
	req, err := ReadRequest(rw, r)
	if err != nil {
		return nil, err
	}
	var line checkpoint.Signature
	var last func() *checkpoint.Signed
	l := w.foreign[OriginHash(req.Signed.Origin)]
	switch {
	case l != nil:
		last = l.latest
		line, err = l.add(req, w.config.Now())
	case w.store != nil:
		last = w.store.Latest
		g := w.store.State()
		if err = g.CheckGrowth(req.Signed.Checkpoint); err == nil {
			line, err = w.store.Add(req, w.config.Now())
		}
	default:
		err = &gate.Refusal{Status: http.StatusNotFound, Reason: "unknown origin"}
	}
	if status := gate.StatusOf(err); err != nil && status == 0 {
		w.config.Logger.Error("cannot store a checkpoint", "error", err)
	} else if status == http.StatusUnprocessableEntity {
		w.keepRefused(req.Signed, last(), err)
	}
	return line.Line(), err
}

// latest is tlog-witness's call for monitors. Each epoch is a log of its own.
func (w *Witness) latest(_ http.ResponseWriter, r *http.Request) (_ []byte, err error) {
	var last *checkpoint.Signed
	hash := r.PathValue("origin")
	if l := w.foreign[hash]; l != nil {
		last = l.latest()
	} else if w.store != nil {
		last = w.store.Latest()
		if last != nil && OriginHash(last.Origin) != hash {
			if last, err = w.lastOfEarlierEpoch(r, hash); err != nil {
				return nil, err
			}
		}
	}
	if last == nil || OriginHash(last.Origin) != hash {
		return nil, &gate.Refusal{Status: http.StatusNotFound, Reason: "no checkpoint of that origin was cosigned here"}
	}
	return last.Bytes(), nil
}

func (w *Witness) lastOfEarlierEpoch(r *http.Request, hash string) (*checkpoint.Signed, error) {
	epochs := w.store.Chain().Epochs()
	i := slices.IndexFunc(epochs, func(e *trust.Epoch) bool { return OriginHash(e.Origin) == hash })
	if i < 0 {
		return nil, nil
	}
	done, err := w.scans.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	notes, err := w.store.Retained(0, checkpoint.MaxSize, epochs[i].Number, 1)
	if len(notes) == 0 {
		return nil, err
	}
	return notes[0], err
}
