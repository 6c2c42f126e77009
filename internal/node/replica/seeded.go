package replica

import (
	"net/http"

	"meridian.example/cadastre/internal/node/peer"
)

// A recovery that is run again asks each replica whether it has the seed already, and sends any documents
// that it has found since. It has only the new log key to show, so that key may connect, and this is all that it may do.

func (r *Replica) serveSeeded(w http.ResponseWriter, req *http.Request) {
	if !r.isLogKey(peer.CallerKey(req)) {
		http.Error(w, "this replica has no epoch of that log key", http.StatusForbidden)
	}
}

func (r *Replica) serveSeedDocuments(w http.ResponseWriter, req *http.Request) {
	if !r.isLogKey(peer.CallerKey(req)) {
		http.Error(w, "this replica has no epoch of that log key", http.StatusForbidden)
	} else if err := r.archive.TakePack(req.Body); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
