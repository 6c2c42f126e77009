package mirror

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestMirrorCosignsWhileItRefillsFromASilentCopy(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	asked := make(chan struct{})
	noteAsked := sync.OnceFunc(func() { close(asked) })
	var ended atomic.Bool
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		noteAsked()
		<-r.Context().Done()
		ended.Store(true)
	}))
	defer silent.Close()
	f.mirror.archive.SetPeers([]string{silent.URL}, nil)
	must(t, f.mirror.archive.Log.Truncate(5))
	var refilling sync.WaitGroup
	defer refilling.Wait()
	refilling.Go(func() { f.mirror.refill(t.Context()) })
	<-asked
	// This much of a round needs the mirror's lock, and leaves the log as short as it was.
	for range 2 {
		_, err := f.pusher.post(t.Context(), addCosignedPath, f.previous)
		must(t, err)
	}
	if ended.Load() {
		t.Fatal("the round waited until the silent copy was given up")
	}
	f.save([]byte("the next round"))
}

func TestMirrorRefillsFromAPeerThatWasShortAtFirst(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	f.save(logtest.Tiny(0, 0, 10)...)
	log := f.mirror.archive.Log
	size := log.Size()
	entries, err := log.Read(0, int(size), new(segment.Buffer))
	must(t, err)
	peer, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer peer.Close()
	server := httptest.NewServer(peer.Handler(func(sig.PublicKey) bool { return true }))
	defer server.Close()
	f.mirror.archive.SetPeers([]string{server.URL}, nil)
	must(t, log.Truncate(5))
	again := f.mirror.refill(t.Context())
	if again == nil {
		t.Fatal("the mirror gave up after one try")
	}
	must(t, peer.Log.Append(entries))
	if again(); log.Size() != size {
		t.Errorf("the log has %d of %d entries", log.Size(), size)
	}
}
