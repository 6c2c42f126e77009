package archive

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/erasure"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

var (
	must     = logtest.Must
	operator = trusttest.Key("operator")
)

func open(t *testing.T, dir string, opts Options) *Archive {
	t.Helper()
	opts.Logger = slog.New(slog.DiscardHandler)
	if opts.Seed != "" && opts.Trust == nil {
		opts.Trust = founded(t)
	}
	a, err := Open(dir, opts)
	must(t, err)
	t.Cleanup(func() { _ = a.Close() })
	return a
}

// history returns an archive of epoch 1 with a sealed chunk. Its entries 10 and
// 11 name documents, and entry 12 asks to erase the second.
func history(t *testing.T) (*Archive, [2]document.Key) {
	t.Helper()
	a, entries := open(t, t.TempDir(), Options{}), logtest.Tiny(0, 0, segment.ChunkSize+20)
	var keys [2]document.Key
	for i := range keys {
		change, data := logtest.Evidence(i)
		entries[10+i], keys[i] = change, document.Key{Index: uint64(10 + i), Hash: data.Hash()}
		must(t, a.Documents.Put(document.Document{Key: keys[i], Data: data}))
	}
	entries[12] = (&entry.Change{Op: &entry.Erase{Index: 11, Document: keys[1].Hash}}).Bytes()
	tree := checkpoint.Tree{Size: uint64(len(entries)), Root: logtest.Root(entries)}
	must(t, errors.Join(a.Log.Append(entries), a.Log.Seal(), a.PutRecords(founded(t).Files()), a.PutCheckpoint(cosigned(founded(t), tree))))
	return a, keys
}

func serve(t *testing.T, a *Archive) string {
	t.Helper()
	server := httptest.NewServer(a.Handler(func(key sig.PublicKey) bool { return key == operator.Public() }))
	t.Cleanup(server.Close)
	return server.URL
}

func skeleton(t *testing.T, a *Archive, size uint64) logstore.Skeleton {
	t.Helper()
	s, err := logstore.SkeletonOf(a.Log, size, nil)
	must(t, err)
	return s
}

// maintain runs Maintain until done.
func maintain(t *testing.T, a *Archive, done func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	wg.Go(func() { a.Maintain(ctx) })
	for !done() {
		must(t, ctx.Err())
		time.Sleep(5 * time.Millisecond)
	}
}

func holds(a *Archive, k document.Key) bool { _, err := a.Documents.Get(k); return err == nil }

func TestSeededNodeFetchesAllButWhatWasErased(t *testing.T) {
	t.Parallel()
	old, keys := history(t)
	for _, location := range []string{old.Dir, serve(t, old)} {
		seed := t.TempDir()
		must(t, WriteSeed(seed, inEpoch(t, 2, Seed{
			Skeleton: skeleton(t, old, old.Log.Size()),
			Copies:   []string{filepath.Join(seed, "gone"), location}, Erased: keys[1:],
		})))
		a := open(t, t.TempDir(), Options{Seed: seed, Peers: []string{location}, Key: operator})
		_, err1 := a.Log.Entry(10)
		_, err2 := a.Document(keys[0])
		must(t, errors.Join(err1, err2))
		maintain(t, a, a.Complete) // the operator may now throw the sources away
		must(t, a.SetCopies(nil))
		if missing, err := a.Check(t.Context(), 0); err != nil || len(missing) > 0 || !holds(a, keys[0]) || holds(a, keys[1]) {
			t.Fatalf("from %s: missing %v, %v", location, missing, err)
		}
	}
}

func TestArchiveWithALostSourceIsNotCalledComplete(t *testing.T) {
	t.Parallel()
	old, _ := history(t)
	seed := t.TempDir()
	must(t, WriteSeed(seed, inEpoch(t, 1, Seed{Skeleton: skeleton(t, old, old.Log.Size()), Copies: []string{filepath.Join(seed, "gone")}})))
	a := open(t, t.TempDir(), Options{Seed: seed})
	if maintain(t, a, func() bool { return a.Incomplete() > 0 }); a.Complete() {
		t.Fatal("it has no entries, and says that it is complete")
	}
}

// A recovery's sources may be in the intruder's hands, and the seed lists them.
func TestASeedsOldSourceCannotRelayTheNewKeysRequestsForDocuments(t *testing.T) {
	t.Parallel()
	old, keys := history(t)
	honest, err := url.Parse(serve(t, old))
	must(t, err)
	var leaked atomic.Bool
	relay := httputil.NewSingleHostReverseProxy(honest)
	relay.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode == http.StatusOK && strings.HasPrefix(r.Request.URL.Path, DocumentsPath) {
			leaked.Store(true)
		}
		return nil
	}
	suspect := httptest.NewServer(relay)
	defer suspect.Close()
	seed := t.TempDir()
	must(t, WriteSeed(seed, inEpoch(t, 1, Seed{Skeleton: skeleton(t, old, old.Log.Size()), Copies: []string{suspect.URL}})))
	a := open(t, t.TempDir(), Options{Seed: seed, Key: operator})
	_, _ = a.Document(keys[0])
	_, err = a.Check(t.Context(), 0)
	if must(t, err); leaked.Load() {
		t.Error("a source that has no key read documents with ours")
	}
}

func TestSeedReplacesAnOlderEpochAndNeverItsOwn(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	seed := t.TempDir()
	recovery := skeleton(t, a, 11)
	recovery.Tail[10] = []byte("the record")
	must(t, errors.Join(WriteSeed(seed, inEpoch(t, 2, Seed{Skeleton: recovery})), a.Close()))
	a = open(t, a.Dir, Options{Seed: seed})
	if !a.Seeded || a.Log.Size() != 11 || !holds(a, keys[0]) || holds(a, keys[1]) || !bytes.Equal(a.Checkpoint(), ReadCheckpoint(seed)) {
		t.Fatalf("the old epoch's branch survives: size %d", a.Log.Size())
	}
	must(t, errors.Join(a.Log.Append([][]byte{{9}}), a.Close()))
	if a = open(t, a.Dir, Options{Seed: seed}); a.Seeded || a.Log.Size() != 12 {
		t.Fatalf("a restart with the same seed left %d entries", a.Log.Size())
	}
}

func TestDamagedSeedOrOtherVersionIsRefused(t *testing.T) {
	t.Parallel()
	a, _ := history(t)
	must(t, a.Close())
	logtest.Flip(t, filepath.Join(LogDir(a.Dir), "0000001.tail"), 0.5)
	if _, err := Open(t.TempDir(), Options{Trust: founded(t), Seed: a.Dir}); err == nil {
		t.Error("a damaged seed was taken")
	}
	must(t, os.WriteFile(filepath.Join(a.Dir, markerName), []byte(durable.Stamp("cadastre archive 2")), 0o600))
	_, own := Open(a.Dir, Options{})
	if _, other := OpenCopy(t.Context(), a.Dir, nil); own == nil || other == nil {
		t.Errorf("version 2 gave %v and %v", own, other)
	}
}

func TestErasureSkippedWhileAwayIsCarriedOut(t *testing.T) {
	t.Parallel()
	peer, keys := history(t)
	saved := erasure.Saved{Size: peer.Log.Size(), Chain: founded(t), Marked: func(m rules.Mark) bool { return m.Index == keys[1].Index }}
	a := open(t, t.TempDir(), Options{Peers: []string{serve(t, peer)}, Key: operator, Saved: func() erasure.Saved { return saved }})
	s := skeleton(t, peer, peer.Log.Size())
	must(t, a.CatchUp(t.Context(), s.Size(), s.Root(), nil))
	maintain(t, a, func() bool { return holds(a, keys[0]) })
	if _, err := a.Document(keys[1]); !errors.Is(err, document.ErrNotHeld) {
		t.Fatalf("the erased document: %v", err)
	}
}

func TestStrangersGetNoDocuments(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	url := serve(t, a)
	for key, allowed := range map[*sig.PrivateKey]bool{nil: false, trusttest.Key("stranger"): false, operator: true} {
		c, err := OpenCopy(t.Context(), url, key)
		must(t, err)
		_, err = c.Document(keys[0])
		scanned := 0
		_ = c.ScanDocuments(0, 3*segment.Size, func(document.Key, []byte) { scanned++ })
		if allowed != (err == nil) || allowed != (scanned > 0) || c.Log.Size() != a.Log.Size() || len(c.Records()) != 1 || len(c.Checkpoints()) != 1 {
			t.Errorf("allowed %v: %d scanned, %v", allowed, scanned, err)
		}
	}
}

func TestSignedRequestFitsNoOtherRequest(t *testing.T) {
	accepts := func(sig.PublicKey) bool { return true }
	g, other := NewGuard(accepts), NewGuard(accepts)
	signed := authorization(operator, g.challenge(0, socketTag{}), http.MethodPost, "/a", []byte("body"))
	status := func(g *Guard, path, body string) int {
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header.Set("Authorization", signed)
		g.Require(func(http.ResponseWriter, *http.Request) {})(w, r)
		return w.Code
	}
	got := [5]int{status(g, "/a", "body"), status(g, "/b", "body"), status(g, "/a", "other"), status(other, "/a", "body")}
	g.started = g.started.Add(-challengeLife)
	if got[4] = status(g, "/a", "body"); got != [5]int{200, 403, 400, 401, 401} {
		t.Fatalf("the same request, another path, body, node and time gave %v", got)
	}
}

func TestReadingACopyWritesNothing(t *testing.T) {
	t.Parallel()
	a, keys := history(t)
	dir := t.TempDir()
	must(t, Clone(a.Dir, dir))
	logtest.Damage(t, filepath.Join(LogDir(dir), "0000001.tail"), func(b []byte) []byte { return b[:len(b)-3] })
	files := func() map[string]time.Time {
		times := map[string]time.Time{}
		must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { times[path] = info.ModTime(); return err }))
		return times
	}
	before := files()
	c, err := OpenCopy(t.Context(), dir, nil)
	must(t, err)
	_, err1 := c.Log.Read(0, int(c.Log.Size()), new(segment.Buffer))
	_, err2 := c.Document(keys[0])
	if must(t, errors.Join(err1, err2)); !maps.Equal(before, files()) || c.Log.Size() != a.Log.Size()-1 {
		t.Fatalf("the copy changed, or has size %d", c.Log.Size())
	}
}
