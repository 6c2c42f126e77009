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
	"sync/atomic"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/mailbox"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/certificates"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/setaside"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/store/basestore"
	"meridian.example/cadastre/sig"
)

const (
	addCheckpointPath = "/add-checkpoint"
	addEntriesPath    = "/add-entries"
	addCosignedPath   = "/add-cosigned"
	addDocumentsPath  = "/add-documents"
	epochsPath        = "/epochs"
	rewindPath        = "/rewind"

	// untilParameter stops add-entries before an entry whose documents have yet to be sent.
	untilParameter = "until"
)

// uploadRoom is the memory for the unsigned bodies that are arriving.
const uploadRoom = witness.UploadRoom + 32<<20

// Handler returns all of the mirror's calls.
func (m *Mirror) Handler() http.Handler {
	logKey := archive.NewGuard(func(key sig.PublicKey) bool { return key == m.store.Newest().Current().Config.LogKey }).OnlyAt(m.config.Key.Public())
	port := leaderApart(logKey, m.onceInformed(witness.NewPort(uploadRoom, m.tables(logKey)...)))
	return apart(basestore.Path, m.bases.Handler(), apart(mailbox.Path, m.mailbox.Handler(), apart(api.PathExcerpt, m.excerpts(), port)))
}

// apart takes the calls under a path aside, before any other is counted or given a turn. Their handler has limits of its own.
func apart(path string, handler, others http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, path) {
			handler.ServeHTTP(w, r)
		} else {
			others.ServeHTTP(w, r)
		}
	})
}

// onceInformed refuses every signed call until the witnesses have said which keys were retired while this mirror was away.
// It spares the two, open to anyone, by which the leader tells it of a new epoch, since the witnesses that it knows may be gone.
func (m *Mirror) onceInformed(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if archive.IsSigned(r) && !m.isInformed() && r.URL.Path != addCheckpointPath && r.URL.Path != epochsPath {
			http.Error(w, errJustStarted.Error(), http.StatusServiceUnavailable)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// tables returns all routes. Those under an origin's hash would conflict with the first table's.
func (m *Mirror) tables(logKey *archive.Guard) []witness.Table {
	return []witness.Table{slices.Concat(m.uploadRoutes(logKey), m.readRoutes(), m.dense.Routes()), append(m.sharedRoutes(), m.tiled.routes()...)}
}

// crowd is more POSTs than a leader has open at a mirror.
const crowd = 32

// leaderApart makes the log key a host of its own in a crowd, since behind a proxy the leader
// shares its address, and so its turns, with every stranger. Other callers are invited to sign.
func leaderApart(logKey *archive.Guard, next http.Handler) http.Handler {
	var open atomic.Int32
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			defer open.Add(-1)
			switch {
			case open.Add(1) <= crowd:
			case logKey.Knows(r):
				r = r.WithContext(r.Context())
				r.RemoteAddr = "the log key"
			default:
				logKey.Challenge(w, r)
			}
		}
		next.ServeHTTP(w, r)
	})
}

// uploadRoutes returns the leader's calls.
func (m *Mirror) uploadRoutes(logKey *archive.Guard) (t witness.Table) {
	inflating := witness.NewTurns(maxInflating)
	addEntries := func(w http.ResponseWriter, r *http.Request) {
		m.serveAddEntries(w, r, inflating, patienceFor(logKey, w, r))
	}
	addDocuments, addVerdicts := m.loggingFaults(m.serveAddDocuments).ServeHTTP, m.loggingFaults(m.verdicts.serveAdd).ServeHTTP
	t.Add("POST "+addCheckpointPath, witness.Verifies, witness.Handler(m.serveAddCheckpoint))
	t.Add("POST "+addCosignedPath, witness.Verifies, m.loggingFaults(m.serveAddCosigned))
	t.Add("POST "+addVotesPath, witness.Verifies, m.loggingFaults(m.serveAddVotes))
	t.Add("POST "+addEntriesPath, witness.Verifies, http.HandlerFunc(addEntries))
	t.Add("POST "+addDocumentsPath, witness.Signed, logKey.Require(addDocuments))
	t.Add("POST "+addVerdictsPath, witness.Signed, logKey.Require(addVerdicts))
	t.Add("POST "+certificates.AddPath, witness.Signed, logKey.Require(m.loggingFaults(m.serveAddCertificate).ServeHTTP))
	t.Add("POST "+rewindPath, witness.Signed, logKey.Require(m.loggingFaults(m.serveRewind).ServeHTTP))
	parts := newAssembler()
	t.Add("POST "+partsPrefix+addEntriesPath, witness.Signed, logKey.Require(parts.before(addEntries)))
	t.Add("POST "+partsPrefix+addDocumentsPath, witness.Signed, logKey.Require(parts.before(addDocuments)))
	t.Add("POST "+partsPrefix+addVerdictsPath, witness.Signed, logKey.Require(parts.before(addVerdicts)))
	return t
}

// readRoutes returns the calls of readers, operators and trustees.
func (m *Mirror) readRoutes() (t witness.Table) {
	t.Add("GET "+erasuresPath, witness.TakesTurns, witness.Handler(m.erasures.serveWaiting))
	t.Add("POST "+erasuresPath, witness.TakesTurns, witness.Handler(m.erasures.serveAdd))
	t.Add("GET "+statementsPath, witness.Computes, witness.Handler(m.erasures.serveDigests))
	t.Add("GET "+statementsPath+"/{digest}", witness.Slight, http.HandlerFunc(m.erasures.serveStatement))
	t.Add("GET /healthz", witness.Computes, witness.Handler(m.serveHealth))
	t.Add("GET /metrics", witness.Computes, m.metrics())
	t.Add("GET "+archive.WitnessedPath, witness.Computes, http.HandlerFunc(m.archive.ServeWitnessed))
	t.Add("GET "+certificates.Path, witness.Slight, certificates.Handler(m.config.Dir, m.store.Chain))
	t.Add("GET "+logindex.Path, witness.Signed, archive.NewGuard(m.mayRead).OnlyAt(m.config.Key.Public()).Require(m.index.Handler(m.store.Chain)))
	held := m.archive.Handler(m.mayRead)
	t.Add("GET /log/tile/", witness.ReadsLog, held)
	t.Add("GET /log/tile/entries/", witness.ReadsLog, held)
	t.Add("GET /log/"+tiles.HoldingPath, witness.ReadsLog, held) // in turns of its own, which readers of tiles do not wait for
	t.Add("GET "+setaside.Path+"{epoch}/entries", witness.ReadsLog, held)
	t.Add("GET "+setaside.Path+"{epoch}/index", witness.Computes, held)
	t.Add("GET "+recipient.Path, witness.Computes, held)
	t.Add("/log/", witness.Slight, held)
	t.Add("/archive/", witness.Slight, held) // files, and documents for signers
	return t
}

// sharedRoutes returns a witness's calls, after which the mirror follows any epoch that they opened.
func (m *Mirror) sharedRoutes() (t witness.Table) {
	for _, route := range witness.Routes(m.store) {
		t.Add(route.Pattern, route.Cost, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			stored, heard := m.store.Chain(), m.store.Newest()
			route.Handler.ServeHTTP(w, r)
			if m.store.Chain() != stored || m.store.Newest() != heard {
				go m.catchUpEpoch() // Not before the reply: a fence must never wait for an upload.
			}
		}))
	}
	return t
}

// mayRead reports whether a key may read documents.
func (m *Mirror) mayRead(key sig.PublicKey) bool {
	return m.operators.MayReadDocuments(m.store.Newest(), key)
}

func (m *Mirror) serveHealth(http.ResponseWriter, *http.Request) ([]byte, error) {
	if err := m.ready(); err != nil {
		return nil, err
	}
	return []byte("ok\n"), m.checkDisk()
}

func (m *Mirror) checkDisk() error {
	return errors.Join(m.store.CheckDisk(), m.unstored.check(m.config.Dir))
}

var errJustStarted = gate.Refuse(http.StatusServiceUnavailable, "just started, and still asking the witnesses what it may have missed")

// isInformed reports whether a quorum of witnesses has answered since the start.
func (m *Mirror) isInformed() bool {
	g := m.store.State()
	return g.Ready()
}

// ready refuses while the mirror cannot cosign because it has just started.
func (m *Mirror) ready() error {
	if !m.isInformed() {
		return errJustStarted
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
	var rival checkpoint.Hash
	if text := r.URL.Query().Get(rivalParameter); text != "" {
		if err := decodeRoot(&rival, text); err != nil {
			return nil, gate.Refuse(http.StatusBadRequest, "want a root in hexadecimal for %s: %v", rivalParameter, err)
		}
	}
	size, err := m.rewind(origin, size, rival)
	return fmt.Appendf(nil, "%d\n", size), err
}

func (m *Mirror) serveAddEntries(w http.ResponseWriter, r *http.Request, inflating *witness.Turns, patience time.Duration) {
	w.Header().Set("Accept-Encoding", "gzip")
	line, err := m.readEntries(r, inflating, patience)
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

func (m *Mirror) readEntries(r *http.Request, inflating *witness.Turns, patience time.Duration) (line checkpoint.Signature, err error) {
	until := uint64(math.MaxUint64)
	if query := r.URL.Query(); query.Has(untilParameter) {
		if until, err = checkpoint.ParseSize(query.Get(untilParameter)); err != nil {
			return line, gate.Refuse(http.StatusBadRequest, "give %s as the index of the first entry to leave out", untilParameter)
		}
	}
	add := func(body io.Reader) (err error) {
		line, err = m.addEntries(bufio.NewReaderSize(body, 16<<10), until, patience)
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
