package feed

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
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
