package servertest

import (
	"net/http"
	"strings"

	"filippo.io/torchwood"

	"meridian.example/cadastre/internal/node/server"
)

// entryTiles serves a backend's entries as a replica's archive does. It has no tiles of hashes.
func entryTiles(backend server.Backend) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		t, err := torchwood.ParseTilePath(strings.TrimPrefix(r.URL.Path, "/log/"))
		first := t.N * torchwood.TileWidth
		if err != nil || t.L != -1 || first+int64(t.W) > backend.View().Tree.N {
			http.NotFound(w, r)
			return
		}
		entries, err := backend.Entries(first, t.W)
		var body []byte
		for i := 0; i < len(entries) && err == nil; i++ {
			body, err = torchwood.AppendTileEntry(body, entries[i])
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = w.Write(body) // The client has gone.
	}
}
