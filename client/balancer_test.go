package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/server"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

// balancer is one URL for the servers that choose names.
func balancer(t *testing.T, choose func(*http.Request) string) string {
	front := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(choose(r.In)))) },
		ModifyResponse: func(r *http.Response) error { r.Header.Set("Via", "1.1 balancer"); return nil },
	})
	t.Cleanup(front.Close)
	return front.URL
}

// lagging shows an old view until it has been asked a few times.
type lagging struct {
	*servertest.Registry
	old   *server.View
	asked atomic.Int32
}

func (l *lagging) View() *server.View {
	if l.asked.Add(1) < 8 {
		return l.old
	}
	return l.Registry.View()
}

func TestAServerThatIsSlightlyBehindWaitsForTheHeadThatAnotherNamed(t *testing.T) {
	r := servertest.New(t)
	behind := servertest.Serve(t, &lagging{Registry: r, old: r.View()}, server.Config{})
	r.Member("ALICE", "10.1.0.0/16")
	ahead := r.URL()
	var lookups atomic.Int32
	c := open(t, r.Trust, t.TempDir(), balancer(t, func(request *http.Request) string {
		if request.URL.Path != api.PathLookup || lookups.Add(1) > 1 {
			return behind
		}
		return ahead
	}))
	if answer, err := c.Find(t.Context(), "holder:ALICE"); err != nil || answer.Holder == nil {
		t.Fatalf("got %+v, %v", answer, err)
	}
}

func TestALookupIsAskedAgainIfTheNextServerSkippedItsCheckpoint(t *testing.T) {
	r := servertest.New(t)
	old := r.Clone().URL()
	r.Member("ALICE", "10.1.0.0/16")
	current := r.URL()
	var requests atomic.Int32
	c := open(t, r.Trust, t.TempDir(), balancer(t, func(*http.Request) string {
		if requests.Add(1) == 1 {
			return old
		}
		return current
	}))
	if answer, err := c.Find(t.Context(), "holder:ALICE"); err != nil || answer.Holder == nil {
		t.Fatalf("got %+v, %v", answer, err)
	}
}

func TestAReturningClientSharesAURLAndRefusesAnOlderAnswerFromIt(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) }
	cached := r.Clone().URL()
	r.Member("ALICE", "10.1.0.0/16")
	current, memory := r.URL(), t.TempDir()
	must(open(t, r.Trust, memory, current).Refresh(t.Context()))

	var shared atomic.Bool
	c := open(t, r.Trust, memory, balancer(t, func(request *http.Request) string {
		if request.URL.Path == api.PathLookup && request.URL.Query().Get("min") == "" {
			shared.Store(true)
			return cached
		}
		return current
	}))
	if answer, err := c.Find(t.Context(), "holder:ALICE"); err != nil || answer.Holder == nil || !shared.Load() {
		t.Fatalf("got %+v, %v; it tried the shared URL: %t", answer, err, shared.Load())
	}
}

func TestALookupIsAskedAgainIfTheNextServerHasNotHeardOfTheFence(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	unaware, aware := r.Clone().URL(), r.URL()
	r.Fence(trusttest.Approve(r.Trust.Current().Fence("theft")))
	var asked atomic.Bool
	c := open(t, r.Trust, t.TempDir(), balancer(t, func(request *http.Request) string {
		if request.URL.Path == api.PathFence && !asked.Swap(true) {
			return unaware
		}
		return aware
	}))
	if answer, err := c.Find(t.Context(), "holder:ALICE"); err != nil || answer.Fence == nil {
		t.Fatalf("got %+v, %v", answer, err)
	}
}

func TestAReadIsAskedAgainIfTheNextServerLacksTheNewEpoch(t *testing.T) {
	r := servertest.New(t)
	r.Member("ALICE", "10.1.0.0/16")
	founding, old := r.Trust, r.Clone().URL()
	r.Recover(func(*trust.Record) {})
	current := r.URL()
	var asked atomic.Int32
	c := open(t, founding, t.TempDir(), balancer(t, func(request *http.Request) string {
		if request.URL.Path == api.PathEpochs && asked.Add(1) < 6 {
			return old
		}
		return current
	}))
	if answer, err := c.Find(t.Context(), "holder:ALICE"); err != nil || answer.Holder == nil {
		t.Fatalf("got %+v, %v", answer, err)
	}
}
