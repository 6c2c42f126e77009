package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
)

func TestProxysErrorInJSONIsNoRefusal(t *testing.T) {
	for _, code := range []string{"gateway_timeout", api.CodeBusy} {
		r, change := aliceWrites(t)
		url := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			status, body := forward()
			if req.URL.Path == api.PathSubmit {
				return http.StatusGatewayTimeout, []byte(`{"code":"` + code + `","message":"no reply"}`)
			}
			return status, body
		})
		if err := failedSubmit(t, r.Trust, url, change); client.OutcomeOf(err) != api.Unknown {
			t.Errorf("after a 504 with the code %q, a saved change ends with: %v", code, err)
		}
	}
}

func TestNoWriteGoesToAURLThatDroppedTheKnock(t *testing.T) {
	r, change := aliceWrites(t)
	refuses := says(api.Result{Outcome: api.Refused, Reason: "no"})
	var dead atomic.Int32 // the number of the first replica to be asked anything
	var urls []string
	for number := int32(1); number <= 2; number++ {
		urls = append(urls, proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
			dead.CompareAndSwap(0, number)
			if dead.Load() == number {
				panic(http.ErrAbortHandler)
			}
			if req.URL.Path == api.PathSubmit {
				return refuses(req, forward)
			}
			return forward()
		}))
	}
	if _, err := open(t, r.Trust, t.TempDir(), urls...).Submit(t.Context(), change); client.OutcomeOf(err) != api.Refused {
		t.Errorf("got %v, want the refusal", err)
	}
}

func TestReplicaThatFreezesInAnOutageIsNotGivenTheChange(t *testing.T) {
	testenv.Slow(t)
	r, change := aliceWrites(t)
	stalled := says(api.Result{Outcome: api.Refused, Reason: "no quorum", Retry: true})
	answer := func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathSubmit {
			return stalled(req, forward)
		}
		return forward()
	}
	var frozen atomic.Bool
	thaw := make(chan struct{})
	defer close(thaw)
	sleeper := proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if !frozen.Load() {
			return answer(req, forward)
		}
		<-thaw
		panic(http.ErrAbortHandler)
	})
	c := open(t, r.Trust, t.TempDir(), proxy(t, r.URL(), answer), sleeper)
	for _, freeze := range []bool{false, true} {
		frozen.Store(freeze)
		if _, err := c.Submit(t.Context(), change); client.OutcomeOf(err) != api.Refused {
			t.Errorf("with frozen %v, got %v", freeze, err)
		}
	}
}

// resigned returns a copy of a change with the signatures of these keys alone.
func resigned(change *entry.Change, names ...string) *client.Change {
	again := &client.Change{Change: &entry.Change{Context: change.Context, Stamp: change.Stamp, Op: change.Op}}
	for _, key := range keys(names...) {
		again.Sign(key)
	}
	return again
}

func TestSavedChangeSettlesWhoeverElseSignsIt(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	r.Do(&entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key("clerk").Public(), Roles: entry.AllRoles}}, "ALICE")
	change := r.Change(assignment(alice, "10.1.0.0/24"), "ALICE")
	c := open(t, r.Trust, t.TempDir(), servertest.Serve(t, r, server.Config{Index: r.Index()}))
	first := must(c.Submit(t.Context(), &client.Change{Change: change}))
	for _, signers := range [][]string{{"clerk"}, {"ALICE", "clerk"}, {"ALICE", "a stranger"}} {
		if again, err := c.Submit(t.Context(), resigned(change, signers...)); err != nil || again.Index != first.Index {
			t.Errorf("signed by %v, the saved change ends with: %v", signers, err)
		}
	}
}

func TestOnlyALaterChangeEndsANote(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	draft := func(block string) *client.Change {
		change := c.DraftAt(must(c.Refresh(t.Context())), assignment(alice, block))
		change.Sign(trusttest.Key("ALICE"))
		return change
	}
	request := entry.Hash{1}
	noted := func() bool { return must(c.Pending().Find(request)) != nil }
	earlier, unknown := draft("10.1.0.0/28"), draft("10.1.0.0/24")
	if err := c.Pending().Keep(request, unknown); err != nil {
		t.Fatal(err)
	}
	earlier.InDoubt = true
	must(c.Submit(t.Context(), earlier))
	if err := c.Pending().Settle(earlier, true); err != nil || !noted() {
		t.Fatalf("settling an earlier change dropped the note: %v", err)
	}
	must(c.Submit(t.Context(), draft("10.1.0.16/28")))
	if !noted() {
		t.Fatal("a later change to another record dropped the note, so that a rerun would make a second change")
	}
	must(c.Submit(t.Context(), draft("10.1.0.0/24")))
	if noted() {
		t.Error("a later change to the same record left the note")
	}
}

func TestAddingAContactTakesNoRolesThatItsSignerHadNotSeen(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	add := func(name string, roles entry.Roles) entry.Op {
		return &entry.AddContact{Holder: alice, Contact: entry.Contact{Key: trusttest.Key(name).Public(), Roles: roles}}
	}
	r.Do(add("colleague", entry.AllRoles), "ALICE")
	c := open(t, r.Trust, t.TempDir(), r.URL())
	head := must(c.Refresh(t.Context()))
	theirs, mine := c.DraftAt(head, add("new", entry.AllRoles)), c.DraftAt(head, add("new", entry.RoleEdit))
	theirs.Sign(trusttest.Key("colleague"))
	mine.Sign(trusttest.Key("ALICE"))
	must(c.Submit(t.Context(), theirs))
	if _, err := c.Submit(t.Context(), mine); client.OutcomeOf(err) != api.Refused {
		t.Errorf("the later stamp took the roles away: %v", err)
	}
}

func TestAChangeThatWasSentFirstEndsNoNote(t *testing.T) {
	r := servertest.New(t)
	alice := r.Member("ALICE", "10.1.0.0/16")
	dir, request := t.TempDir(), entry.Hash{1}
	other := open(t, r.Trust, dir, r.URL())
	head := must(other.Refresh(t.Context()))
	first, second := other.DraftAt(head, assignment(alice, "10.1.0.0/28")), other.DraftAt(head, assignment(alice, "10.1.0.0/24"))
	first.Sign(trusttest.Key("ALICE"))
	c := open(t, r.Trust, dir, proxy(t, r.URL(), func(req *http.Request, forward func() (int, []byte)) (int, []byte) {
		if req.URL.Path == api.PathSubmit {
			if err := other.Pending().Keep(request, second); err != nil {
				t.Error(err)
			}
		}
		return forward()
	}))
	must(c.Submit(t.Context(), first))
	if must(c.Pending().Find(request)) == nil {
		t.Error("the note of a command that began meanwhile is gone")
	}
}
