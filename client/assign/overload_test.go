package assign

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
)

// An overloaded replica has no room for its first two requests.
type overloaded struct {
	*servertest.Registry
	requests atomic.Int32
}

func (o *overloaded) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	if o.requests.Add(1) <= 2 {
		return slices.Repeat([]server.Result{{Outcome: api.Refused, Retry: true, Busy: true}}, len(batch))
	}
	return o.Registry.Submit(ctx, batch)
}

func TestASyncWaitsOutAnOverload(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.c.Close()
	s.c = must(client.New(s.r.Trust, client.Options{Dir: s.memory, Replicas: []string{servertest.Serve(t, &overloaded{Registry: s.r}, server.Config{})}}))
	s.apply(s.plan(rowA+rowB, Options{}))
	if now := s.records(); len(now) != 2 {
		t.Errorf("the sync left %q", now)
	}
}
