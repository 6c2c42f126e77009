package peer

import (
	"net/http"
	"sync"
)

// These are how many replies of one route a key may have under way.
const (
	// PartsAtOnce is for tiles and the like. It is twice what a replica that catches up asks for.
	PartsAtOnce = 32
	// WholesAtOnce is for replies that can take tens of megabytes. A caller needs one, and dead connections may hold the others.
	WholesAtOnce = 4
)

// InTurns runs h for at most atOnce calls of each key. A reply takes memory until its caller has
// read it, so the other calls wait before theirs is built. A key holds up only itself, and only at h.
func InTurns(atOnce int, h http.HandlerFunc) http.HandlerFunc {
	var byKey sync.Map // of chan struct{}
	return func(w http.ResponseWriter, r *http.Request) {
		stored, _ := byKey.LoadOrStore(CallerKey(r), make(chan struct{}, atOnce))
		turns := stored.(chan struct{})
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
			h(w, r)
		case <-r.Context().Done():
			http.Error(w, "the call ended while this key's earlier replies were unread", http.StatusTooManyRequests)
		}
	}
}
