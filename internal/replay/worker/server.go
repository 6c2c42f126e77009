package worker

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/memory"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/sig"
)

// A Server is a worker.
type Server struct {
	Key *sig.PrivateKey
	// Auditors may give it work.
	Auditors []sig.PublicKey
	// Sources are directories with copies of the log, or of any part of it.
	Sources []string
	// Cores is how many spans' parts to scan at once, or 0 for one on each core.
	Cores int
	// Memory is how many bytes of a replay's batches to keep in memory, or 0 for a
	// third of it. The rest go to the directory Scratch, or the system's.
	Memory  int64
	Scratch string
	Log     *slog.Logger

	// release, if set, frees the memory that was reserved for a replay.
	release      func()
	ctx          context.Context // a session outlasts the request that opens it
	mu           sync.Mutex
	sessions     map[string]*session
	fingerprints *stored.Fingerprints
}

// ServeAsProcess is Serve for a process that does nothing else.
func (s *Server) ServeAsProcess(ctx context.Context, l net.Listener) error {
	// Go looks at the network only every 10 ms while all its threads are busy. With
	// spare ones the system decides, and runs at once whoever has been waiting.
	s.Cores = cmp.Or(s.Cores, runtime.GOMAXPROCS(0))
	runtime.GOMAXPROCS(2*s.Cores + 2)
	s.Memory = cmp.Or(s.Memory, defaultMemory())
	const reservedEach, mostReserved = 640 << 20, 5 << 30
	memory.Expect(16 << 30)
	s.release = memory.Reserve(uint64(min(int64(s.Cores)*reservedEach, mostReserved, s.Memory)))
	return s.Serve(ctx, l)
}

func defaultMemory() int64 { return int64(min(memory.Allowed()/3, 1<<40)) }

// Serve answers calls on l until ctx ends.
func (s *Server) Serve(ctx context.Context, l net.Listener) error {
	return peer.Serve(ctx, l, s.Key, s.knows, s.routes(ctx), s.Log)
}

func (s *Server) routes(ctx context.Context) http.Handler {
	s.ctx, s.sessions, s.fingerprints = ctx, map[string]*session{}, stored.NewFingerprints()
	s.Cores = cmp.Or(s.Cores, runtime.GOMAXPROCS(0))
	s.Memory = cmp.Or(s.Memory, defaultMemory())
	mux := http.NewServeMux()
	mux.Handle("POST "+helloPath, s.forAuditors(s.hello))
	mux.Handle("POST "+pingPath, s.forAuditors(func(w http.ResponseWriter, _ *http.Request) error { return reply(w) }))
	mux.Handle("POST "+statePath+"{disk}/{offset}", s.forAuditors(s.serveState))
	mux.Handle("POST "+provePath, s.forAuditors(s.prove))
	mux.Handle("POST "+replayPath+"{id}/open", s.forAuditors(s.open))
	for path, serve := range map[string]func(*session, http.ResponseWriter, *http.Request) error{
		"news":                        (*session).takeNews,
		"close":                       (*session).close,
		"callback":                    (*session).offerCallback,
		"scan":                        (*session).scan,
		"shard/{shard}/apply":         (*session).apply,
		"shard/{shard}/finish/{last}": (*session).finish,
	} {
		mux.Handle("POST "+replayPath+"{id}/"+path, s.forAuditors(s.inSession(serve)))
	}
	mux.Handle("POST "+replayPath+"{id}/batches/{span}/{shard}", s.inSession((*session).serveBatches))
	mux.Handle("POST "+replayPath+"{id}/effects/{span}", s.inSession((*session).serveEffects))
	s.serveDisks(mux)
	return mux
}

// knows reports whether key is an auditor's, or a fellow worker's in a replay.
func (s *Server) knows(key sig.PublicKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, open := range s.sessions {
		if open.includes(key) {
			return true
		}
	}
	return slices.Contains(s.Auditors, key)
}

var (
	errForbidden = &statusError{http.StatusForbidden, "only an auditor may call this: start the worker with --auditor KEY"}
	errNoSession = &statusError{http.StatusGone, "it knows nothing of this replay, so it has been restarted or cut off"}
)

func (s *Server) forAuditors(serve handler) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !slices.Contains(s.Auditors, peer.CallerKey(r)) {
			return errForbidden
		}
		return serve(w, r)
	}
}

// sessionOf returns nil if there is no such replay.
func (s *Server) sessionOf(id string) *session {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sessions[id]
}

func (s *Server) inSession(serve func(*session, http.ResponseWriter, *http.Request) error) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		open := s.sessionOf(r.PathValue("id"))
		if open == nil || open.ctx.Err() != nil {
			return errNoSession
		}
		// A connection can outlive the replay that let its caller in.
		if key := peer.CallerKey(r); !open.includes(key) && !slices.Contains(s.Auditors, key) {
			return errForbidden
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(open.ctx, cancel)()
		return serve(open, w, r.WithContext(ctx))
	}
}

func (s *Server) hello(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, encode(greeting{Cores: s.Cores, Disks: s.describeDisks()}))
}

// open begins a session, in place of any with the same ID. It answers with the number of cores, and the spans that it has inherited.
func (s *Server) open(w http.ResponseWriter, r *http.Request) error {
	var b briefing
	if err := decode(r.Body, &b); err != nil {
		return err
	}
	if s.release != nil {
		s.release()
	}
	id := r.PathValue("id")
	fresh, err := s.newSession(id, b)
	if err != nil {
		return err
	}
	s.mu.Lock()
	if old := s.sessions[id]; old != nil {
		old.end()
	}
	s.sessions[id] = fresh
	s.mu.Unlock()
	s.Log.Info("a replay begins", "replay", id, "entries", b.Plan.Size, "workers", len(b.Workers))
	context.AfterFunc(fresh.ctx, func() {
		s.Log.Info("a replay has ended", "replay", id)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.sessions[id] == fresh {
			delete(s.sessions, id)
		}
	})
	return reply(w, binary.AppendUvarint(nil, uint64(s.Cores)), fresh.inherited)
}
