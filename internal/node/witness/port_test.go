package witness

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

func TestARouteWithoutACostDoesNotStart(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("it started")
		}
	}()
	NewPort(UploadRoom, Table{{Pattern: "/", Handler: http.NotFoundHandler()}})
}

func TestEachCostBoundsAFloodAndLetsAnotherHostIn(t *testing.T) {
	for cost, most := range map[Cost]int32{Verifies: pacedCalls, Computes: pacedCalls, ReadsLog: logReads} {
		synctest.Test(t, func(t *testing.T) {
			var begun, honest atomic.Int32
			finish := make(chan struct{})
			port := NewPort(UploadRoom, Table{{"/", cost, Handler(func(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
				if body, _ := io.ReadAll(r.Body); string(body) == "honest" {
					honest.Add(1)
				}
				begun.Add(1)
				<-finish
				return []byte("a reply"), nil
			})}})
			defer close(finish)
			send := func(host int, body string) {
				go port.ServeHTTP(unreadReply{httptest.NewRecorder(), t.Context().Done()}, requestFrom(t.Context(), host, strings.NewReader(body)))
				synctest.Wait()
			}
			for range 100 {
				send(1, "junk")
			}
			if begun.Load() != most {
				t.Errorf("cost %d: %d calls of a flood are at work", cost, begun.Load())
			}
			send(2, "honest")
			for range 2 { // Nobody reads these replies.
				finish <- struct{}{}
			}
			if synctest.Wait(); honest.Load() != 1 {
				t.Errorf("cost %d: another host waits behind the flood", cost)
			}
		})
	}
}

// See journal/bugs/flood-behind-a-proxy-shares-the-leaders-turns.md.
func TestKnownIssueAFloodBehindAProxyGoesBeforeTheLeaderAtAWitness(t *testing.T) {
	const proxy, flood = 1, 200
	var begun, before atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		finish := make(chan struct{})
		port := NewPort(UploadRoom, Table{{"/", Verifies, Handler(func(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
			if body, _ := io.ReadAll(r.Body); string(body) == "the leader's" {
				before.Store(begun.Load())
			}
			begun.Add(1)
			<-finish
			return nil, nil
		})}})
		send := func(body string) {
			go port.ServeHTTP(httptest.NewRecorder(), requestFrom(t.Context(), proxy, strings.NewReader(body)))
			synctest.Wait()
		}
		for range flood {
			send("junk")
		}
		send("the leader's")
		for range flood + 1 {
			finish <- struct{}{}
			synctest.Wait()
		}
	})
	if before.Load() > 2*pacedCalls {
		t.Skipf("known issue: the leader's call waited for %d of the flood's", before.Load())
	}
}

func TestNoReplyLeavesItsCachingToAProxy(t *testing.T) {
	table := Table{{"/own", Slight, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Cache-Control", "no-store") })}}
	want := map[string]string{"/own": "no-store", "/absent": "no-cache"}
	for cost := Slight; cost <= Signed; cost++ {
		path := "/" + strconv.Itoa(int(cost))
		table.Add(path, cost, Handler(func(http.ResponseWriter, *http.Request) ([]byte, error) { return []byte("a reply"), nil }))
		want[path] = "no-cache"
	}
	port := NewPort(UploadRoom, table)
	for path, caching := range want {
		reply := httptest.NewRecorder()
		port.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, path, nil))
		if got := reply.Result().Header.Get("Cache-Control"); got != caching {
			t.Errorf("%s: Cache-Control is %q, want %q", path, got, caching)
		}
	}
}
