package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/rules"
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

// unnamedBalancer adds no header. It deals the requests for each path but a lookup's to other twice, and then to current.
func unnamedBalancer(t *testing.T, current, other string, lookups *atomic.Int32) string {
	var mu sync.Mutex
	asked := map[string]int{}
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		mu.Lock()
		defer mu.Unlock()
		to, path := current, r.In.URL.Path
		if asked[path]++; path == api.PathLookup {
			lookups.Add(1)
		} else if asked[path]%3 != 0 {
			to = other
		}
		r.SetURL(must(url.Parse(to)))
	}})
	t.Cleanup(front.Close)
	return front.URL
}

func TestAReadIsNotBegunAgainBecauseOtherServersLackItsCheckpoint(t *testing.T) {
	testenv.Slow(t)
	for _, others := range []string{"have passed it", "are behind"} {
		t.Run(others, func(t *testing.T) {
			r, memory := servertest.New(t), t.TempDir()
			founding, other := r.Trust, r.Clone().URL()
			must(open(t, founding, memory, other).Refresh(t.Context()))
			r.Member("ALICE", "10.1.0.0/16")
			r.Recover(func(*trust.Record) {})
			current := r.Clone().URL()
			if others == "have passed it" {
				r.Member("BOB", "10.2.0.0/16")
				other = r.URL()
			}
			var lookups atomic.Int32
			c := open(t, founding, memory, unnamedBalancer(t, current, other, &lookups))
			// One more attempt goes beside a slow one.
			if answer, err := c.Find(t.Context(), "10.1.0.1"); err != nil || answer.Holder == nil || lookups.Load() > 2 {
				t.Fatalf("after %d lookups got %+v, %v", lookups.Load(), answer, err)
			}
		})
	}
}

type readOnly struct{ *servertest.Registry }

func (readOnly) Status() api.Status { return api.Status{Name: "follower", Role: api.RoleReadOnly} }

func TestAFollowerThatNamesNoLeaderDoesNotShowThatWritesAreRefused(t *testing.T) {
	for _, age := range []time.Duration{-time.Minute, time.Minute} { // the first is fresh however slow the machine
		r := writable(t)
		r.Clock = func() time.Time { return time.Now().Add(-age) }
		r.Member("ALICE", "10.1.0.0/16")
		s := open(t, r.Trust, t.TempDir(), servertest.Serve(t, readOnly{r}, server.Config{})).Status(t.Context())
		if (s.Problem == "") != (age < 0) || strings.Contains(s.Problem, "no replica leads") {
			t.Errorf("with a checkpoint %s old, the problem is %q", age, s.Problem)
		}
	}
}

// writable founds a registry whose record allows changes. The usual stand-in is of the old kind, and takes them all the same.
func writable(t *testing.T) *servertest.Registry {
	return servertest.Found(t, trusttest.Escrowing(5, 4))
}

func TestStatusKnowsFromTheRecordThatAnOutdatedEpochTakesNoChange(t *testing.T) {
	r := servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(time.Minute) }
	r.Member("ALICE", "10.1.0.0/16")
	s := open(t, r.Trust, t.TempDir(), servertest.Serve(t, readOnly{r}, server.Config{})).Status(t.Context())
	if !strings.Contains(s.Problem, "upkeep") {
		t.Errorf("the problem is %q", s.Problem)
	}
}

func TestAServerFromBeforeVersion7DoesNotRefuseASetForGood(t *testing.T) {
	r, memory := servertest.NewUnder(t, rules.SetsVersion-1), t.TempDir()
	founding, old := r.Trust, r.Clone().URL()
	r.Clock = func() time.Time { return time.Now().Add(-time.Minute) } // so that the client leaves out its checkpoint
	r.Recover(func(record *trust.Record) { record.Config.Rules = rules.SetsVersion })
	current := r.URL()
	must(open(t, founding, memory, current).Refresh(t.Context()))
	c := open(t, founding, memory, balancer(t, func(request *http.Request) string {
		if request.URL.Path == api.PathLookup && request.URL.Query().Get("min") == "" {
			return old
		}
		return current
	}))
	if _, err := c.Find(t.Context(), "set:AS64496:AS-X"); err != nil {
		t.Error(err)
	}
}

type stopped struct{ *servertest.Registry }

func (stopped) View() *server.View { return nil }

func TestAClientLeavesTheConnectionsThatABalancerDealtToAStoppedServer(t *testing.T) {
	testenv.Slow(t)
	r := servertest.New(t)
	type dealt struct{}
	var next atomic.Value
	next.Store(servertest.Serve(t, stopped{r}, server.Config{}))
	front := httptest.NewUnstartedServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(must(url.Parse(r.In.Context().Value(dealt{}).(string))))
	}})
	front.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, dealt{}, next.Load())
	}
	front.Start()
	t.Cleanup(front.Close)
	c := open(t, r.Trust, t.TempDir(), front.URL)
	if _, err := c.Find(t.Context(), "10.1.0.1"); err == nil {
		t.Fatal("a stopped server answered")
	}
	next.Store(r.URL())
	_, _ = c.Find(t.Context(), "10.1.0.1")
	if _, err := c.Find(t.Context(), "10.1.0.1"); err != nil {
		t.Error(err)
	}
}
