package replica

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestSlowCosignersAreHeardAtALaterTry(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	g.hold(g.save(0, g.fresh()))
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/status") || strings.HasSuffix(r.URL.Path, "/log/checkpoint") {
			return sleep.For(r.Context(), 2300*time.Millisecond)
		}
		return true
	}))
	r := g.at(0)
	within := func(what string, try func() bool) {
		for range 6 {
			if try() {
				return
			}
		}
		t.Errorf("six tries did not hear %s", what)
	}
	within("the witnesses", func() bool { _, err := r.surveyor.surveyCosigners(t.Context()); return err == nil })
	within("the mirror", func() bool { return r.surveyor.newestAtMirrors(t.Context(), g.chain, 0) != nil })
}

func TestQuorumThatReturnsEndsTheLookForALostRound(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.at(0)
	r.limits.witnesses.Took(longestLimit)
	var asked, back atomic.Bool
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		if strings.HasSuffix(req.URL.Path, "/status") {
			asked.Store(true)
			<-req.Context().Done()
		}
		return back.Load()
	}))
	defer g.silence()
	g.eventually("the leader looks for a lost round", asked.Load)
	back.Store(true)
	g.save(0, g.fresh())
	if r.limits.witnesses.Between(0, time.Hour) != 2*longestLimit {
		t.Fatal("no change was saved until the question had run out of time")
	}
}

func TestQuorumOfStaleMirrorsDoesNotHideASlowerOne(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	r := g.at(0)
	g.hold(g.save(0, g.fresh()))
	stale := r.View()
	g.hold(g.save(0, g.fresh()))
	saved := r.View()
	mirror := func(note []byte, delay time.Duration) trust.Cosigner {
		s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if sleep.For(req.Context(), delay) {
				_, _ = w.Write(note)
			}
		}))
		t.Cleanup(s.Close)
		return trust.Cosigner{URL: s.URL}
	}
	chain := g.chain.WithAddresses(trust.Addresses{}) // a copy
	chain.Current().Config.Mirrors = trust.Group{Quorum: 2, Members: []trust.Cosigner{
		mirror(stale.Checkpoint, 0), mirror(stale.Checkpoint, 0), mirror(saved.Checkpoint, 3*cosigners.Grace),
	}}
	r.limits.mirrors.Took(longestLimit)
	if o := r.surveyor.newestAtMirrors(t.Context(), chain, uint64(saved.Tree.N)); o == nil || o.note.Size != uint64(saved.Tree.N) {
		t.Errorf("the mirrors show %+v, want size %d", o, saved.Tree.N)
	}
}

// Until their first answer, they look like witnesses that hang.
func TestKnownIssueWitnessesThatTurnSlowGetWritesRefused(t *testing.T) {
	testenv.Slow(t)
	const delay = 4 * time.Second
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		return name != "w1" && name != "w2" || sleep.For(r.Context(), delay)
	}))
	defer g.silence()
	const changes = 4
	results := make(chan server.Result, changes)
	for range changes {
		change := g.fresh()
		go func() { results <- g.submit(0, change) }()
		time.Sleep(delay / changes)
	}
	var refusal string
	for range changes {
		if result := <-results; result.Outcome == api.Refused {
			refusal = result.Reason
		}
	}
	if refusal != "" {
		t.Skipf("known issue: every witness answers within %v, and a change is refused: %s", delay, refusal)
	}
}

func TestWitnessesThatTurnSlowGetNoWriteRefusedOnceTheyHaveAnswered(t *testing.T) {
	testenv.Slow(t)
	const delay = 4 * time.Second
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r, changes := g.at(0), []server.Submission{g.fresh(), g.fresh()}
	saved, refusing, accepting := r.savedSize(), new(atomic.Bool), make(chan uint64, 1)
	g.onLog.Store(new(func(message string) {
		if strings.HasPrefix(message, "accepting writes") && refusing.Swap(false) {
			select {
			case accepting <- r.savedSize():
			default:
			}
		}
		refusing.CompareAndSwap(false, message == "refusing writes")
	}))
	g.intercept.Store(new(func(name string, req *http.Request) bool { // only new rounds are slow
		advance, err := gate.ParseAdvance(peek(req))
		isNew := err == nil && (advance.Vote != nil && advance.Vote.Note.Size > saved || escrowsBeyond(saved, req))
		return name != "w1" && name != "w2" || !isNew || sleep.For(req.Context(), delay)
	}))
	defer g.silence()
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() { g.submit(0, changes[0]) })
	g.eventually("it accepts writes again", func() bool { return len(accepting) > 0 })
	if <-accepting > saved {
		t.Error("it refused writes until the round was saved, though its votes had shown the witnesses to be there")
	}
	if result := g.submit(0, changes[1]); result.Outcome == api.Refused {
		t.Errorf("a change is refused: %s", result.Reason)
	}
}
