package tiles

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

var must = logtest.Must

// serve serves a log whose checkpoint covers the first 256 entries.
func serve(t testing.TB, entries [][]byte, holes merkle.Holes) http.Handler {
	t.Helper()
	log, err := logstore.Open(t.TempDir(), logstore.Options{})
	must(t, err)
	t.Cleanup(func() { must(t, log.Close()) })
	must(t, errors.Join(log.AppendAround(entries, holes), log.Seal()))
	note := checkpoint.NewSigner("log.example", trusttest.Key("log")).Sign(checkpoint.Tree{Size: 256, Root: logtest.Root(entries[:256])}).Bytes()
	return Handler(log.Local(), func() []byte { return note })
}

func listen(t *testing.T, h http.Handler) string {
	t.Helper()
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

func TestOutsideClientAcceptsTheLog(t *testing.T) {
	testenv.Slow(t)
	entries := logtest.Mixed(1, 70_000) // the size of the specification's example
	fetcher, err := torchwood.NewTileFetcher(listen(t, serve(t, entries, nil)), torchwood.WithConcurrencyLimit(8))
	must(t, err)
	client, err := torchwood.NewClient(fetcher)
	must(t, err)
	count := 0
	for i, e := range client.AllEntries(t.Context(), tlog.Tree{N: 70_000, Hash: logtest.Root(entries)}, 0) {
		if count++; !bytes.Equal(e, entries[i]) {
			t.Fatalf("entry %d differs", i)
		}
	}
	if client.Err() != nil || count != len(entries) {
		t.Fatalf("it read %d entries: %v", count, client.Err())
	}
}

func TestClientSeesWhatTheServerHolds(t *testing.T) {
	entries := logtest.Mixed(2, 2000)
	holes := merkle.Holes{{Level: 2, N: 100, Hash: logtest.Root(entries[400:404])}, {Level: 9, N: 1, Hash: logtest.Root(entries[512:1024])}}
	c, err := Dial(t.Context(), listen(t, serve(t, entries, holes)), http.DefaultClient)
	must(t, err)
	for _, size := range []uint64{1, 399, 404, 1024, 1025, 2000} {
		if root, err := merkle.Root(c, size); err != nil || root != logtest.Root(entries[:size]) {
			t.Fatalf("the root at %d differs: %v", size, err)
		}
	}
	clear(entries[400:404])
	clear(entries[512:1024])
	got, err := c.Read(300, 1705, new(segment.Buffer))
	if !errors.Is(err, merkle.ErrBeyond) || !slices.EqualFunc(got[:1700], entries[300:], bytes.Equal) || got[100] != nil || got[1700] != nil {
		t.Fatalf("the entries differ: %v", err)
	}
}

func TestCacheCannotKeepATileThatARecoveryReplaced(t *testing.T) {
	get := func(h http.Handler, tag string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/tile/0/000", nil)
		r.Header.Set("If-None-Match", tag)
		h.ServeHTTP(w, r)
		return w
	}
	before, after := serve(t, logtest.Tiny(0, 0, 300), nil), serve(t, logtest.Tiny(1, 0, 300), nil)
	tag := get(before, "").Header().Get("ETag")
	if w := get(before, tag); w.Code != http.StatusNotModified || w.Body.Len() != 0 {
		t.Errorf("the same tile again: %d", w.Code)
	}
	if w := get(after, tag); w.Code != http.StatusOK || w.Header().Get("Cache-Control") != "public, no-cache" {
		t.Errorf("the replaced tile: %d, %v", w.Code, w.Header())
	}
}

func TestNoTileIsCachedWithoutAsking(t *testing.T) {
	h := serve(t, logtest.Tiny(0, 0, 300), nil)
	for path, want := range map[string]string{
		"/tile/0/000": "200 public, no-cache", "/tile/entries/000": "200 public, no-cache", "/tile/1/000.p/1": "200 public, no-cache",
		"/tile/0/001.p/44": "200 public, no-cache", "/checkpoint": "200 no-store",
		"/tile/0/001": "404 ", "/tile/0/001.p/45": "404 ", "/tile/63/000": "404 ", "/tile/entries/x999/x999/x999/999": "404 ",
	} {
		w := httptest.NewRecorder()
		h.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		if got := w.Result().Status[:4] + w.Header().Get("Cache-Control"); !strings.HasPrefix(got, want) {
			t.Errorf("%s: got %q, want %q", path, got, want)
		}
	}
}

type fixedReply []byte

func (f fixedReply) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(bytes.NewReader(f))}, nil
}

func FuzzHostileServer(f *testing.F) {
	f.Add([]byte(extentMagic + "\x00\x00\x00\x00\x00\x00\x01\x05"))
	f.Add([]byte("\x00\x01a\x00\x00"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		hostile := &http.Client{Transport: fixedReply(reply)}
		c, err := Dial(t.Context(), "http://log.invalid", hostile)
		if err != nil {
			c = NewClient(t.Context(), "http://log.invalid", hostile)
		}
		_, _ = merkle.Root(c, c.Size())
		if entries, _ := c.Read(1, 2, new(segment.Buffer)); len(entries) != 2 || c.Size() > logstore.MaxSize {
			t.Fatalf("%d entries, size %d", len(entries), c.Size())
		}
	})
}

func TestAPassingErrorDoesNotHideALogsTail(t *testing.T) {
	whole := serve(t, logtest.Mixed(2, 300), nil)
	for status, isPlainLog := range map[int]bool{404: true, 403: true, 503: false, 502: false, 429: false} {
		c, err := Dial(t.Context(), listen(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/extent" {
				w.WriteHeader(status)
				return
			}
			whole.ServeHTTP(w, r)
		})), http.DefaultClient)
		if (err == nil) != isPlainLog || isPlainLog && c.Size() != 256 {
			t.Errorf("with %d for its extent, a log of 300 entries gives: %v", status, err)
		}
	}
}
