package setaside

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/trust"
	"meridian.example/cadastre/verdict"
	"meridian.example/cadastre/verdict/verdictindex"
)

const (
	// waitFor is how long a request waits for work that it, or an earlier one, began.
	waitFor = 10 * time.Second
	// retryAfter, times the duration of work that failed, passes before anyone can have it done again.
	retryAfter = 10
)

// errBusy is answered with 503, which tells a member not to download all the verdicts instead.
var errBusy = errors.New("the recovery's verdicts are not ready here: ask another node, or try again")

// A Node is what a Handler answers from.
type Node struct {
	// Chain may return nil.
	Chain func() *trust.Chain
	Log   logstore.Source
	// Verdicts returns those of a recovery, or nil if the node lacks them.
	Verdicts func(*trust.Record) *verdict.Store
	// Scratch is where long lists are kept.
	Scratch string
}

type handler struct {
	Node
	// Both are by epoch, and are worked out when they are first asked for.
	books   memo[Book]
	indexes memo[*verdictindex.Index]
}

// Handler serves Path. All of it is public, as the log and the verdicts are.
func Handler(node Node) http.Handler {
	h, mux := &handler{Node: node}, http.NewServeMux()
	mux.HandleFunc("GET "+Path+"{epoch}/index", h.serveIndex)
	// Entries that lie close together share most of their proofs.
	mux.Handle("GET "+Path+"{epoch}/entries", gzhttp.GzipHandler(http.HandlerFunc(h.serveEntries)))
	return mux
}

func (h *handler) book(r *http.Request) (Book, error) {
	epoch, _ := parseIndex(r.PathValue("epoch"))
	chain := h.Chain()
	if chain == nil || chain.Epoch(epoch) == nil || chain.Epoch(epoch).Record.Kind != trust.Recovery {
		return Book{}, errors.New("no recovery of that epoch is known here")
	}
	record := chain.Epoch(epoch).Record
	if h.Log.Size() < record.Head.Size {
		return Book{}, errBusy
	}
	return h.books.get(r.Context(), record, func() (Book, error) {
		verdicts := h.Verdicts(record)
		if verdicts == nil {
			return Book{}, errors.New("the recovery's verdicts are not held here")
		}
		return Book{record, verdicts}, nil
	})
}

func (h *handler) index(r *http.Request) (*verdictindex.Index, error) {
	book, err := h.book(r)
	if err != nil {
		return nil, err
	}
	if book.Record.VerdictIndex.IsZero() {
		return nil, errors.New("the recovery's record has no index of its verdicts")
	}
	return h.indexes.get(r.Context(), book.Record, func() (*verdictindex.Index, error) {
		x, err := book.Index(context.WithoutCancel(r.Context()), h.Chain(), h.Log, h.Scratch)
		if err == nil && x.Root() != book.Record.VerdictIndex {
			x.Discard()
			return nil, errors.New("the recovery's index cannot be made from the entries that are left")
		}
		return x, err
	})
}

func (h *handler) serveIndex(w http.ResponseWriter, r *http.Request) {
	q, err := parseQuestion(r.URL.Query())
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	x, err := h.index(r)
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(x.Prove(q.Query())) // The client has gone.
}

func (h *handler) serveEntries(w http.ResponseWriter, r *http.Request) {
	indexes, err := split(r.URL.Query().Get("indexes"), MaxEntries, parseIndex)
	if err != nil {
		http.Error(w, fmt.Sprintf("list the entries as indexes: %v", err), http.StatusBadRequest)
		return
	}
	book, err := h.book(r)
	var reply []history.Logged
	if err == nil {
		reply, err = book.Entries(h.Log, indexes)
	}
	if last := len(reply) - 1; err == nil && reply[last].Quarantine.ListBytes() > history.MaxListBytes {
		err = fmt.Errorf("the verdicts around entry %d are too long to show", reply[last].Index)
	}
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // The client has gone.
}

func refuse(w http.ResponseWriter, err error) {
	status := http.StatusNotFound
	if errors.Is(err, errBusy) {
		status = http.StatusServiceUnavailable
	}
	http.Error(w, err.Error(), status)
}

// A memo has work done once for each recovery, however many ask.
type memo[T any] struct {
	mu   sync.Mutex
	jobs map[uint64]*job[T]
}

type job[T any] struct {
	done  chan struct{}
	value T
	err   error
}

func (m *memo[T]) get(ctx context.Context, record *trust.Record, work func() (T, error)) (value T, err error) {
	m.mu.Lock()
	j := m.jobs[record.Epoch]
	if j == nil {
		if m.jobs == nil {
			m.jobs = map[uint64]*job[T]{}
		}
		j = &job[T]{done: make(chan struct{})}
		m.jobs[record.Epoch] = j
		go m.run(record.Epoch, j, work)
	}
	m.mu.Unlock()
	select {
	case <-j.done:
		return j.value, j.err
	case <-ctx.Done():
	case <-time.After(waitFor):
	}
	return value, errBusy
}

func (m *memo[T]) run(epoch uint64, j *job[T], work func() (T, error)) {
	began := time.Now()
	j.value, j.err = work()
	close(j.done)
	if j.err != nil {
		time.AfterFunc(retryAfter*time.Since(began), func() {
			m.mu.Lock()
			defer m.mu.Unlock()
			delete(m.jobs, epoch)
		})
	}
}
