package archive

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/trusttest"
)

// signedHistory returns an archive with one sealed chunk, and that chunk's hints.
func signedHistory(t *testing.T) (*Archive, []byte) {
	t.Helper()
	a, entries := open(t, t.TempDir(), Options{}), logtest.Tiny(0, 0, segment.ChunkSize)
	for i := range 300 {
		c := entry.Change{Stamp: entry.Stamp{Seq: uint64(i)}, Op: &entry.Withdraw{}}
		c.Sign(trusttest.Key("holder"))
		entries[7*i] = c.Bytes()
	}
	must(t, errors.Join(a.Log.Append(entries), a.Log.Seal()))
	hints := new(batch.Hinter).Append(nil, entries)
	if len(hints) == 0 {
		t.Fatal("the chunk has no hints")
	}
	return a, hints
}

func hintsIn(a *Archive) []byte { return segment.ReadHints(LogDir(a.Dir), 0)[0].Bytes }

func TestAbsentOrFalseHintsAreMended(t *testing.T) {
	t.Parallel()
	a, want := signedHistory(t)
	if !bytes.Equal(hintsIn(a), want) {
		t.Fatal("sealing wrote no hints")
	}
	path := filepath.Join(LogDir(a.Dir), segment.HintsName(0))
	for _, harm := range []func(){
		func() { must(t, os.Remove(path)) },
		func() { logtest.Flip(t, path, 0.6) },
		func() { logtest.Flip(t, path, 0.01) },
		func() { logtest.Damage(t, path, func(b []byte) []byte { return b[:len(b)-1] }) },
	} {
		harm()
		maintain(t, a, func() bool { return bytes.Equal(hintsIn(a), want) })
	}
	before, err := os.Stat(path)
	must(t, errors.Join(err, a.Log.MendHints(t.Context(), 0)))
	if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) {
		t.Errorf("true hints were written again: %v", err)
	}
}

func TestHintsThatCannotBeWrittenDoNotStopSealing(t *testing.T) {
	t.Parallel()
	a := open(t, t.TempDir(), Options{})
	must(t, os.Mkdir(filepath.Join(LogDir(a.Dir), segment.HintsName(0)), 0o700))
	must(t, errors.Join(a.Log.Append(logtest.Tiny(0, 0, segment.ChunkSize)), a.Log.Seal()))
}

func TestRefillTakesStoredChunksAndFallsBackOnTiles(t *testing.T) {
	t.Parallel()
	old, want := signedHistory(t)
	liar := t.TempDir()
	must(t, Clone(old.Dir, liar))
	logtest.Flip(t, filepath.Join(LogDir(liar), segment.Name(0)), 0.7)
	for _, servesStored := range []bool{true, false} {
		var bundles atomic.Int32
		handler := old.Handler(nil)
		peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasPrefix(r.URL.Path, "/log/tile/entries/") {
				bundles.Add(1)
			}
			if !servesStored && strings.HasPrefix(r.URL.Path, stored.Path) {
				http.NotFound(w, r)
				return
			}
			handler.ServeHTTP(w, r)
		}))
		defer peer.Close()
		a := open(t, t.TempDir(), Options{Peers: []string{peer.URL}})
		must(t, errors.Join(a.SetCopies([]string{liar}), a.Log.Adopt(skeleton(t, old, old.Log.Size())), a.FetchAbsent(t.Context())))
		if byTiles := bundles.Load() > 0; byTiles == servesStored || servesStored && !bytes.Equal(hintsIn(a), want) {
			t.Errorf("stored %v: %d bundles were asked for, and %d bytes of hints came", servesStored, bundles.Load(), len(hintsIn(a)))
		}
		peer.Close()
		must(t, a.SetCopies(nil))
		_, err := a.Log.Read(0, segment.ChunkSize, new(segment.Buffer))
		must(t, err)
	}
}
