package mirror

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/certificates"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/server/logindex"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

const (
	addCheckpointPath = "/add-checkpoint"
	addEntriesPath    = "/add-entries"
	addCosignedPath   = "/add-cosigned"
	addDocumentsPath  = "/add-documents"
	rewindPath        = "/rewind"

	// untilParameter stops add-entries before an entry whose documents have yet to be sent.
	untilParameter = "until"
	// takesUntilPath is asked by a leader of release 0.7.0, before it uses untilParameter.
	takesUntilPath = "/takes-until"
)

// uploadRoom is the memory for the unsigned bodies that are arriving.
const uploadRoom = witness.UploadRoom + 32<<20

// Handler returns all of the mirror's calls.
func (m *Mirror) Handler() http.Handler {
	logKey := archive.NewGuard(func(key sig.PublicKey) bool { return key == m.store.Chain().Current().Config.LogKey }).OnlyAt(m.config.Key.Public())
	inflating := witness.NewTurns(maxInflating)
	addEntries := func(w http.ResponseWriter, r *http.Request) { m.serveAddEntries(w, r, inflating) }
	addDocuments, addVerdicts := m.loggingFaults(m.serveAddDocuments).ServeHTTP, m.loggingFaults(m.verdicts.serveAdd).ServeHTTP
	shared := http.NewServeMux()
	witness.Routes(shared, m.store)
	held := m.archive.Handler(m.mayRead)

	mux := http.NewServeMux()
	mux.Handle("POST "+addCheckpointPath, witness.Paced(witness.Handler(m.serveAddCheckpoint)))
	mux.Handle("POST "+addCosignedPath, witness.Paced(m.loggingFaults(m.serveAddCosigned)))
	mux.Handle("POST "+addVotesPath, witness.Paced(m.loggingFaults(m.serveAddVotes)))
	mux.Handle("POST "+addEntriesPath, witness.Paced(http.HandlerFunc(addEntries)))
	mux.HandleFunc("POST "+takesUntilPath, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusOK) })
	mux.Handle("GET "+erasuresPath, witness.Handler(m.erasures.serveWaiting))
	mux.Handle("POST "+erasuresPath, witness.Handler(m.erasures.serveAdd))
	mux.Handle("GET "+statementsPath, witness.Handler(m.erasures.serveDigests))
	mux.HandleFunc("GET "+statementsPath+"/{digest}", m.erasures.serveStatement)
	mux.Handle("GET /healthz", witness.Handler(m.serveHealth))
	mux.Handle("GET /metrics", m.metrics())
	mux.HandleFunc("GET "+archive.WitnessedPath, m.archive.ServeWitnessed)
	mux.Handle("GET "+certificates.Path, certificates.Handler(m.config.Dir, m.store.Chain))
	mux.Handle("GET "+logindex.Path, archive.NewGuard(m.mayRead).OnlyAt(m.config.Key.Public()).Require(m.index.Handler(m.store.Chain)))
	mux.Handle("/log/", held)
	mux.Handle("/archive/", held)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if prefix, log := m.tiled.find(r.URL.Path); log != nil {
			http.StripPrefix(prefix, log).ServeHTTP(w, r)
			return
		}
		before := m.store.Chain()
		shared.ServeHTTP(w, r)
		if m.store.Chain() != before {
			go m.catchUpEpoch() // Not before the reply: a fence must never wait for an upload.
		}
	})

	// The guard has its own room for bodies, which strangers cannot take.
	signed := http.NewServeMux()
	signed.Handle("POST "+addDocumentsPath, logKey.Require(addDocuments))
	signed.Handle("POST "+addVerdictsPath, logKey.Require(addVerdicts))
	signed.Handle("POST "+certificates.AddPath, logKey.Require(m.loggingFaults(m.serveAddCertificate).ServeHTTP))
	signed.Handle("POST "+rewindPath, logKey.Require(m.loggingFaults(m.serveRewind).ServeHTTP))
	parts := newAssembler()
	signed.Handle("POST "+partsPrefix+addEntriesPath, logKey.Require(parts.before(addEntries)))
	signed.Handle("POST "+partsPrefix+addDocumentsPath, logKey.Require(parts.before(addDocuments)))
	signed.Handle("POST "+partsPrefix+addVerdictsPath, logKey.Require(parts.before(addVerdicts)))
	signed.Handle("/", witness.NewUploads(uploadRoom).Charge(boundBundles(mux)))
	return signed
}

// mayRead reports whether a key may read documents.
func (m *Mirror) mayRead(key sig.PublicKey) bool {
	chain := m.store.Chain()
	e := chain.Current()
	_, role := e.CosignerByKey(key)
	return role == trust.Mirror || key == e.Config.LogKey || m.operators.Has(chain, key) ||
		signers.Trustees(&e.Config, key) > 0
}

func (m *Mirror) serveHealth(http.ResponseWriter, *http.Request) ([]byte, error) {
	if err := m.ready(); err != nil {
		return nil, err
	}
	return []byte("ok\n"), errors.Join(m.store.CheckDisk(), m.unstored.check(m.config.Dir))
}

// ready refuses while the mirror cannot cosign because it has just started.
func (m *Mirror) ready() error {
	if g := m.store.State(); !g.Ready() {
		return gate.Refuse(http.StatusServiceUnavailable, "just started, and still asking the witnesses what it may have missed")
	}
	if m.fetching.Load() {
		return gate.Refuse(http.StatusServiceUnavailable, "still fetching the segments that its seed lacked")
	}
	return nil
}

func (m *Mirror) serveAddCheckpoint(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	req, err := witness.ReadRequest(w, r)
	if err != nil {
		return nil, err
	}
	return nil, m.addCheckpoint(req)
}

func (m *Mirror) serveAddCosigned(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	s, err := readNoteBody(w, r)
	if err != nil {
		return nil, err
	}
	return nil, m.addCosigned(s)
}

func (m *Mirror) serveAddVotes(w http.ResponseWriter, r *http.Request) ([]byte, error) {
	s, err := readNoteBody(w, r)
	if err != nil {
		return nil, err
	}
	line, err := m.addVotes(s)
	if err == nil {
		m.unstored.forget()
	}
	return line.Line(), err
}

func readNoteBody(w http.ResponseWriter, r *http.Request) (*checkpoint.Signed, error) {
	note, err := witness.ReadBody(w, r, checkpoint.MaxNoteBytes)
	if err != nil {
		return nil, err
	}
	s, err := checkpoint.Parse(note)
	if err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	return s, nil
}

// serveAddDocuments stores documents before anything shows that an entry names them.
// They may be the last copies of saved ones, which no sender is asked for again.
func (m *Mirror) serveAddDocuments(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	epoch := m.store.Chain().Current().Number
	var docs []document.Document // the guard or the assembler bounds the body
	add := func(k document.Key, data []byte) {
		docs = append(docs, document.Document{Key: k, Data: slices.Clone(data)})
	}
	if err := document.ReadPack(r.Body, add); err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	return nil, m.addDocuments(epoch, docs)
}

func (m *Mirror) serveRewind(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	var origin string
	var size uint64
	if _, err := fmt.Fscanf(r.Body, "%s\n%d\n", &origin, &size); err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "want an origin line and a size line: %v", err)
	}
	size, err := m.rewind(origin, size)
	return fmt.Appendf(nil, "%d\n", size), err
}

func (m *Mirror) serveAddEntries(w http.ResponseWriter, r *http.Request, inflating *witness.Turns) {
	w.Header().Set("Accept-Encoding", "gzip")
	line, err := m.readEntries(r, inflating)
	if p, ok := errors.AsType[*progress](err); ok {
		w.Header().Set("Content-Type", "text/x.tlog.mirror-info")
		w.WriteHeader(p.status)
		_, _ = io.WriteString(w, p.Error()) // The client has gone.
		return
	}
	if err == nil {
		m.unstored.forget()
	}
	m.loggingFaults(func(http.ResponseWriter, *http.Request) ([]byte, error) { return line.Line(), err }).ServeHTTP(w, r)
}

// loggingFaults tells the operator when a call fails through no fault of its sender, as on a full disk.
func (m *Mirror) loggingFaults(serve witness.Handler) witness.Handler {
	return func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
		reply, err := serve(w, r)
		if err != nil && gate.StatusOf(err) == 0 {
			m.unstored.note(err, r.ContentLength)
			m.complain.Do(func() { m.config.Logger.Error("cannot store what the leader sent", "call", r.URL.Path, "error", err) })
		}
		return reply, err
	}
}

func (m *Mirror) readEntries(r *http.Request, inflating *witness.Turns) (line checkpoint.Signature, err error) {
	until := uint64(math.MaxUint64)
	if query := r.URL.Query(); query.Has(untilParameter) {
		if until, err = checkpoint.ParseSize(query.Get(untilParameter)); err != nil {
			return line, gate.Refuse(http.StatusBadRequest, "give %s as the index of the first entry to leave out", untilParameter)
		}
	}
	add := func(body io.Reader) (err error) {
		line, err = m.addEntries(bufio.NewReaderSize(body, 16<<10), until)
		return err
	}
	switch encoding := strings.ToLower(r.Header.Get("Content-Encoding")); encoding {
	case "", "identity":
		err = add(r.Body)
	case "gzip":
		err = inflate(r, inflating, add)
	default:
		err = gate.Refuse(http.StatusUnsupportedMediaType, "the encoding %.40q is not gzip", encoding)
	}
	return line, err
}
