package client_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

// stalled is a replica that has had no checkpoint lately. Unless it is only slow, its leader refuses all changes.
type stalled struct {
	*servertest.Registry
	onlySlow bool
}

func (stalled) Stalled() bool { return true }

func (s stalled) Enquire(context.Context, []server.Submission) []server.Result {
	if s.onlySlow {
		return nil
	}
	return []server.Result{{Outcome: api.Refused, Reason: "no quorum", Retry: true}}
}

func (s stalled) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	if s.onlySlow {
		return s.Registry.Submit(ctx, batch)
	}
	return s.Enquire(ctx, batch)
}

func TestRefusalInAnOutageIsFirmThoughAReplicaFreezesAfterItsKnock(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, change := aliceWrites(t)
	url := servertest.Serve(t, stalled{Registry: r}, server.Config{})
	thaw := make(chan struct{})
	defer close(thaw)
	var frozen atomic.Bool
	sleeper := proxy(t, url, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if !frozen.Load() {
			frozen.Store(req.URL.Path == api.PathHealth)
			return forward()
		}
		if req.URL.Path == api.PathSubmit {
			t.Error("the frozen replica was given the change, and will pass it on when it wakes")
		}
		<-thaw
		panic(http.ErrAbortHandler)
	})
	_, err := open(t, r.Trust, t.TempDir(), sleeper, url).Submit(t.Context(), change)
	if client.OutcomeOf(err) != api.Refused || !frozen.Load() {
		t.Errorf("got %v, want the refusal", err)
	}
}

func TestChangeIsSavedThroughAReplicaThatIsOnlySlow(t *testing.T) {
	for _, barred := range []bool{false, true} {
		r, change := aliceWrites(t)
		url := servertest.Serve(t, stalled{r, true}, server.Config{})
		front := func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if barred && req.URL.Path == api.PathEnquire {
				return http.StatusForbidden, nil
			}
			return forward()
		}
		if _, err := open(t, r.Trust, t.TempDir(), proxy(t, url, front), proxy(t, url, front)).Submit(t.Context(), change); err != nil {
			t.Errorf("with enquiries barred %v: %v", barred, err)
		}
	}
}
