package worker

import (
	"context"
	"encoding/gob"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"

	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/sig"
)

// Serve answers the holders of the auditors' keys, until ctx ends.
func Serve(ctx context.Context, l net.Listener, key *sig.PrivateKey, auditors []sig.PublicKey, log *slog.Logger) error {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+helloPath, func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, maxBody)
		_ = gob.NewEncoder(w).Encode(runtime.GOMAXPROCS(0)) // the caller notices a lost reply
	})
	return peer.Serve(ctx, l, key, func(key sig.PublicKey) bool { return slices.Contains(auditors, key) }, mux, log)
}
