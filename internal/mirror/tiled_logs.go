package mirror

import (
	"net/http"
	"strings"
	"sync"

	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/witness"
)

// tiledLogs serves the log to monitors, under the origin of each epoch.
type tiledLogs struct {
	store    *witness.Store
	log      *logstore.Log
	byOrigin sync.Map // of http.Handler
}

// find returns the tiled log under /ORIGIN-HASH/, if path lies there.
func (t *tiledLogs) find(path string) (prefix string, log http.Handler) {
	for _, e := range t.store.Chain().Epochs() {
		prefix = "/" + witness.OriginHash(e.Origin)
		if strings.HasPrefix(path, prefix+"/") {
			return prefix, t.handler(e.Origin)
		}
	}
	return "", nil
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
