package feed

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch/fetchtest"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

func TestWholeChunksShowWhatTilesDoAndCannotHideAChange(t *testing.T) {
	testenv.Slow(t)
	holder, other := entry.HolderID{1}, entry.HolderID{2}
	bought := number.Single(number.ASN, number.From64(64496))
	log := logtest.Tiny(0, 0, 2*segment.ChunkSize+9)
	plant := func(index int, from, to entry.HolderID) {
		log[index] = (&entry.Change{Op: &entry.Transfer{From: from, To: to, Range: bought}}).Bytes()
	}
	// Others' changes to the numbers matter only once the holder has had them.
	want := []uint64{100, 101, segment.ChunkSize + 5, 2*segment.ChunkSize + 3}
	plant(99, other, entry.Pool)
	plant(100, other, holder)
	for _, index := range want[1:] {
		plant(int(index), other, entry.Pool)
	}
	tree := checkpoint.Tree{Size: uint64(len(log)), Root: merkle.RootOf(log, 0, nil)}

	var bundles atomic.Int64
	watch := func(entries [][]byte, whole bool) (seen []uint64, err error) {
		dir := t.TempDir()
		a, err := archive.Open(dir, archive.Options{})
		logtest.Must(t, err)
		logtest.Must(t, errors.Join(a.Log.Append(entries), a.Close())) // which waits until the chunks are stored
		a, err = archive.Open(dir, archive.Options{})
		logtest.Must(t, err)
		defer a.Close()
		handler := a.Handler(nil)
		mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, "/entries/") {
				bundles.Add(1)
			}
			if !whole && strings.HasPrefix(r.URL.Path, stored.Path) {
				http.NotFound(w, r)
				return
			}
			handler.ServeHTTP(w, r)
		}))
		defer mirror.Close()
		r := &reader{http: mirror.Client(), chain: trusttest.Found(t, trusttest.Founding(4, 3, 1))}
		events, err := r.read(t.Context(), mirror.URL, filter.NewSieve(&filter.Filter{Holder: holder}), tree.Size, tree)
		for _, event := range events {
			seen = append(seen, event.Index)
		}
		return seen, err
	}
	if seen, err := watch(log, true); err != nil || !slices.Equal(seen, want) || bundles.Load() > 1 {
		t.Errorf("whole chunks showed %v and %v, and took %d tiles", seen, err, bundles.Load())
	}
	if seen, err := watch(log, false); err != nil || !slices.Equal(seen, want) {
		t.Errorf("tiles showed %v and %v", seen, err)
	}
	log[100] = []byte("hidden")
	if seen, err := watch(log, true); err == nil {
		t.Errorf("a mirror that hid a change was believed: %v", seen)
	}
}

func TestChunksCrossANarrowLinkOnceAndWithoutTheirHints(t *testing.T) {
	testenv.Slow(t)
	if testenv.RanApart(t) {
		return
	}
	log, random := make([][]byte, 2*segment.ChunkSize), rand.NewChaCha8([32]byte{})
	for i := range log {
		log[i] = make([]byte, 16)
		_, _ = random.Read(log[i])
	}
	dir := t.TempDir()
	a, err := archive.Open(dir, archive.Options{})
	logtest.Must(t, err)
	logtest.Must(t, errors.Join(a.Log.Append(log), a.Close()))
	a, err = archive.Open(dir, archive.Options{})
	logtest.Must(t, err)
	defer a.Close()
	tree, chain := checkpoint.Tree{Size: uint64(len(log)), Root: merkle.RootOf(log, 0, nil)}, trusttest.Found(t, trusttest.Founding(4, 3, 1))
	synctest.Test(t, func(t *testing.T) {
		narrow := fetchtest.New(160 << 10) // The two chunks take 13 s together.
		narrow.Spares = func(r *http.Request) bool {
			if strings.Contains(r.URL.Path, "/entries/") || strings.HasSuffix(r.URL.Path, ".hints") {
				t.Errorf("it asks for %s", r.URL)
			}
			return !strings.HasSuffix(r.URL.Path, ".seg")
		}
		r := &reader{http: narrow.Client(a.Handler(nil)), chain: chain}
		_, err := r.read(t.Context(), "http://127.0.0.1", filter.NewSieve(), tree.Size, tree)
		logtest.Must(t, err)
	})
}
