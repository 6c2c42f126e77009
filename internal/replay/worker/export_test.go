package worker

import (
	"context"
	"net"
	"net/http"

	"meridian.example/cadastre/internal/peer"
)

// ServeBehind is Serve with a function that sees each call first.
func (s *Server) ServeBehind(ctx context.Context, l net.Listener, before func(*http.Request)) error {
	routes := s.routes(ctx)
	return peer.Serve(ctx, l, s.Key, s.knows, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(r)
		routes.ServeHTTP(w, r)
	}), s.Log)
}
