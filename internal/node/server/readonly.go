package server

import (
	"strings"

	"github.com/valyala/fasthttp"

	"meridian.example/cadastre/api"
)

// NewReadOnly returns a follower's server, which sends those with a change, or in want of a document, to the replicas.
func NewReadOnly(backend Reader, config Config) *Server {
	s := New(nil, config)
	s.backend = backend
	for _, path := range []string{api.PathSubmit, api.PathEnquire, api.PathDocument} {
		s.routes[path] = route{fasthttp.MethodPost, s.sendToReplicas}
	}
	return s
}

// HandleReading serves each GET under prefix from the newest view. An *api.Error reaches the client. Call it before Serve.
func (s *Server) HandleReading(prefix string, handle func(*fasthttp.RequestCtx, *Served) error) {
	r := route{fasthttp.MethodGet, func(ctx *fasthttp.RequestCtx) error {
		v, err := s.atLeastMin(ctx)
		if err != nil {
			return err
		}
		return handle(ctx, v)
	}}
	s.Handle(prefix, func(ctx *fasthttp.RequestCtx) { s.run(ctx, r) })
}

// sendToReplicas leaves the body unread, since it may hold personal data.
func (s *Server) sendToReplicas(*fasthttp.RequestCtx) error {
	replicas := "the trust file lists them"
	if v := s.backend.View(); v != nil && len(v.Chain.Current().Config.Replicas) > 0 {
		replicas = strings.Join(v.Chain.Current().Config.Replicas, " ")
	}
	return failure(api.CodeNotFound, "this is a follower, which takes no changes and holds no documents; ask a replica (%s)", replicas)
}

// whyNoView is the error for a reader while the backend has no view.
func (s *Server) whyNoView() error {
	if s.writer == nil {
		if alarm := s.backend.Status().Alarm; alarm != nil {
			return failure(api.CodeBehind, "this follower has raised an alarm at entry %d, and has yet to find a true checkpoint before it; ask another follower", alarm.Index)
		}
	}
	return failure(api.CodeBehind, "this replica is catching up; ask another")
}
