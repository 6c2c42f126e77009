package client_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
)

func TestBusyLeaderIsNotAskedAgainUnlessTheChangeIsInDoubt(t *testing.T) {
	for _, inDoubt := range []bool{false, true} {
		r, change := aliceWrites(t)
		change.InDoubt = inDoubt
		var sent atomic.Int32
		c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if req.URL.Path != api.PathSubmit || sent.Add(1) > 1 {
				return forward()
			}
			return http.StatusOK, must(json.Marshal(api.SubmitReply{Results: []api.Result{{Outcome: api.Refused, Retry: true, Busy: true}}}))
		}))
		_, err := c.Submit(t.Context(), change)
		if refusal, refused := errors.AsType[*client.RefusedError](err); inDoubt && err != nil || !inDoubt && (!refused || !refusal.Temporary) {
			t.Errorf("in doubt %v: got %v after %d requests", inDoubt, err, sent.Load())
		}
	}
}

func TestOutageDoesNotMultiplyTheWrites(t *testing.T) {
	testenv.Slow(t)
	r, change := aliceWrites(t)
	var sent atomic.Int32
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path != api.PathSubmit {
			return forward()
		}
		sent.Add(1)
		return http.StatusOK, must(json.Marshal(api.SubmitReply{Results: []api.Result{{Outcome: api.Refused, Retry: true}}}))
	}))
	if _, err := c.Submit(t.Context(), change); client.OutcomeOf(err) != api.Refused || sent.Load() > 4 {
		t.Errorf("got %v after %d requests", err, sent.Load())
	}
}

// limited returns a client whose replica answers busy to the requests for path
// that refuse picks, by their number.
func limited(t *testing.T, r *servertest.Registry, path string, refuse func(n int32) bool) (*client.Client, *atomic.Int32) {
	var sent atomic.Int32
	return open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == path && refuse(sent.Add(1)) {
			return http.StatusTooManyRequests, must(json.Marshal(api.Error{Code: api.CodeBusy, Message: "slow down"}))
		}
		return forward()
	})), &sent
}

func TestCrowdPastTheRateLimitDoesNotKeepAsking(t *testing.T) {
	testenv.Slow(t)
	const callers = 100
	r, change := aliceWrites(t)
	c, sent := limited(t, r, api.PathSubmit, func(int32) bool { return true })
	var wg sync.WaitGroup
	for range callers {
		wg.Go(func() {
			_, err := c.Submit(t.Context(), change)
			if refusal, refused := errors.AsType[*client.RefusedError](err); !refused || !refusal.Temporary {
				t.Errorf("got %v", err)
			}
		})
	}
	// Waiting out the limit takes about ten requests.
	if wg.Wait(); sent.Load() > 3*callers {
		t.Errorf("%d calls made %d requests", callers, sent.Load())
	}
}

func TestLoneCallerPastTheRateLimitIsOnlySlowed(t *testing.T) {
	r, _ := aliceWrites(t)
	c, _ := limited(t, r, api.PathLookup, func(n int32) bool { return n%3 != 0 })
	for range 2 {
		if holder := holderAt(t, c, "10.1.0.1"); holder != "ALICE" {
			t.Errorf("got holder %q", holder)
		}
	}
}

func TestAChangeInDoubtWaitsOutAnOverloadLongerThanOneTimeout(t *testing.T) {
	testenv.Slow(t)
	const timeout = 2 * time.Second
	for status, reply := range map[int]any{
		http.StatusOK:              api.SubmitReply{Results: []api.Result{{Outcome: api.Refused, Retry: true, Busy: true}}},
		http.StatusTooManyRequests: api.Error{Code: api.CodeBusy, Message: "slow down"},
	} {
		r, change := aliceWrites(t)
		change.InDoubt = true
		began := sync.OnceValue(time.Now)
		var turnedAway, taken atomic.Int32
		url := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			switch {
			case req.URL.Path != api.PathSubmit:
			case time.Since(began()) < timeout:
				turnedAway.Add(1)
				return status, must(json.Marshal(reply))
			default:
				taken.Add(1)
			}
			return forward()
		})
		c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{url}, Timeout: timeout}))
		t.Cleanup(c.Close)
		// On a starved machine a request may time out, for which no patience is promised.
		if err := c.SubmitPatiently(t.Context(), []*client.Change{change})[0].Err; err != nil && turnedAway.Load() > 1 && taken.Load() == 0 {
			t.Errorf("status %d: %v", status, err)
		}
	}
}
