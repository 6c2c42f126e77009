package provenlog

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logtest"
)

// Each request costs a distant node a round trip, and a proof makes them one after another.
func TestProofsAndTheLastChunkAreNotFetchedAgain(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, stitch.ChunkSize+1000)
	a, err := archive.Open(t.TempDir(), archive.Options{})
	must(t, err)
	defer a.Close()
	must(t, a.Log.Append(entries))
	var mu sync.Mutex
	asked := map[string]int{}
	handler := a.Handler(nil)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		asked[r.URL.Path]++
		mu.Unlock()
		handler.ServeHTTP(w, r)
	}))
	defer node.Close()
	log := prove(t, checkpoint.Tree{Size: uint64(len(entries)), Root: merkle.RootOf(entries, 0, nil)}, nil, node.URL)
	mu.Lock()
	clear(asked)
	mu.Unlock()

	for round := range 2 {
		for tile := range 10 {
			size := 5000*tile + 77 + 100*round
			if !log.Tree.Contains(uint64(size), merkle.RootOf(entries[:size], 0, nil)) {
				t.Fatalf("the tree of %d entries was not proven", size)
			}
		}
		last := log.Tree.NewReader().Chunk(1).Entries
		if !slices.EqualFunc(last, entries[stitch.ChunkSize:], bytes.Equal) {
			t.Fatal("the last chunk is wrong")
		}
		clear(last) // as a caller does with entries that were given up
	}
	mu.Lock()
	defer mu.Unlock()
	for path, times := range asked {
		if times > 1 {
			t.Errorf("%s was fetched %d times", path, times)
		}
	}
}
