package mirror

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/direct"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

// behindProxy puts a limit on bodies before next.
func (f *fixture) behindProxy(limit int64, next http.Handler) {
	f.handler.Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ContentLength > limit {
			_, _ = io.Copy(io.Discard, r.Body) // as nginx does, or the sender may see only a broken connection
			http.Error(w, "too large", http.StatusRequestEntityTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	}))))
}

func documentOf(size int) document.Document {
	data := entry.NewDocument(make([]byte, size))
	return document.Document{Key: document.Key{Hash: data.Hash()}, Data: data}
}

func TestAProxysBodyLimitDoesNotKeepALargeDocumentFromAMirror(t *testing.T) {
	t.Parallel()
	for _, limit := range []int64{1 << 20, 100_000} { // the first is nginx's default
		f := setUp(t)
		f.behindProxy(limit, f.mirror.Handler())
		large := documentOf(3 << 20)
		must(t, f.pusher.addDocuments(t.Context(), []document.Document{large}))
		if !f.holds(large.Key) {
			t.Errorf("behind a limit of %d, the mirror lacks the document", limit)
		}
	}
	if !direct.CarriesDocuments(partsPrefix + addDocumentsPath) {
		t.Error("the parts of a document may cross a network in plain HTTP")
	}
}

func TestAProxysBodyLimitDoesNotKeepALargeRoundFromAMirror(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	f.behindProxy(1<<20, f.mirror.Handler())
	var entries [][]byte
	for i := range 300 { // so the first upload ends in a 202
		entries = append(entries, bytes.Repeat([]byte{byte(i)}, 20_000))
	}
	f.save(entries...)
}

func TestALeaderResumesThePartsOfItsPredecessor(t *testing.T) {
	t.Parallel()
	const turn = 6 // parts that each leader gets through, of 17
	f := setUp(t)
	mirror := f.mirror.Handler()
	var offsets atomic.Pointer[sync.Map] // a slow call is made twice, so calls are not counted
	var left atomic.Int64
	f.behindProxy(leastPart, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := offsets.Load().LoadOrStore(r.URL.Query().Get(offsetParameter), true); !again && left.Add(-1) < 0 {
			_, _ = io.Copy(io.Discard, r.Body)
			http.Error(w, "this leader's turn is over", http.StatusServiceUnavailable)
			return
		}
		mirror.ServeHTTP(w, r)
	}))
	large := documentOf(16 * leastPart)
	for leaders := 0; !f.holds(large.Key); leaders++ {
		if leaders == 17 {
			t.Fatal("each leader sent the same parts")
		}
		offsets.Store(new(sync.Map))
		left.Store(turn)
		_ = f.pusher.addDocuments(t.Context(), []document.Document{large}) // It remembers nothing of parts.
	}
}

func TestPartsCountAsProgressButNotForEver(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	f := setUp(t)
	mirror := f.mirror.Handler()
	f.behindProxy(1<<20, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, partsPrefix) { // It takes every part, and keeps none.
			_, _ = io.Copy(io.Discard, r.Body)
			return
		}
		mirror.ServeHTTP(w, r)
	}))
	for i := range 200 {
		must(t, f.leader.Log.Append([][]byte{bytes.Repeat([]byte{byte(i)}, 20_000)}))
	}
	round, fed := f.round(), 0
	round.Fed = func() { fed++ }
	for pushes, before := 0, -1; fed > before; pushes++ {
		if pushes == 40 {
			t.Fatal("a mirror that gets nowhere is waited for without end")
		}
		before = fed
		_, _ = f.pusher.Push(t.Context(), round)
	}
	if fed == 0 {
		t.Error("no part counted as progress")
	}
}

func TestAMirrorThatTakesNoPartsIsReportedByItsProxysRefusal(t *testing.T) {
	t.Parallel()
	f := setUp(t)
	mirror := f.mirror.Handler()
	f.behindProxy(1<<20, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, partsPrefix) {
			_, _ = io.Copy(io.Discard, r.Body)
			http.NotFound(w, r)
			return
		}
		mirror.ServeHTTP(w, r)
	}))
	wantStatus(t, f.pusher.addDocuments(t.Context(), []document.Document{documentOf(2 << 20)}), http.StatusRequestEntityTooLarge)
}

func TestOnlyTheLogKeyMaySendParts(t *testing.T) {
	t.Parallel()
	stranger := NewPusher(setUp(t).url, trusttest.Key("stranger"), nil)
	for _, path := range []string{addEntriesPath, addDocumentsPath, addVerdictsPath} {
		_, err := stranger.sendParts(t.Context(), path, []byte("ab"), 1)
		wantStatus(t, refusal(err), http.StatusForbidden)
	}
}

func TestPartsMakeOnlyTheBodyThatTheyName(t *testing.T) {
	t.Parallel()
	a := newAssembler()
	echo := a.before(func(w http.ResponseWriter, r *http.Request) { _, _ = io.Copy(w, r.Body) })
	send := func(whole string, offset int, part string, status int, reply string) {
		t.Helper()
		w, query := httptest.NewRecorder(), fmt.Sprintf("/?sha256=%x&length=%d&offset=%d", sha256.Sum256([]byte(whole)), len(whole), offset)
		echo(w, httptest.NewRequest(http.MethodPost, query, strings.NewReader(part)))
		if w.Code != status || status == http.StatusOK && w.Body.String() != reply {
			t.Errorf("%q at %d of %q: %d, %q", part, offset, whole, w.Code, w.Body)
		}
	}
	send("abcdef", 0, "abc", http.StatusOK, "3\n")
	send("uvwxyz", 0, "uvw", http.StatusOK, "3\n")
	send("abcdef", 0, "ab", http.StatusOK, "3\n")
	send("abcdef", 2, "cdef", http.StatusOK, "abcdef")
	send("uvwxyz", 3, "???", http.StatusBadRequest, "")
	send("uvwxyz", 3, "xyz", http.StatusRequestedRangeNotSatisfiable, "")
	send("uvwxyz", 5, "zz", http.StatusBadRequest, "")
	if len(a.bodies) != 0 {
		t.Errorf("%d finished bodies are kept", len(a.bodies))
	}
	for i := range 2 * maxAssemblies {
		send(fmt.Sprint("x", i), 0, "x", http.StatusOK, "1\n")
	}
	if len(a.bodies) != maxAssemblies {
		t.Errorf("%d unfinished bodies are kept", len(a.bodies))
	}
}
