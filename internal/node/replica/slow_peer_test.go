package replica

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// withStandIn returns a registry of three whose last replica is replaced by the handlers in mux.
func withStandIn(t *testing.T, mux *http.ServeMux) *registry {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	g.standIn(2, mux)
	return g
}

func (g *registry) standIn(i int, mux *http.ServeMux) {
	g.stop(i)
	listener := g.listenAt(g.peers[i].Addr)
	var serving sync.WaitGroup
	g.t.Cleanup(serving.Wait)
	serving.Go(func() {
		_ = peer.Serve(g.t.Context(), listener, g.keys[i], func(sig.PublicKey) bool { return true }, mux, slog.New(slog.DiscardHandler))
	})
}

func TestSlowReplicaIsHeardOnWhetherItKnowsTheRules(t *testing.T) {
	testenv.Slow(t)
	mux := http.NewServeMux()
	mux.HandleFunc(operator.PathReport, func(w http.ResponseWriter, r *http.Request) {
		sleep.For(r.Context(), surveyTimeout+time.Second)
		writeJSON(w, operator.Report{Rules: rules.Version})
	})
	check(t, withStandIn(t, mux).operator(0, operatorKey).AllKnowRules(t.Context(), rules.Version))
}

// A heldReply is a handler that answers only the request that first reached it, and only once it is let go.
// So a caller that drops its request at the end of each try never gets the reply, however long the tries grow.
type heldReply struct {
	http.Handler
	first       sync.Once
	asked, free chan struct{}
}

func newHeldReply() *heldReply {
	return &heldReply{asked: make(chan struct{}), free: make(chan struct{})}
}

func (h *heldReply) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var free <-chan struct{}
	h.first.Do(func() {
		free = h.free
		close(h.asked)
	})
	select {
	case <-free:
		h.Handler.ServeHTTP(w, r)
	case <-r.Context().Done():
	}
}

func TestLostRoundThatOutlastsATryIsTakenAtTheNext(t *testing.T) {
	testenv.Slow(t)
	for _, path := range []string{droppedPath, "/log/"} {
		t.Run(strings.Trim(path, "/"), func(t *testing.T) {
			mux, held := http.NewServeMux(), newHeldReply()
			mux.Handle(path, held)
			g := withStandIn(t, mux)
			r := g.at(0)
			saved := r.line.Load().base().tree
			entries := [][]byte{{1}}
			lost, err := grow(r.archive.Log, saved.Size, entries)
			check(t, err)
			held.Handler = holderOf(t, r.Replica, &round{from: saved, to: lost, entries: entries})

			if _, err := r.lost.fetch(t.Context(), g.chain, saved.Size, lost); err == nil {
				t.Fatal("the round was found before any copy sent it")
			}
			<-held.asked
			close(held.free)
			_, err = r.lost.fetch(t.Context(), g.chain, saved.Size, lost)
			check(t, err)
		})
	}
}

// holderOf serves a round that continues r's log, both as dropped and as part of a log.
func holderOf(t *testing.T, r *Replica, rd *round) http.Handler {
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	check(t, err)
	t.Cleanup(func() { _ = log.Close() })
	check(t, errors.Join(log.CatchUp(r.archive.Log, rd.from.Size, rd.from.Root, nil), log.Append(rd.entries)))
	mux := http.NewServeMux()
	mux.Handle("/log/", http.StripPrefix("/log", tiles.Handler(log, func() []byte { return nil })))
	mux.HandleFunc(droppedPath, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(appendList(nil, [][]byte{rd.command()})) })
	return mux
}

func TestMirrorBehindASlowHandshakeIsReached(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	// The handshake fails either way, since the certificate is unknown. That shows that it was waited for.
	mirror := httptest.NewUnstartedServer(nil)
	mirror.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	mirror.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(3 * time.Second)
		return nil, nil
	}}
	mirror.StartTLS()
	defer mirror.Close()
	_, err := archive.NewRemote(mirror.URL, nil, g.at(0).web).Get(t.Context(), "/log/checkpoint", checkpoint.MaxNoteBytes)
	if _, shown := errors.AsType[*tls.CertificateVerificationError](err); !shown {
		t.Errorf("it did not wait for the certificate: %v", err)
	}
}
