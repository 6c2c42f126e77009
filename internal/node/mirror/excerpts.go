package mirror

import (
	"errors"
	"net/http"
	"net/netip"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/logindex"
	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/excerpt"
)

const (
	// excerptRoom is the memory for the bodies of requests for excerpts, and excerptParses how many are parsed at once.
	excerptRoom, excerptParses = 32 << 20, 2
	// excerptWrite is the time in which a reader must take the next part.
	excerptWrite = time.Minute
)

// excerpts gives members their pasts while the new replicas of a recovery are still fetching the log.
func (m *Mirror) excerpts() http.Handler {
	parses, open := witness.NewTurns(excerptParses), new(witness.LongCalls)
	return witness.NewUploads(excerptRoom).Charge(witness.Handler(func(w http.ResponseWriter, r *http.Request) ([]byte, error) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		caller := m.config.Proxies.Caller(r.RemoteAddr, r.Header.Values)
		done, err := open.Admit(w, r, caller)
		if err != nil {
			return nil, err
		}
		defer done()
		rider, err := m.board(w, r, caller, parses)
		if err != nil {
			return nil, err
		}
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set(excerpt.BufferingHeader, "no")
		_ = rider.Ride(r.Context(), longReply{w}) // The client has gone.
		return nil, nil
	}))
}

func (m *Mirror) board(w http.ResponseWriter, r *http.Request, caller netip.Addr, parses *witness.Turns) (*logindex.Rider, error) {
	if r.Method != http.MethodPost {
		return nil, gate.Refuse(http.StatusMethodNotAllowed, "post a request for an excerpt")
	}
	body, err := witness.ReadBody(w, r, excerpt.MaxRequestBytes)
	if err != nil {
		return nil, err
	}
	done, err := parses.Take(r)
	if err != nil {
		return nil, err
	}
	defer done()
	q, err1 := excerpt.ParseRequest(body)
	root, err2 := entry.ParseHash(r.URL.Query().Get(excerpt.RootParameter))
	if err := errors.Join(err1, err2); err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	q.OnlyIndexes = r.URL.Query().Has(excerpt.IndexesParameter)
	if m.fetching.Load() {
		return nil, m.ready()
	}
	// On another branch it would truthfully find nothing.
	if q.Size > m.saved.Load() || !m.index.HasTree(q.Size, root) {
		return nil, gate.Refuse(http.StatusUnprocessableEntity, "this mirror has no saved tree of %d entries with that root: ask another", q.Size)
	}
	rider, err := m.index.Board(q, caller)
	if err != nil {
		return nil, gate.Refuse(http.StatusTooManyRequests, "%v", err)
	}
	return rider, nil
}

// A longReply sends each write at once, and has no limit on its time as a whole.
type longReply struct{ http.ResponseWriter }

func (r longReply) Write(b []byte) (int, error) {
	control := http.NewResponseController(r.ResponseWriter)
	if err := control.SetWriteDeadline(time.Now().Add(excerptWrite)); err != nil {
		return 0, err
	}
	if n, err := r.ResponseWriter.Write(b); err != nil {
		return n, err
	}
	return len(b), control.Flush()
}
