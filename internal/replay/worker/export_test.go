package worker

import (
	"context"
	"net"
	"net/http"
	"strings"

	"meridian.example/cadastre/internal/node/peer"
)

// ServeBehind is Serve with a function that sees each call first. It sees a call whose reply is
// a stream again, as "mid-apply" or "mid-finish", when half of the first frame has been sent.
func (s *Server) ServeBehind(ctx context.Context, l net.Listener, before func(*http.Request)) error {
	routes := s.routes(ctx)
	return peer.Serve(ctx, l, s.Key, s.knows, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		before(r)
		for _, stream := range []string{"apply", "finish"} {
			if strings.Contains(r.URL.Path, "/"+stream) {
				again := r.Clone(r.Context())
				again.URL.Path = "/mid-" + stream
				w = &pausingWriter{ResponseWriter: w, pause: func() { before(again) }}
			}
		}
		routes.ServeHTTP(w, r)
	}), s.Log)
}

// A pausingWriter calls pause in the middle of its first write.
type pausingWriter struct {
	http.ResponseWriter
	pause func()
}

func (w *pausingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *pausingWriter) Write(b []byte) (n int, err error) {
	if w.pause == nil {
		return w.ResponseWriter.Write(b)
	}
	pause := w.pause
	w.pause = nil
	// A pause that outlasts its caller panics, and this may not be the handler's goroutine.
	defer func() {
		if cause := recover(); cause != nil {
			err = cause.(error)
		}
	}()
	half, _ := w.ResponseWriter.Write(b[:len(b)/2]) // the second write fails too
	_ = http.NewResponseController(w).Flush()       // as above
	pause()
	n, err = w.ResponseWriter.Write(b[half:])
	return half + n, err
}

// Orphan ends every session, as orphanTime without a heartbeat does.
func (s *Server) Orphan() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, open := range s.sessions {
		open.end()
	}
}
