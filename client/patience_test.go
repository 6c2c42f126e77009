package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// delayed returns a URL at which the requests for path take delay longer.
func delayed(t *testing.T, target, path string, delay time.Duration) string {
	return proxy(t, target, func(r *http.Request, forward func() (int, []byte)) (int, []byte) {
		if r.URL.Path == path {
			status, body := forward() // first, since a late request may outlast the server
			time.Sleep(delay)
			return status, body
		}
		return forward()
	})
}

func patient(t *testing.T, chain *trust.Chain, replicas ...string) *client.Client {
	c := must(client.New(chain, client.Options{Dir: t.TempDir(), Replicas: replicas, Timeout: time.Minute}))
	t.Cleanup(c.Close)
	return c
}

// withStaleReplica returns a replica that stopped, at a time that is offset from now, before ALICE got her block.
func withStaleReplica(t *testing.T, offset time.Duration) (r *servertest.Registry, stale string) {
	r = servertest.New(t)
	r.Clock = func() time.Time { return time.Now().Add(offset) }
	r.Member("BOB", "10.2.0.0/16")
	stale = r.Clone().URL()
	r.Clock = func() time.Time { return time.Now().Add(offset + time.Minute) }
	r.Member("ALICE", "10.1.0.0/16")
	return r, stale
}

func TestCallsBesideASurveyDoNotTakeTheStaleAnswer(t *testing.T) {
	t.Parallel()
	r, stale := withStaleReplica(t, -time.Minute)
	// The honest replica shows itself only to a survey, and after the stale one has answered every call.
	const calls = 8
	var served atomic.Int32
	allServed := make(chan struct{})
	counted := proxy(t, stale, func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathLookup && served.Add(1) == calls {
			defer close(allServed)
		}
		return forward()
	})
	var surveyed atomic.Bool
	honest := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathLookup && !surveyed.Load() {
			return http.StatusBadGateway, nil
		}
		<-allServed
		surveyed.Store(true)
		return forward()
	})
	c := patient(t, r.Trust, counted, honest)
	var wg sync.WaitGroup
	for range calls {
		wg.Go(func() {
			answer, err := c.Find(t.Context(), "10.1.0.1")
			if err != nil || answer.Holder.Handle != "ALICE" {
				t.Errorf("a call missed the newer checkpoint: %v", err)
			}
		})
	}
	wg.Wait()
}

func TestCheckpointFromTheFutureGetsASecondOpinion(t *testing.T) {
	t.Parallel()
	r, stale := withStaleReplica(t, time.Hour)
	honest := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathLookup && req.URL.Query().Get("min") == "" { // so the stale one answers first
			return http.StatusBadGateway, nil
		}
		return forward()
	})
	answer := must(patient(t, r.Trust, stale, honest).Find(t.Context(), "10.1.0.1"))
	if answer.Holder.Handle != "ALICE" {
		t.Error("an old checkpoint passed for a fresh one")
	}
}

func TestHeadThatKeepsMovingDoesNotHoldACall(t *testing.T) {
	t.Parallel()
	r := servertest.New(t)
	r.Member("BOB", "10.2.0.0/16")
	behind := r.Clone().URL()
	r.Member("ALICE", "10.1.0.0/16")
	dir := t.TempDir()
	other := open(t, r.Trust, dir, r.URL())
	var proofs atomic.Int32
	// Another process moves the memory during each request.
	slow := proxy(t, "", func(req *http.Request, _ func() (int, []byte)) (int, []byte) {
		target := behind
		if req.URL.Path == api.PathConsistency {
			target = r.URL()
			if n := proofs.Add(1); n < 8 {
				r.Member("M"+string('A'+n), "10.1"+string('0'+n)+".0.0/16")
			}
		}
		_, _ = other.Refresh(t.Context()) // a failure only leaves the memory where it is
		return get(target + req.URL.RequestURI())
	})
	holderAt(t, open(t, r.Trust, dir, slow), "10.2.0.1")
	if n := proofs.Load(); n > 2 {
		t.Errorf("one answer took %d consistency proofs", n)
	}
}

func TestReplicaThatIsSlowAtEachStepGetsOneTurn(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, _ := aliceWrites(t)
	// The replica that is asked first takes 1.5 s for each step, and the second step ends only once the other is asked.
	var first atomic.Int32
	var waitedOut atomic.Bool
	otherAsked := make(chan struct{})
	noteOther := sync.OnceFunc(func() { close(otherAsked) })
	var urls []string
	for i := range int32(2) {
		urls = append(urls, proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if first.CompareAndSwap(0, i+1) {
				time.Sleep(1500 * time.Millisecond)
				return forward()
			}
			if first.Load() != i+1 {
				select {
				case <-otherAsked:
				case <-time.After(time.Second): // time enough to see a request that was given up
					noteOther()
				}
				return forward()
			}
			select {
			case <-otherAsked:
			case <-req.Context().Done():
				waitedOut.Store(true)
			}
			return forward()
		}))
	}
	if _, err := patient(t, r.Trust, urls...).Entry(t.Context(), 1); err != nil || waitedOut.Load() {
		t.Errorf("the other replica was asked only after a step of the first had timed out (%v)", err)
	}
}

func TestReplyThatTakesLongerThanATurnStillCounts(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, _ := aliceWrites(t)
	if holder := holderAt(t, patient(t, r.Trust, delayed(t, r.URL(), api.PathLookup, 2500*time.Millisecond)), "10.1.0.1"); holder != "ALICE" {
		t.Errorf("holder is %q", holder)
	}
}

func TestWriteThatTakesLongerThanATurnIsSaved(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := patient(t, r.Trust, delayed(t, r.URL(), api.PathSubmit, 3500*time.Millisecond))
	if _, err := c.Do(t.Context(), assignment(alice, "10.1.1.0/24"), keys("ALICE")); err != nil {
		t.Error(err)
	}
}

func TestFarClientFindsMovedReplicas(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r := servertest.New(t)
	r.Member("BOB", "10.2.0.0/16")
	moved := delayed(t, r.URL(), api.PathHead, time.Second)
	r.Recover(func(record *trust.Record) { record.Config.Replicas = []string{moved} })
	mirror := proxy(t, "", func(*http.Request, func() (int, []byte)) (int, []byte) {
		time.Sleep(2500 * time.Millisecond)
		return http.StatusOK, trust.Bundle{Records: r.View().Chain.Records(1)}.Marshal()
	})
	chain := r.Trust.WithAddresses(trust.Addresses{Replicas: []string{testenv.RefusingURL(t)}, Cosigners: map[string]string{"mirror-1": mirror}})
	if holder := holderAt(t, patient(t, chain), "10.2.0.1"); holder != "BOB" {
		t.Errorf("holder is %q", holder)
	}
}

func TestStoppedProcessOnTheSameMemoryHoldsNoCallPastItsTimeout(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, _ := aliceWrites(t)
	dir := t.TempDir()
	holderAt(t, open(t, r.Trust, dir, r.URL()), "10.1.0.1")
	held := must(durable.Lock(must(filepath.Glob(filepath.Join(dir, "*")))[0]))
	defer held.Close()
	defer time.AfterFunc(30*time.Second, func() { _ = held.Close() }).Stop()
	c := must(client.New(r.Trust, client.Options{Dir: dir, Replicas: []string{r.URL()}, Timeout: 4 * time.Second}))
	defer c.Close()
	holderAt(t, c, "10.1.0.1") // there is nothing to write
	r.Member("CAROL", "10.3.0.0/16")
	if _, err := c.Find(t.Context(), "10.3.0.1"); err == nil || !strings.Contains(err.Error(), "holds the lock") {
		t.Errorf("got %v, and want an error that names the lock", err)
	}
}

func TestStatusTakesAFollowersWordForALeaderOutOfReach(t *testing.T) {
	t.Parallel()
	for age, works := range map[time.Duration]bool{-time.Hour: true, time.Minute: false} {
		r := writable(t)
		r.Clock = func() time.Time { return time.Now().Add(-age) }
		r.Member("BOB", "10.2.0.0/16")
		follower := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if req.URL.Path != api.PathStatus {
				return forward()
			}
			return http.StatusOK, must(json.Marshal(api.Status{Name: "b", Leader: "a", Role: "follower", Serving: true, Checkpoint: checkpoint.Number{Epoch: 1}}))
		})
		if s := patient(t, r.Trust, follower).Status(t.Context()); (s.Problem == "" && s.Leader == "a") != works {
			t.Errorf("with a checkpoint %v old, the leader is %q and the problem %q", age, s.Leader, s.Problem)
		}
	}
}

func get(url string) (int, []byte) {
	response := must(http.Get(url)) //nolint:bodyclose // closed below
	defer response.Body.Close()
	return response.StatusCode, must(io.ReadAll(response.Body))
}
