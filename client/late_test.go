package client_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/internal/testenv"
)

func TestRefusalWaitsForARequestThatOutlastedItsTurn(t *testing.T) {
	testenv.Slow(t)
	refuses := says(api.Result{Outcome: api.Refused, Reason: "no"})
	for name, c := range map[string]struct {
		late script
		want api.Outcome
	}{
		"it refuses too":   {refuses, api.Refused},
		"it saves":         {saves, api.Unknown},
		"it is lost":       {drops, api.Unknown},
		"it does not know": {says(api.Result{Outcome: api.Unknown}), api.Unknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, change := aliceWrites(t)
			var requests atomic.Int32
			// A client that holds a refusal back asks for the status of the replica that it waits for.
			awaited := make(chan struct{})
			release := sync.OnceFunc(func() { close(awaited) })
			defer release()
			slow := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
				switch {
				case req.URL.Path == api.PathStatus && requests.Load() > 1:
					release()
					return forward()
				case req.URL.Path != api.PathSubmit:
					return forward()
				case requests.Add(1) > 1:
					return refuses(req, forward)
				}
				<-awaited
				return c.late(req, forward)
			})
			receipt, err := open(t, r.Trust, t.TempDir(), slow).Submit(t.Context(), change)
			// The two replies come on two connections, so a receipt may still overtake the refusal.
			if overtook := name == "it saves" && receipt != nil && err == nil; !overtook && client.OutcomeOf(err) != c.want {
				t.Errorf("got %v, want %s", err, c.want)
			}
		})
	}
}

func TestChangeThatAnEarlierCallSavesGetsItsReceiptAfterABusyRefusal(t *testing.T) {
	r, change := aliceWrites(t)
	var requests atomic.Int32
	first, second := make(chan struct{}), make(chan struct{})
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path != api.PathSubmit {
			return forward()
		}
		switch requests.Add(1) {
		case 1:
			close(first)
			<-second
		case 2:
			close(second)
			return says(api.Result{Outcome: api.Refused, Retry: true, Busy: true})(req, forward)
		}
		return forward()
	}))
	var earlier sync.WaitGroup
	defer earlier.Wait()
	earlier.Go(func() { _, _ = c.Submit(t.Context(), change) })
	<-first
	if _, err := c.Submit(t.Context(), change); err != nil {
		t.Error(err)
	}
}

// After a recovery each replica may need longer than its turn to search the log for a batch.
func TestReplyCountsThoughTheNextReplicaWasAskedMeanwhile(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, change := aliceWrites(t)
	var requests atomic.Int32
	again := make(chan struct{})
	slow := func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path != api.PathSubmit {
			return forward()
		}
		switch requests.Add(1) {
		case 1:
			<-again
			return forward()
		case 2:
			time.AfterFunc(time.Second, func() { close(again) })
		}
		<-t.Context().Done()
		return drops(req, forward)
	}
	if _, err := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), slow)).Submit(t.Context(), change); err != nil {
		t.Error(err)
	}
}

func TestChangeThatALateRequestSavesGetsItsReceiptAfterARefusal(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	r, change := aliceWrites(t)
	var requests atomic.Int32
	refused := make(chan struct{})
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path != api.PathSubmit {
			return forward()
		}
		switch requests.Add(1) {
		case 1:
			<-refused
		case 2:
			time.AfterFunc(200*time.Millisecond, func() { close(refused) })
			return says(api.Result{Outcome: api.Refused, Reason: "paused"})(req, forward)
		}
		return forward()
	}))
	if _, err := c.Submit(t.Context(), change); err != nil {
		t.Error(err)
	}
}

func TestALateRefusalEndsACallsDoubt(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	// The second request's refusal may overtake the first's, which excuses a third.
	const tooMany = 4
	r, change := aliceWrites(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var requests atomic.Int32
	again := make(chan struct{})
	outage := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path != api.PathSubmit {
			return forward()
		}
		switch requests.Add(1) {
		case 1:
			select {
			case <-again:
			case <-ctx.Done():
			}
		case 2:
			close(again)
		case tooMany:
			cancel()
		}
		return says(api.Result{Outcome: api.Refused, Retry: true, Reason: "no leader"})(req, forward)
	})
	c := must(client.New(r.Trust, client.Options{Dir: t.TempDir(), Replicas: []string{outage}, Timeout: time.Hour}))
	defer c.Close()
	_, err := c.Submit(ctx, change)
	if requests.Load() >= tooMany {
		t.Fatal("the call goes on asking, though every request has ended in a refusal")
	}
	if client.OutcomeOf(err) != api.Refused {
		t.Errorf("got %v, want a refusal", err)
	}
}
