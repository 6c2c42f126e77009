package replica

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/recipient"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestLargeDocumentsLeaveRoomInARoundForSmallChanges(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l, contract := g.at(0).leader.Load(), entry.NewDocument(make([]byte, 4_000_000))
	admit := func(s server.Submission) error {
		b := l.newPendingBatch(attempt{}, []server.Submission{s}, []logged{l.finder.submitted(s.Change)}, []bool{false})
		l.admitRun(t.Context(), b, 1, unlimitedReads)
		return b.admissions[0].refusal
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.restart(l.sealed, errNotLeading)
	l.problem = nil
	for i := 0; admit(g.enrol(fmt.Sprint("SELLER", i), contract)) == nil; i++ {
		if l.next.bytes > 2*maxRoundBytes {
			t.Fatal("the round has no limit")
		}
	}
	if err := admit(g.fresh()); err != nil || l.next.bytes < maxRoundBytes/2 {
		t.Errorf("after %d bytes of documents, a small change gets %v", l.next.bytes, err)
	}
}

func TestDocumentThatNoQuorumOfMirrorsMayBeSentStopsNoOtherWrite(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	g.stop(0)
	signed, err := url.Parse(g.chain.Current().Config.Mirrors.Members[0].URL)
	check(t, err)
	front := http.NewServeMux()
	front.Handle("/", httputil.NewSingleHostReverseProxy(signed))
	front.Handle(recipient.Path, http.NotFoundHandler())
	moved := httptest.NewServer(front)
	defer moved.Close()
	defer g.stop(0)
	g.chain = g.chain.WithAddresses(trust.Addresses{Cosigners: map[string]string{"mirror": moved.URL}})
	g.start(0)
	g.save(0, g.fresh())
	enrol := g.enrol("ACME", entry.NewDocument([]byte("details")))
	g.eventually("the document is refused", func() bool {
		result := g.submit(0, enrol)
		if result.Outcome != api.Refused || !result.Retry {
			t.Fatalf("the document ends as %+v", result)
		}
		return strings.Contains(result.Reason, "proved their keys")
	})
	g.eventually("the status marks the mirror", func() bool {
		mirrors := g.at(0).Status().Mirrors
		return len(mirrors) == 1 && strings.Contains(mirrors[0].Error, "no documents")
	})
	g.save(0, g.fresh())
}

// holdVotes keeps the witnesses from answering about anything beyond the leader's present tip, until release.
func (g *registry) holdVotes(leader int) (release func()) {
	r, released := g.at(leader), make(chan struct{})
	size := r.line.Load().tip().size()
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		if req.URL.Path == "/advance" && r.line.Load().tip().size() > size {
			<-released
		}
		return true
	}))
	return sync.OnceFunc(func() { close(released) })
}

func TestAChangeWaitsLongerWhereRoundsAreSlow(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	g.at(0).roundTimes.Store(&lead.RoundTimes{12 * time.Second, 12 * time.Second})
	release := g.holdVotes(0)
	defer release()
	time.AfterFunc(submitTimeout+time.Second, release)
	var result server.Result
	g.eventually("a change is admitted", func() bool {
		result = g.submit(0, g.fresh())
		return result.Outcome != api.Refused
	})
	if result.Outcome != api.Saved {
		t.Errorf("it ends as %+v", result)
	}
}

func TestStoppingLeaderHandsOverBeforeItsSlowRoundEnds(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	handed := g.logs("handing over the lead")
	change := g.fresh()
	release := g.holdVotes(0)
	defer release()
	go func(r *running) {
		for r.Submit(t.Context(), []server.Submission{change})[0].Outcome == api.Refused && !handed.Load() && sleep.For(t.Context(), retryPause) {
		}
	}(g.at(0))
	g.eventually("the round is open", func() bool { return g.sealed(0) })
	leader := g.leading()
	g.at(leader).roundTimes.Store(&lead.RoundTimes{time.Second, time.Second})
	g.at(leader).cancel()
	g.eventually("it hands over", handed.Load)
	release()
	g.stop(leader)
	g.hold(g.save((leader+1)%3, change))
	if n := g.copies(change); n != 1 {
		t.Errorf("the change is logged %d times", n)
	}
}
