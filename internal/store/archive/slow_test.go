package archive

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// A gatedNode serves an archive, but holds each request until it is opened.
type gatedNode struct {
	url   string
	asked chan struct{}
	open  func()
	// dropped counts the requests that were given up while they were held.
	dropped atomic.Int32
}

func gated(t *testing.T, a *Archive) *gatedNode {
	opened := make(chan struct{})
	g := &gatedNode{asked: make(chan struct{}), open: sync.OnceFunc(func() { close(opened) })}
	noteAsked := sync.OnceFunc(func() { close(g.asked) })
	handler := a.Handler(func(sig.PublicKey) bool { return true })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		noteAsked()
		select {
		case <-opened:
			handler.ServeHTTP(w, r)
		case <-r.Context().Done():
			g.dropped.Add(1)
		}
	}))
	t.Cleanup(server.Close)
	t.Cleanup(g.open)
	g.url = server.URL
	return g
}

func TestCatchUpAsksTheNextCopyWhileAFrozenOneIsStillAsked(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	source, _ := history(t)
	frozen, live := gated(t, source), gated(t, source)
	a := open(t, t.TempDir(), Options{Peers: []string{frozen.url, frozen.url + "/", live.url}})
	s := skeleton(t, source, source.Log.Size())
	done := make(chan error, 1)
	go func() { done <- a.CatchUp(t.Context(), s.Size(), s.Root(), nil) }()
	<-live.asked
	if frozen.dropped.Load() > 0 {
		t.Error("a frozen copy was waited out first")
	}
	live.open()
	must(t, <-done)
}

func TestRepairFromASilentCopyHoldsUpNoWriter(t *testing.T) {
	t.Parallel()
	for _, file := range []string{"0000001.tail", segment.Name(0)} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			source, _ := history(t)
			a, _ := history(t)
			path := filepath.Join(LogDir(a.Dir), file)
			b, err := os.ReadFile(path)
			must(t, err)
			for i := range 32 { // a tail's checksums are not read again, so it must reach an entry
				b[len(b)*7/10+i] ^= 4
			}
			must(t, os.WriteFile(path, b, 0o600)) // in place, since a tail stays open
			// The copy falls silent for a while at each of its requests, and the log is written meanwhile.
			handler := source.Handler(nil)
			var writing sync.Mutex
			var given atomic.Int32
			peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				written := make(chan struct{})
				go func() {
					defer close(written)
					writing.Lock()
					defer writing.Unlock()
					if a.Log.Append([][]byte{{1}}) == nil && a.Log.Seal() == nil {
						a.Log.Sync()
					}
				}()
				select {
				case <-written:
					handler.ServeHTTP(w, r)
				case <-r.Context().Done():
					given.Add(1)
				}
			}))
			defer peer.Close()
			a.SetPeers([]string{peer.URL}, nil)
			if _, err := a.Check(t.Context(), 0); err != nil || given.Load() > 0 {
				t.Fatalf("writers waited for %d of the repair's requests: %v", given.Load(), err)
			}
			_, err = a.Log.Local().Read(0, int(a.Log.Size()), new(segment.Buffer))
			must(t, err)
		})
	}
}

// A slowLink answers every request with so many bytes, at 32 KiB a second after a delay.
type slowLink struct {
	size  int
	delay time.Duration
	// shares, if set, is how many replies the link carries at once.
	shares int
}

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	body := &slowBody{r.Context(), bytes.NewBuffer(make([]byte, l.size)), l.delay, max(l.shares, 1)}
	return &http.Response{StatusCode: http.StatusOK, Request: r, Body: body}, nil
}

type slowBody struct {
	ctx    context.Context
	rest   *bytes.Buffer
	delay  time.Duration
	shares int
}

func (b *slowBody) Close() error { return nil }

func (b *slowBody) Read(p []byte) (int, error) {
	n, err := b.rest.Read(p[:min(len(p), 32<<10)])
	if !sleep.For(b.ctx, b.delay+time.Duration(b.shares*n)*time.Second/(32<<10)) {
		return 0, b.ctx.Err()
	}
	b.delay = 0
	return n, err
}

func TestReplyThatKeepsArrivingIsNotCutOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link := slowLink{size: maxReply}
		_, err := NewRemote("http://127.0.0.1", nil, &http.Client{Transport: link}).Get(t.Context(), "/", maxReply)
		must(t, err)
	})
}

func TestPeersThatShareALinkDoNotCutEachOtherOff(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		data := make(entry.Document, entry.MaxDocument)
		peers := []string{"http://127.0.0.1", "http://127.0.0.2", "http://127.0.0.3", "http://127.0.0.4"}
		a := open(t, t.TempDir(), Options{Peers: peers, Client: &http.Client{Transport: slowLink{size: len(data), shares: len(peers)}}})
		_, err := a.DocumentUntil(t.Context(), document.Key{Hash: data.Hash()})
		must(t, err)
	})
}

func TestTileThatAlwaysTakesLongIsReadInTheEnd(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		link := slowLink{size: len(merkle.Hash{}), delay: 100 * time.Second}
		a := open(t, t.TempDir(), Options{Peers: []string{"http://127.0.0.1"}, Client: &http.Client{Transport: link}})
		var err error
		for range 4 {
			_, err = a.others.peerLogs()[0](t.Context()).Hashes(0, 0, 1)
		}
		must(t, err)
	})
}

func TestCopyBehindASlowHandshakeIsReached(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	// The handshake fails either way, since the certificate is unknown. That shows that it was waited for.
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(4 * time.Second)
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	_, err := NewRemote(server.URL, nil, nil).Get(t.Context(), "/", 1)
	if _, shown := errors.AsType[*tls.CertificateVerificationError](err); !shown {
		t.Errorf("it did not wait for the certificate: %v", err)
	}
}

func TestADocumentCrossesANarrowLinkAboutOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		data, link := make(entry.Document, entry.MaxDocument), fetchtest.New(256<<10)
		web := link.Client(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(data) }))
		a := open(t, t.TempDir(), Options{Peers: []string{"http://127.0.0.1", "http://127.0.0.2", "http://127.0.0.3", "http://127.0.0.4"}, Client: web})
		_, err := a.DocumentUntil(t.Context(), document.Key{Hash: data.Hash()})
		if crossed := link.Bytes.Load(); err != nil || crossed > entry.MaxDocument*5/4 {
			t.Errorf("%d bytes crossed for %d: %v", crossed, len(data), err)
		}
	})
}
