package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/state"
)

// betweenPages returns a client of r. Before each page but a first is served, change is called with how many were before.
func betweenPages(t *testing.T, r *servertest.Registry, change func(count int)) *client.Client {
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.URL())))
	var mu sync.Mutex
	count := 0
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.RawQuery, "after%3D") {
			mu.Lock()
			change(count)
			count++
			mu.Unlock()
		}
		proxy.ServeHTTP(w, request)
	}))
	t.Cleanup(front.Close)
	return open(t, r.Trust, t.TempDir(), front.URL)
}

func allPages(t *testing.T, c *client.Client, query string) *client.Answer {
	return must(c.LookupAll(t.Context(), must(state.ParseQuery(query))))
}

func TestJoinedPagesAreTheStateOfTheirCheckpoint(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Do(assignment(alice, "10.1.1.0/24"), "ALICE")
	r.Do(assignment(alice, "10.1.2.0/24"), "ALICE")
	c := betweenPages(t, r, func(count int) {
		if count == 0 {
			r.Do(assignment(alice, "10.1.0.0/24"), "ALICE")
		}
	})
	if a := allPages(t, c, "inside:10.1.0.0/16 limit=1"); len(a.Records) != 3 || a.Span != nil {
		t.Errorf("%d records at checkpoint %s, with span %v", len(a.Records), a.Head.Number, a.Span)
	}
}

func TestPagesOfABusyRegistryNameTheirCheckpoints(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	for _, numbers := range []string{"10.2.0.0/24", "10.2.1.0/24"} {
		r.Do(&entry.Transfer{From: entry.Pool, To: alice, Range: servertest.Range(numbers)}, "ALICE", "registrar")
	}
	c := betweenPages(t, r, func(count int) { r.Do(assignment(alice, fmt.Sprintf("10.1.%d.0/24", count)), "ALICE") })
	all := allPages(t, c, "holdings:ALICE limit=1")
	if len(all.Holdings) != 3 || all.Span == nil || !all.Span.First.Less(all.Span.Last) || all.Span.Last != all.Head.Number {
		t.Errorf("%d holdings at checkpoint %s, with span %v", len(all.Holdings), all.Head.Number, all.Span)
	}
	first := must(c.Find(t.Context(), "10.2.0.0/23 limit=1"))
	if holder, _, err := c.SoleHolder(t.Context(), first); holder == nil || first.Span == nil {
		t.Errorf("the sole holder is %v, with span %v: %v", holder, first.Span, err)
	}
}

func TestPagesAreNeverJoinedIntoOverlappingHoldingsOrAcrossARecovery(t *testing.T) {
	for _, recovery := range []bool{false, true} {
		r := servertest.New(t)
		alice, bob := r.Member("ALICE", "10.1.0.0/24"), r.Member("BOB", "10.2.0.0/24")
		r.Do(&entry.Transfer{From: entry.Pool, To: alice, Range: servertest.Range("10.1.1.0/24")}, "ALICE", "registrar")
		var recovered uint64
		c := betweenPages(t, r, func(count int) {
			switch {
			case count != 2: // the third try is the first that may join several states
				r.Do(assignment(bob, fmt.Sprintf("10.2.0.%d", count)), "BOB")
			case recovery:
				r.Recover(nil)
				recovered = r.View().Epoch
			default:
				r.Do(&entry.Transfer{From: alice, To: bob, Range: servertest.Range("10.1.0.0/23")}, "ALICE", "BOB", "registrar")
			}
		})
		a := allPages(t, c, "10.1.0.0/22 limit=1")
		if a.Span == nil || a.Span.First.Epoch < recovered || a.Holdings[0].Range.Overlaps(a.Holdings[1].Range) {
			t.Errorf("got %v, with span %v", a.Holdings, a.Span)
		}
	}
}
