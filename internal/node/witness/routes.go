package witness

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/trust"
)

// smallBundle is the largest bundle that is parsed without waiting for a turn. A
// fence order is far smaller, so big or slow uploads cannot keep one out.
const smallBundle = 128 << 10

// UploadRoom is a witness's memory for the bodies that are arriving.
const UploadRoom = 3 * trust.MaxFileBytes

// Routes returns the calls that witnesses and mirrors share.
func Routes(s *Store) Table {
	h := &routes{store: s, parses: NewTurns(2), scans: NewTurns(1), smallBundles: newPace()}
	return Table{
		{"POST /fence", TakesTurns, h.withBundle(h.fence)},
		{"POST /epochs", TakesTurns, h.withBundle(h.openEpoch)},
		{"GET /epochs", Slight, Handler(h.epochs)},
		{"GET /status", Computes, Handler(h.status)},
		{"GET /retained", TakesTurns, Handler(h.retained)},
		{"GET /clock", TakesTurns, Handler(h.clock)},
		{"GET /healthz", Computes, Handler(h.health)},
	}
}

// A Handler returns a reply's body, or an error. A gate.Refusal is sent with its
// status, as tlog-witness asks.
type Handler func(w http.ResponseWriter, r *http.Request) ([]byte, error)

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	body, err := h(w, r)
	refusal, refused := errors.AsType[*gate.Refusal](err)
	switch {
	case err == nil:
		_, _ = w.Write(body)
	case !refused:
		http.Error(w, err.Error(), http.StatusInternalServerError)
	case refusal.Status == http.StatusPreconditionFailed:
		http.Error(w, strconv.FormatUint(refusal.At, 10), refusal.Status)
	case refusal.Status == http.StatusConflict:
		w.Header().Set("Content-Type", "text/x.tlog.size")
		w.WriteHeader(refusal.Status)
		_, _ = fmt.Fprintf(w, "%d\n", refusal.At)
	default:
		http.Error(w, refusal.Reason, refusal.Status)
	}
}

func badRequest(err error) error {
	return &gate.Refusal{Status: http.StatusBadRequest, Reason: err.Error()}
}

// ReadBody reads a request's body of at most limit bytes. Its errors are Refusals.
func ReadBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	tooLarge := &gate.Refusal{
		Status: http.StatusRequestEntityTooLarge,
		Reason: fmt.Sprintf("the request is over the limit of %d bytes", limit),
	}
	if r.ContentLength > limit {
		return nil, tooLarge
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if errors.As(err, new(*http.MaxBytesError)) {
		return nil, tooLarge
	}
	if err != nil {
		return nil, Malformed(err)
	}
	return body, nil
}

// Malformed returns the refusal of a body that could not be read.
func Malformed(err error) error {
	if errors.Is(err, ErrCrowdedOut) {
		return ErrCrowdedOut
	}
	return badRequest(err)
}

// ReadRequest reads an add-checkpoint request, within its size limit.
func ReadRequest(w http.ResponseWriter, r *http.Request) (gate.Request, error) {
	body, err := ReadBody(w, r, gate.MaxRequestBytes)
	if err != nil {
		return gate.Request{}, err
	}
	req, err := gate.ParseRequest(body)
	if err == nil {
		req.Term, err = gate.ParseTerm(r.URL.Query())
	}
	return req, err
}

type routes struct {
	store         *Store
	parses, scans *Turns // at the work that takes memory
	smallBundles  *Turns
	records       recordFiles
}

// withBundle serves a call whose body is a bundle. Even a small one may have many signatures to verify.
// Paced would not do: behind a proxy, large bundles would wait for their turns ahead of a fence order.
func (h *routes) withBundle(take func(trust.Bundle) ([]byte, error)) Handler {
	return func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
		body, err := ReadBody(w, r, trust.MaxFileBytes)
		if err != nil {
			return nil, err
		}
		if len(body) <= smallBundle {
			done, err := h.smallBundles.Await(r)
			if err != nil {
				return nil, err
			}
			defer done()
		}
		b, err := h.parseBundle(r, body)
		if err != nil {
			return nil, err
		}
		return take(b)
	}
}

func (h *routes) parseBundle(r *http.Request, body []byte) (trust.Bundle, error) {
	done, err := h.parses.TakeToParse(r, body)
	if err != nil {
		return trust.Bundle{}, err
	}
	defer done()
	chain := h.store.Chain()
	b, err := chain.ParseBundle(body)
	switch {
	case err == nil:
		return b, nil
	case errors.Is(err, trust.ErrGap):
		err = &gate.Refusal{Status: http.StatusConflict, Reason: err.Error(), At: chain.Current().Number}
	case errors.Is(err, trust.ErrNotApproved) || errors.Is(err, trust.ErrOtherRecord):
		err = gate.Refuse(http.StatusForbidden, "%v", err)
	default:
		err = badRequest(err)
	}
	return trust.Bundle{}, err
}

func (h *routes) fence(b trust.Bundle) ([]byte, error) {
	a, err := h.store.Fence(b)
	return a.Marshal(), err
}

func (h *routes) openEpoch(b trust.Bundle) ([]byte, error) { return nil, h.store.Learn(b) }

// numbers reads a request's query. The first failure sticks.
type numbers struct {
	r   *http.Request
	err error
}

func (q *numbers) get(name string, otherwise uint64) uint64 {
	if !q.r.URL.Query().Has(name) {
		return otherwise
	}
	n, err := checkpoint.ParseSize(q.r.URL.Query().Get(name))
	if err != nil && q.err == nil {
		q.err = badRequest(fmt.Errorf("%s: %w", name, err))
	}
	return n
}

func (h *routes) epochs(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	q, g := numbers{r: r}, h.store.State()
	after := q.get("after", 0)
	if q.err != nil {
		return nil, q.err
	}
	newest := h.store.heard.Or(g.Chain)
	for _, file := range h.records.after(newest, after) {
		_, _ = w.Write(file) // The client has gone.
	}
	if newest != g.Chain { // the next record has the order
		return nil, nil
	}
	return trust.Bundle{Fence: g.Fence}.Marshal(), nil
}

// recordFiles holds each record's file once. A record can take megabytes, and
// anyone can ask for it and then not read the reply.
type recordFiles struct {
	mu    sync.Mutex
	files map[trust.Hash][]byte // by digest, since a gate can leave a record for its rival
}

// after returns the files of chain's records after an epoch.
func (f *recordFiles) after(chain *trust.Chain, epoch uint64) (files [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.files == nil {
		f.files = map[trust.Hash][]byte{}
	}
	for _, e := range chain.Epochs()[min(epoch, chain.Current().Number):] {
		if f.files[e.Digest] == nil {
			f.files[e.Digest] = e.Record.Marshal()
		}
		files = append(files, f.files[e.Digest])
	}
	return files
}

func (h *routes) status(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	var nonce trust.Hash
	if text := r.URL.Query().Get("nonce"); text != "" {
		var err error
		if nonce, err = entry.ParseHash(text); err != nil {
			return nil, badRequest(fmt.Errorf("nonce: %w", err))
		}
	}
	w.Header().Set("Content-Type", "application/json")
	status := h.store.Status(nonce)
	status.DiskFails = h.store.CheckDisk() != nil || r.URL.Query().Has(cosign.ProbeParameter) && h.store.CheckRoom() != nil
	return json.Marshal(status)
}

func (h *routes) retained(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	q := numbers{r: r}
	low := q.get("low", 0)
	high := q.get("high", checkpoint.MaxSize)
	epoch := q.get("epoch", checkpoint.MaxSize)
	limit := min(q.get("limit", cosign.MaxRetained), cosign.MaxRetained)
	if q.err != nil {
		return nil, q.err
	}
	done, err := h.scans.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	list := h.store.Retained
	if r.URL.Query().Has(cosign.KeptParameter) {
		list = h.store.Kept
	}
	notes, err := list(low, high, epoch, int(limit))
	if err != nil {
		return nil, err
	}
	w.Header().Set("Content-Type", "application/json")
	return json.Marshal(notes)
}

func (h *routes) health(http.ResponseWriter, *http.Request) ([]byte, error) {
	g := h.store.State()
	if !g.Ready() {
		return nil, &gate.Refusal{Status: http.StatusServiceUnavailable, Reason: "waiting for a quorum of the witnesses to answer"}
	}
	if err := h.store.CheckDisk(); err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "ok: checkpoint %d:%d, fenced: %t\n", g.Chain.Current().Number, g.Last.Size, g.Fence != nil), nil
}
