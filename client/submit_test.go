package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/sig"
)

// closedURL returns a loopback address at which nothing listens.
// leader is a replica whose handling of writes a test decides.
type leader struct {
	*servertest.Registry
	submit func([]server.Submission) []server.Result
}

func (l leader) Submit(_ context.Context, batch []server.Submission) []server.Result {
	return l.submit(batch)
}

func aliceWrites(t *testing.T) (*servertest.Registry, *client.Change) {
	r := servertest.New(t)
	return r, &client.Change{Change: r.Change(assignment(r.Member("ALICE", "10.1.0.0/16"), "10.1.0.0/24"), "ALICE")}
}

func TestLostReplyIsResentAndSavedOnce(t *testing.T) {
	r, change := aliceWrites(t)
	size := r.View().Tree.N
	var sent atomic.Int32
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		status, body := forward()
		if req.URL.Path == api.PathSubmit && sent.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		return status, body
	}))
	saved := must(c.Submit(t.Context(), change))
	if proven := must(saved.Verify(r.Trust)); proven.ID != change.ID() || !slices.Contains(proven.Signers, trusttest.Key("ALICE").Public()) {
		t.Errorf("the receipt proves %+v", proven)
	}
	if again := must(c.Submit(t.Context(), change)); again.Index != saved.Index || r.View().Tree.N != size+2 || sent.Load() != 3 {
		t.Errorf("indexes %d and %d, %d new entries, %d requests", saved.Index, again.Index, r.View().Tree.N-size, sent.Load())
	}
}

func TestRefusalIsNeverReportedAfterAnAttemptThatMayHaveLanded(t *testing.T) {
	reply := func(result api.Result) []byte {
		return must(json.Marshal(api.SubmitReply{Results: []api.Result{result}}))
	}
	for name, c := range map[string]struct {
		status int
		first  []byte
		want   api.Outcome
	}{
		"a dropped connection": {0, nil, api.Unknown},
		"an unknown outcome":   {200, reply(api.Result{Outcome: api.Unknown}), api.Unknown},
		"a garbled reply":      {200, []byte("{"), api.Unknown},
		"a gateway's error":    {504, []byte("timeout"), api.Unknown},
		"an internal error":    {500, []byte(`{"code":"internal"}`), api.Unknown},
		"an unproven save":     {200, reply(api.Result{Outcome: api.Saved, Index: 1}), api.Unknown},
		"a rate limit":         {429, []byte(`{"code":"busy"}`), api.Refused},
		"a passing refusal":    {200, reply(api.Result{Outcome: api.Refused, Retry: true}), api.Refused},
	} {
		t.Run(name, func(t *testing.T) {
			r, change := aliceWrites(t)
			var sent atomic.Int32
			user := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
				switch {
				case req.URL.Path != api.PathSubmit:
					return forward()
				case sent.Add(1) > 1:
					return http.StatusOK, reply(api.Result{Outcome: api.Refused, Reason: "no"})
				case c.status == 0:
					panic(http.ErrAbortHandler)
				}
				return c.status, c.first
			}))
			for range 2 { // the doubt outlasts the call
				if _, err := user.Submit(t.Context(), change); client.OutcomeOf(err) != c.want || sent.Load() < 2 {
					t.Errorf("got %v after %d requests, want %s", err, sent.Load(), c.want)
				}
			}
		})
	}
}

func TestUnreachableRegistryIsARefusalUnlessTheFileWasSentBefore(t *testing.T) {
	r, change := aliceWrites(t)
	err := failedSubmit(t, r.Trust, unreachable, change)
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || !refusal.Temporary {
		t.Errorf("got %v", err)
	}
	change.InDoubt = true
	if err := failedSubmit(t, r.Trust, unreachable, change); client.OutcomeOf(err) != api.Unknown {
		t.Errorf("got %v", err)
	}
}

func TestReceiptMustHoldTheSignersOwnChange(t *testing.T) {
	r, change := aliceWrites(t)
	url := servertest.Serve(t, leader{r, func(batch []server.Submission) []server.Result {
		c := batch[0].Change
		c.Stamp.Seq++
		c.Signatures = nil
		c.Sign(trusttest.Key("ALICE"))
		return r.Submit(context.Background(), batch)
	}}, server.Config{})
	err := failedSubmit(t, r.Trust, url, change)
	if client.OutcomeOf(err) != api.Unknown || !strings.Contains(err.Error(), "is another") {
		t.Errorf("got %v", err)
	}
}

func TestOneBadChangeDoesNotSpoilItsBatch(t *testing.T) {
	r, good := aliceWrites(t)
	alice := good.Parties()[0]
	changes := []*client.Change{
		{Change: r.Change(assignment(alice, "10.1.1.0/24"), "STRANGER")},
		{Change: r.Change(&entry.AddEvidence{Holder: alice, Range: servertest.Range("10.1.0.0/16"), Document: entry.Hash{1}}, "ALICE")},
		good,
		{Change: r.Change(&entry.SetFields{Holder: alice}, "ALICE")},
	}
	var got []api.Outcome
	for _, result := range open(t, r.Trust, t.TempDir(), testenv.RefusingURL(t), r.URL()).SubmitMany(t.Context(), changes) {
		got = append(got, client.OutcomeOf(result.Err))
	}
	if want := []api.Outcome{api.Refused, api.Refused, api.Saved, api.Refused}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTheChangeOfAnUnknownOutcomeStaysInDoubtAfterARestart(t *testing.T) {
	r, change := aliceWrites(t)
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), says(api.Result{Outcome: api.Refused, Reason: "no"})))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	first := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		status, body := forward()
		if req.URL.Path == api.PathSubmit {
			cancel()
			panic(http.ErrAbortHandler)
		}
		return status, body
	}))
	_, err := first.Submit(ctx, change)
	unknown, ok := errors.AsType[*client.UnknownError](err)
	if !ok {
		t.Fatalf("got %v", err)
	}
	if _, err := c.Submit(t.Context(), must(client.ParseChange(unknown.Change.Marshal()))); client.OutcomeOf(err) != api.Unknown {
		t.Errorf("a saved change ends with: %v", err)
	}
}

func TestARefusalWaitsForAnEarlierCallWithTheSameChange(t *testing.T) {
	for earlier, want := range map[api.Outcome]api.Outcome{api.Saved: api.Unknown, api.Refused: api.Refused} {
		r, change := aliceWrites(t)
		refuses := says(api.Result{Outcome: api.Refused, Reason: "no"})
		arrived, overtaken := make(chan struct{}), make(chan struct{})
		var sent atomic.Int32
		c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			if req.URL.Path != api.PathSubmit {
				return forward()
			}
			switch sent.Add(1) {
			case 1:
				close(arrived)
				<-overtaken
				if earlier == api.Saved {
					return forward()
				}
			case 2:
				close(overtaken)
			}
			return refuses(req, forward)
		}))
		ended := make(chan error)
		go func() {
			_, err := c.Submit(t.Context(), change)
			ended <- err
		}()
		<-arrived
		_, err := c.Submit(t.Context(), change)
		if client.OutcomeOf(<-ended) == api.Unknown { // its request ran out of time
			want = api.Unknown
		}
		if client.OutcomeOf(err) != want {
			t.Errorf("beside a call that is %s, got %v", earlier, err)
		}
	}
}

func TestOrdersForManyHoldersAreSentInPartsThatALeaderCanFinish(t *testing.T) {
	r, _ := aliceWrites(t)
	var requests atomic.Int32
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathSubmit {
			requests.Add(1)
		}
		return forward()
	}))
	key, head := sig.KeyFromSeed([32]byte{1}), must(c.Refresh(t.Context()))
	orders := make([]*client.Change, 48)
	for i := range orders {
		op := &entry.BindKeys{}
		for j := range 256 {
			op.Bindings = append(op.Bindings, entry.Binding{Holder: entry.HolderID{byte(i), byte(j), 1}, Key: key.Public()})
		}
		orders[i] = c.DraftAt(head, op)
		orders[i].Sign(key)
	}
	if c.SubmitMany(t.Context(), orders); requests.Load() < 3 {
		t.Errorf("12,288 keys went in %d requests", requests.Load())
	}
}
