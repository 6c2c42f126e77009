package archive

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestCatchUpKeepsItsTilesOnALinkThatBreaksNowAndThen(t *testing.T) {
	t.Parallel()
	entries := logtest.Tiny(0, 0, 200*segment.TileSize)
	source := open(t, t.TempDir(), Options{})
	must(t, source.Log.Append(entries))
	var mu sync.Mutex
	asked := 0
	peer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		if strings.Contains(r.URL.Path, "/entries/") {
			asked++
		}
		breaks := asked%100 == 50
		mu.Unlock()
		if breaks { // in the middle of a reply, which the HTTP client never repeats by itself
			w.Header().Set("Content-Length", "100")
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		}
		source.Handler(nil).ServeHTTP(w, r)
	}))
	defer peer.Close()
	a := open(t, t.TempDir(), Options{Peers: []string{peer.URL}})
	var err error
	for range 5 {
		err = a.CatchUp(t.Context(), uint64(len(entries)), logtest.Root(entries), nil)
	}
	must(t, err)
}
