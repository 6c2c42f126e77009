package mirror

import (
	"net/http"
	"sync"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// tiledLogs serves the log to monitors, under the origin of each epoch.
type tiledLogs struct {
	store    *witness.Store
	log      *logstore.Log
	byOrigin sync.Map // of http.Handler
}

// routes returns the calls under /ORIGIN-HASH/.
func (t *tiledLogs) routes() (table witness.Table) {
	table.Add("GET /{origin}/checkpoint", witness.Computes, t)
	table.Add("GET /{origin}/extent", witness.Slight, t)
	table.Add("GET /{origin}/tile/", witness.ReadsLog, t)
	table.Add("GET /{origin}/tile/entries/", witness.ReadsLog, t)
	return table
}

func (t *tiledLogs) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	hash := r.PathValue("origin")
	for _, e := range t.store.Chain().Epochs() {
		if witness.OriginHash(e.Origin) == hash {
			http.StripPrefix("/"+hash, t.handler(e.Origin)).ServeHTTP(w, r)
			return
		}
	}
	http.NotFound(w, r)
}

// handler returns an origin's handler, which is kept since it remembers blocks between their tiles.
func (t *tiledLogs) handler(origin string) http.Handler {
	log, ok := t.byOrigin.Load(origin)
	if !ok {
		log, _ = t.byOrigin.LoadOrStore(origin, tiles.Handler(t.log.Local(), func() []byte {
			if s := t.store.Latest(); s != nil && s.Origin == origin {
				return s.Bytes()
			}
			return nil
		}))
	}
	return log.(http.Handler)
}
