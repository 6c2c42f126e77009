package delivery

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/statefile"
	"meridian.example/cadastre/state"
)

// incoming is where the seed is put together. It has the state, a directory with the other files, and one with their blocks.
func (r *Receiver) incoming() string       { return filepath.Clean(r.Seed) + ".incoming" }
func (r *Receiver) incomingFiles() string  { return filepath.Join(r.incoming(), "files") }
func (r *Receiver) incomingBlocks() string { return filepath.Join(r.incoming(), "blocks") }

func (r *Receiver) routes() http.Handler {
	routes := http.NewServeMux()
	routes.Handle("POST "+readyPath, http.MaxBytesHandler(r.handle(r.ready), 0))
	routes.HandleFunc("POST "+advancePath, r.serveAdvance)
	routes.Handle("POST "+piecePath, http.MaxBytesHandler(r.handle(r.takePiece), mostPacked))
	routes.Handle("POST "+listPath, http.MaxBytesHandler(r.alone(r.handle(r.takeList)), longestList))
	routes.HandleFunc("POST "+filesPath, r.alone(r.handle(r.takeFiles)))
	routes.Handle("POST "+completePath, http.MaxBytesHandler(r.alone(r.handle(r.complete)), 0))
	return routes
}

func (r *Receiver) alone(h http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		r.mu.Lock()
		defer r.mu.Unlock()
		h(w, req)
	}
}

// A request is a call that a replica is serving.
type request struct {
	*http.Request
	body io.Reader
	// moved tells the caller that the work goes on. Reading body does so too.
	moved func()
}

// pulse returns what sends the caller a sign of life, if it wants that and has not just had one, and what ends those.
func pulse(w http.ResponseWriter, req *http.Request) (moved, end func()) {
	var mu sync.Mutex
	last, isOver := time.Now(), req.Header.Get(pulseHeader) == ""
	moved = func() {
		mu.Lock()
		defer mu.Unlock()
		if !isOver && time.Since(last) >= hopPatience/10 {
			last = time.Now()
			w.WriteHeader(http.StatusProcessing)
		}
	}
	return moved, func() {
		mu.Lock()
		defer mu.Unlock()
		isOver = true
	}
}

func (r *Receiver) handle(take func(request) (reply string, _ error)) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		control := http.NewResponseController(w)
		moved, end := pulse(w, req)
		body := movingBody{req.Body, func() {
			moved()
			// A sender that lost its power must not hold up its next run.
			_ = control.SetReadDeadline(time.Now().Add(directPatience))
		}}
		reply, err := take(request{req, body, moved})
		_, _ = io.Copy(io.Discard, body) // a reply that comes early may be lost
		end()
		status := http.StatusOK
		if err != nil {
			r.Logger.Warn("cannot take the seed", "cause", err)
			status, reply = http.StatusInternalServerError, err.Error()
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(reply)))
		w.WriteHeader(status)
		// If the sender has gone, the seed is here all the same.
		_, _ = io.WriteString(w, reply)
		_ = control.Flush()
	}
}

func (r *Receiver) ready(request) (string, error) {
	if r.holdsState() {
		return holdsState, nil
	}
	return "", nil
}

func (r *Receiver) holdsState() bool {
	a := r.arrival.Load()
	return a != nil && a.whole()
}

// resume loads the state that the replica was sent before it last stopped, if any.
func (r *Receiver) resume() {
	path := archive.StatePath(r.incoming())
	if _, err := os.Stat(path); err != nil || r.hasSeed() {
		return
	}
	a := newArrival("")
	a.ended = true
	r.arrival.Store(a)
	r.receiving.Go(func() {
		r.arriving()
		file, loaded, err := statefile.Open(path)
		a.file = file
		a.end(loaded, err)
	})
}

// takePiece keeps a piece and passes it on, both at once.
func (r *Receiver) takePiece(req request) (missed string, err error) {
	query := req.URL.Query()
	others := make([]peer.Member, len(query["to"]))
	for i, text := range query["to"] {
		if others[i], err = peer.ParseMember(text); err != nil {
			return "", err
		}
	}
	p, err := readPiece(query, req.body, req.ContentLength)
	if err != nil {
		return "", err
	}
	defer p.free()
	var keeping sync.WaitGroup
	keeping.Go(func() { err = r.keepPiece(p) })
	faults := r.passOn(req, p, others)
	keeping.Wait()
	for i, fault := range faults {
		if fault != nil {
			r.Logger.Warn("cannot pass the seed's state on", "to", others[i].Addr, "cause", fault)
			p.inUse = true
			missed += others[i].String() + "\n"
		}
	}
	return missed, err
}

// passOn gives p to the others. Once a majority of the replicas has it, the rest get only a little longer.
func (r *Receiver) passOn(req request, p *piece, others []peer.Member) []error {
	ctx, cancel := context.WithCancelCause(req.Context())
	defer cancel(nil)
	var passed atomic.Int64
	began := time.Now()
	return each(others, func(m peer.Member) error {
		onward := p.call(nil, hopPatience)
		onward.moved = req.moved
		_, err := r.caller.post(ctx, m, onward)
		if err == nil && int(passed.Add(1))+1 == majority(len(others)+1) {
			lag := time.AfterFunc(time.Since(began)+usualGrace, func() { cancel(errors.New("it is far slower than the others")) })
			context.AfterFunc(ctx, func() { lag.Stop() })
		}
		return err
	})
}

func (r *Receiver) keepPiece(p *piece) error {
	plain, err := p.unpack()
	if err != nil {
		return err
	}
	if p.snapshot == blocksSnapshot {
		defer plain.free()
		return r.keepBlocks(plain.data)
	}
	a, err := r.arrivalOf(p.snapshot)
	if err != nil {
		return err
	}
	return a.put(p.number, plain)
}

// arrivalOf returns the arrival of a snapshot, which takes the place of any other.
func (r *Receiver) arrivalOf(snapshot string) (*arrival, error) {
	r.arrivals.Lock()
	defer r.arrivals.Unlock()
	if r.closed {
		return nil, errors.New("this replica no longer waits for a seed")
	}
	switch a := r.arrival.Load(); {
	case a == nil:
	case a.snapshot == snapshot:
		return a, nil
	case isHint(snapshot) && !isHint(a.snapshot): // a piece may be late, after its sender has dropped the hint
		return nil, errors.New("this replica needs no hint")
	default:
		r.dropArrival()
		runtime.GC() // or else both states would be in memory
	}
	if err := durable.MkdirAll(r.incoming(), 0o755); err != nil {
		return nil, err
	}
	if err := errors.Join(durable.RemoveTemps(r.incoming()), durable.Remove(archive.StatePath(r.incoming()))); err != nil {
		return nil, err
	}
	a := newArrival(snapshot)
	r.arrival.Store(a)
	r.receiving.Go(func() {
		began := time.Now()
		r.Logger.Info("the seed's state is arriving")
		r.arriving()
		defer memory.Growing()()
		loaded, err := a.receive(archive.StatePath(r.incoming()))
		if err == nil {
			r.Logger.Info("stored and loaded the seed's state", "took", time.Since(began))
		}
		a.end(loaded, err)
	})
	return a, nil
}

// dropArrival returns once nothing writes the state's file. The caller holds r.arrivals.
func (r *Receiver) dropArrival() {
	if a := r.arrival.Swap(nil); a != nil {
		a.end(nil, errors.New("this state is no longer wanted"))
	}
	r.receiving.Wait()
}

// complete joins the state to the other files, and gives the seed its name.
func (r *Receiver) complete(req request) (missing string, _ error) {
	if r.hasSeed() {
		return "", nil
	}
	root := req.URL.Query().Get("root")
	if root == "" || root != r.filesOf {
		return "", errors.New("the seed's files have not arrived")
	}
	r.arrivals.Lock()
	defer r.arrivals.Unlock()
	a := r.arrival.Load()
	if a == nil {
		return "0", nil
	}
	loaded, next, err := a.settle()
	fits := loaded != nil && entry.Hash(loaded.Root()).String() == root
	switch {
	case fits:
		err = r.name(a.file, loaded)
	case a.snapshot != root: // the sender cannot go on with that one
		return "0", nil
	case loaded != nil:
		err = fmt.Errorf("the state does not have the root %s", root)
	case err == nil:
		return strconv.Itoa(next), nil
	}
	if err != nil {
		r.filesOf = ""
		r.dropArrival() // so that the next try starts afresh
		return "", err
	}
	r.delivered = loaded
	return "", nil
}

func (r *Receiver) name(file *statefile.File, loaded *state.State) error {
	if err := file.Append(loaded); err != nil { // a preview has stated no root so far
		return err
	}
	if err := durable.Rename(archive.StatePath(r.incoming()), archive.StatePath(r.incomingFiles())); err != nil {
		return err
	}
	if err := durable.Rename(r.incomingFiles(), r.Seed); err != nil {
		return fmt.Errorf("%w; if that is an older seed, move it away", err)
	}
	_ = os.RemoveAll(r.incoming()) // it has only the blocks, which do no harm
	return nil
}

func copyFrom(r io.Reader) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.Copy(w, r)
		return err
	}
}
