package client_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
)

// withReplicas returns a client of n replicas that has heard from each. From
// then on, before runs ahead of every lookup that reaches one.
func withReplicas(t *testing.T, r *bubble, n int, before func(replica int, req *http.Request)) *client.Client {
	var warm atomic.Bool
	var urls []string
	for i := range n {
		urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if warm.Load() && req.URL.Path == api.PathLookup {
				before(i, req)
			}
			return forward()
		}))
	}
	c := open(t, r.Trust, t.TempDir(), urls...)
	for range 10 * n {
		holderAt(t, c, "10.1.0.1")
	}
	warm.Store(true)
	return c
}

func TestLookupDoesNotWaitOutAFrozenReplica(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, _ *client.Change) {
		var asked, waitedOut atomic.Int32
		c := withReplicas(t, r, 3, func(replica int, req *http.Request) {
			if replica != 0 {
				return
			}
			asked.Add(1)
			select {
			case <-req.Context().Done():
			case <-time.After(1500 * time.Millisecond):
				waitedOut.Add(1)
			}
		})
		for asked.Load() == 0 {
			if holder := holderAt(t, c, "10.1.0.1"); holder != "ALICE" {
				t.Fatalf("got holder %q", holder)
			}
		}
		if waitedOut.Load() > 0 {
			t.Error("the client waited, though two other replicas were well")
		}
	})
}

func TestReplicasThatAreAllSlowAnswerEveryLookupWithoutMuchMoreLoad(t *testing.T) {
	const callers, each = 4, 20
	inBubble(t, func(t *testing.T, r *bubble, _ *client.Change) {
		var sent atomic.Int32
		c := withReplicas(t, r, 5, func(int, *http.Request) {
			sent.Add(1)
			time.Sleep(120 * time.Millisecond)
		})
		var wg sync.WaitGroup
		for range callers {
			wg.Go(func() {
				for range each {
					if _, err := c.Find(t.Context(), "10.1.0.1"); err != nil {
						t.Error(err)
					}
				}
			})
		}
		if wg.Wait(); sent.Load() > callers*each*3/2 {
			t.Errorf("%d lookups made %d requests", callers*each, sent.Load())
		}
	})
}

func TestSlowReplicaIsAskedAgainWhenTheOthersAreWorse(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, _ *client.Change) {
		c := withReplicas(t, r, 2, func(replica int, req *http.Request) {
			if replica == 0 {
				time.Sleep(400 * time.Millisecond)
			} else {
				<-req.Context().Done()
			}
		})
		for range 2 { // so that each comes first once
			if holder := holderAt(t, c, "10.1.0.1"); holder != "ALICE" {
				t.Fatalf("got holder %q", holder)
			}
		}
	})
}

func TestLoneReplicaThatTurnsSlowStillAnswers(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, _ *client.Change) {
		c := withReplicas(t, r, 1, func(int, *http.Request) { time.Sleep(400 * time.Millisecond) })
		if holder := holderAt(t, c, "10.1.0.1"); holder != "ALICE" {
			t.Fatalf("got holder %q", holder)
		}
	})
}
