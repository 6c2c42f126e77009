package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/sleep"
)

var well = api.Status{Leader: "replica-1", Serving: true, Checkpoint: checkpoint.Number{Epoch: 1, Size: 9}}

// A script is how a replica treats one write. It returns the reply.
type script func(req *http.Request, forward func() (int, []byte)) (int, []byte)

func saves(_ *http.Request, forward func() (int, []byte)) (int, []byte) { return forward() }

func says(result api.Result) script {
	return func(*http.Request, func() (int, []byte)) (int, []byte) {
		return http.StatusOK, must(json.Marshal(api.SubmitReply{Results: []api.Result{result}}))
	}
}

func drops(*http.Request, func() (int, []byte)) (int, []byte) { panic(http.ErrAbortHandler) }

// A pair is two replicas, of which the first to be sent a write ails. It holds
// that write until release is closed, or for a little less than the client would wait.
type pair struct {
	ailing   atomic.Int32 // its number from 1, or 0
	release  chan struct{}
	heldOut  atomic.Bool
	requests atomic.Int32
	other    *api.Status // of the replica that does not ail; well if nil
}

// client returns a client of the pair. The replica that ails gives status, or is silent if that is nil.
func (p *pair) client(t *testing.T, r *bubble, status *api.Status, first, second script) *client.Client {
	p.release = make(chan struct{})
	var urls []string
	for number := int32(1); number <= 2; number++ {
		urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			switch req.URL.Path {
			case api.PathSubmit:
				p.requests.Add(1)
				if !p.ailing.CompareAndSwap(0, number) {
					return second(req, forward)
				}
				select {
				case <-p.release:
				case <-time.After(2900 * time.Millisecond):
					p.heldOut.Store(true)
				}
				return first(req, forward)
			case api.PathStatus:
				if p.ailing.Load() != number {
					return http.StatusOK, must(json.Marshal(cmp.Or(p.other, &well)))
				}
				if status == nil {
					<-req.Context().Done()
				}
				return http.StatusOK, must(json.Marshal(status))
			}
			return forward()
		}))
	}
	return open(t, r.Trust, t.TempDir(), urls...)
}

func TestUpdateDoesNotWaitOutAnAilingReplicaAndIsSavedOnce(t *testing.T) {
	behind := well
	behind.Checkpoint.Size--
	for name, status := range map[string]*api.Status{
		"frozen":                  nil,
		"cut off from the others": {Serving: true, Checkpoint: well.Checkpoint},
		"behind":                  &behind,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
				size := r.View().Tree.N
				var p pair
				landed := make(chan struct{})
				late := func(_ *http.Request, forward func() (int, []byte)) (int, []byte) {
					defer close(landed)
					return forward()
				}
				saved := must(p.client(t, r, status, late, saves).Submit(t.Context(), change))
				if p.heldOut.Load() {
					t.Error("the client waited, though the other replica was well")
				}
				close(p.release)
				<-landed
				if must(saved.Verify(r.Trust)).ID != change.ID() || r.View().Tree.N != size+2 || p.requests.Load() != 2 {
					t.Errorf("%d requests made %d new entries", p.requests.Load(), r.View().Tree.N-size)
				}
			})
		})
	}
}

func TestUpdateAtAFrozenLeaderAwaitsTheElectionAtAnotherReplica(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		p := pair{other: &api.Status{Serving: true, Checkpoint: checkpoint.Number{Epoch: 1, Size: 1000}, Problem: "no leader"}}
		c := p.client(t, r, nil, drops, saves)
		defer close(p.release)
		if must(c.Submit(t.Context(), change)); p.heldOut.Load() {
			t.Error("the client waited for the frozen replica")
		}
	})
}

func TestUpdateDoesNotWaitAtALeaderThatHasBeenReplaced(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		later := well
		later.Term++
		p := pair{other: &later}
		c := p.client(t, r, &well, drops, saves)
		defer close(p.release)
		if must(c.Submit(t.Context(), change)); p.heldOut.Load() {
			t.Error("the client waited for the leader of an earlier term")
		}
	})
}

func TestUpdateDoesNotWaitOutAStandInThatIsCutOffToo(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		var requests, heldOut atomic.Int32
		var urls []string
		for range 3 {
			var cutOff atomic.Bool
			urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
				switch {
				case req.URL.Path == api.PathStatus && cutOff.Load():
					return http.StatusOK, must(json.Marshal(api.Status{Serving: true, Checkpoint: well.Checkpoint}))
				case req.URL.Path == api.PathStatus:
					return http.StatusOK, must(json.Marshal(well))
				case req.URL.Path == api.PathSubmit && requests.Add(1) <= 2:
					cutOff.Store(true)
					if sleep.For(t.Context(), 2900*time.Millisecond) {
						heldOut.Add(1)
					}
					return drops(req, forward)
				}
				return forward()
			}))
		}
		if must(open(t, r.Trust, t.TempDir(), urls...).Submit(t.Context(), change)); heldOut.Load() == 2 {
			t.Error("the client waited, though the third replica was well")
		}
	})
}

func TestStandInsRefusalWaitsForTheFirstRequest(t *testing.T) {
	refuses := says(api.Result{Outcome: api.Refused, Reason: "no"})
	busy := says(api.Result{Outcome: api.Refused, Retry: true, Busy: true})
	for name, c := range map[string]struct {
		first, standIn script
		want           api.Outcome
	}{
		"both refuse":                       {refuses, refuses, api.Refused},
		"the first saves":                   {saves, refuses, api.Saved},
		"the first saves, the other's busy": {saves, busy, api.Saved},
		"the first is lost":                 {drops, refuses, api.Unknown},
		"the first does not know":           {says(api.Result{Outcome: api.Unknown}), refuses, api.Unknown},
		"the stand-in's is lost":            {refuses, drops, api.Unknown},
		"the stand-in's save is unproven":   {refuses, says(api.Result{Outcome: api.Saved, Index: 1}), api.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
				var p pair
				standIn := func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
					time.AfterFunc(100*time.Millisecond, func() { close(p.release) })
					return c.standIn(req, forward)
				}
				_, err := p.client(t, r, nil, c.first, standIn).Submit(t.Context(), change)
				if client.OutcomeOf(err) != c.want || p.requests.Load() != 2 {
					t.Errorf("got %v after %d requests, want %s", err, p.requests.Load(), c.want)
				}
			})
		})
	}
}

func TestLateUpdatesAreNotSentTwiceWhenNoReplicaIsBetter(t *testing.T) {
	const writes, replicas, wait = 40, 3, 1200 * time.Millisecond
	for name, c := range map[string]struct {
		status api.Status
		delay  time.Duration
	}{
		"a slow round": {well, 0},
		"an election":  {api.Status{Serving: true}, 0},
		"an overload":  {well, 350 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
				var sent, asked atomic.Int32
				var urls []string
				for range replicas {
					urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
						switch req.URL.Path {
						case api.PathSubmit:
							sent.Add(1)
							time.Sleep(wait)
						case api.PathStatus:
							asked.Add(1)
							time.Sleep(c.delay)
							return http.StatusOK, must(json.Marshal(c.status))
						}
						return forward()
					}))
				}
				user := open(t, r.Trust, t.TempDir(), urls...)
				began := time.Now()
				var wg sync.WaitGroup
				for range writes {
					wg.Go(func() {
						if _, err := user.Submit(t.Context(), change); err != nil {
							t.Error(err)
						}
					})
				}
				wg.Wait()
				// Each replica is compared at most five times a second, in two requests.
				mostAsked := int32(time.Since(began).Seconds() * replicas * 5 * 2)
				if sent.Load() != writes || asked.Load() > mostAsked {
					t.Errorf("%d writes made %d requests, and %d for a status", writes, sent.Load(), asked.Load())
				}
			})
		})
	}
}

func TestDraftDoesNotWaitOutAFrozenReplica(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		var asked, waitedOut atomic.Bool
		freezeFirst := func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if asked.CompareAndSwap(false, true) {
				select {
				case <-req.Context().Done():
				case <-time.After(1900 * time.Millisecond):
					waitedOut.Store(true)
				}
			}
			return forward()
		}
		c := open(t, r.Trust, t.TempDir(), r.proxy(t, freezeFirst), r.proxy(t, freezeFirst))
		if _, err := c.Draft(t.Context(), change.Op); err != nil || waitedOut.Load() {
			t.Errorf("got %v; waited for the frozen replica: %v", err, waitedOut.Load())
		}
	})
}

func TestStandInIsFoundThoughAnotherReplicaHasFrozenToo(t *testing.T) {
	const replicas = 3
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		// The first replica to get the write freezes, and so does the next one that is asked for its status.
		var ailing, second atomic.Int32
		var gaveUp, waited atomic.Bool
		thawed, thaw := context.WithCancel(t.Context())
		defer thaw()
		var urls []string
		for number := int32(1); number <= replicas; number++ {
			urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
				if req.URL.Path == api.PathSubmit {
					ailing.CompareAndSwap(0, number)
				} else if req.URL.Path == api.PathStatus && ailing.Load() != number {
					second.CompareAndSwap(0, number)
				}
				switch {
				case number == ailing.Load() || number == second.Load():
					select {
					case <-req.Context().Done():
						gaveUp.Store(true)
					case <-thawed.Done():
					}
					panic(http.ErrAbortHandler)
				case req.URL.Path == api.PathStatus:
					return http.StatusOK, must(json.Marshal(well))
				case req.URL.Path == api.PathSubmit:
					waited.Store(gaveUp.Load())
				}
				return forward()
			}))
		}
		must(open(t, r.Trust, t.TempDir(), urls...).Submit(t.Context(), change))
		if waited.Load() {
			t.Error("the client waited for a frozen replica until it gave up")
		}
	})
}

func TestReceiptIsCheckedThoughItsReplicaFreezesAfterAnswering(t *testing.T) {
	inBubble(t, func(t *testing.T, r *bubble, change *client.Change) {
		var frozen, sent atomic.Int32
		thawed, thaw := context.WithCancel(t.Context())
		defer thaw()
		var urls []string
		for number := int32(1); number <= 2; number++ {
			urls = append(urls, r.proxy(t, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
				if req.URL.Path == api.PathSubmit {
					sent.Add(1)
					defer frozen.CompareAndSwap(0, number)
				} else if frozen.Load() == number && req.URL.Path == api.PathHead {
					<-thawed.Done()
				}
				return forward()
			}))
		}
		if must(open(t, r.Trust, t.TempDir(), urls...).Submit(t.Context(), change)); sent.Load() != 1 {
			t.Errorf("the client gave the receipt up, and sent the change %d times", sent.Load())
		}
	})
}
