package replica

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/replica/health"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
)

// backdate makes r's last checkpoint so old, unless another comes meanwhile.
func (r *running) backdate(age time.Duration) {
	old := r.published.Load()
	e := r.knownChain().Current()
	pulse, _ := health.Pulse{}.After(e, &checkpoint.Signed{Checkpoint: checkpoint.Checkpoint{Origin: e.Origin}}, time.Now().Add(-age))
	r.published.CompareAndSwap(old, &publication{Pulse: pulse, next: old.next})
}

// The witnesses hang, so the new leader has no error to go by, and its own wait for them has only begun.
func TestLeaderElectedInAnOutageIsGivenNoChange(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	change, first := g.fresh(), g.leading()
	over := make(chan struct{})
	defer close(over)
	g.intercept.Store(new(func(string, *http.Request) bool { <-over; return false }))
	g.kill(first)
	leader, follower := g.at(g.leading()), g.at(3-first-g.leading())
	l := leader.leader.Load()
	leader.backdate(time.Minute)
	if leader.askIfClosed(t.Context(), leader.raftStatus(), submitTimeout) == nil && l.closedTo(nil, nil) == nil {
		t.Error("a leader with no quorum takes its own replica's changes")
	}
	follower.backdate(time.Minute)
	if result := follower.Submit(t.Context(), []server.Submission{change})[0]; result.Outcome != api.Refused || !result.Retry {
		t.Errorf("in an outage: %+v", result)
	}
	l.senders.mu.Lock()
	defer l.senders.mu.Unlock()
	if len(l.senders.lost) > 0 {
		t.Error("a leader with no quorum was given a change, which it would hold for 2 s or leave in doubt")
	}
}

func TestChangeThatWaitsForALeadersFirstQuorumIsSaved(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	for _, r := range []*running{g.at(g.leading()), g.at(g.follower())} {
		change, l := g.fresh(), g.at(g.leading()).leader.Load()
		l.proven.Store(false)
		r.backdate(health.QuietAfter)
		time.AfterFunc(100*time.Millisecond, l.awaken) // it gathers a quorum
		if result := r.Submit(t.Context(), []server.Submission{change})[0]; result.Outcome != api.Saved {
			t.Fatalf("%+v", result)
		}
	}
}

func TestLeaderThatHangsInAnOutageDoesNotHoldARefusalUp(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	change := g.fresh()
	g.silence("w1", "w2")
	follower, l := g.at(g.follower()), g.at(g.leading()).leader.Load()
	g.eventually("the outage shows", func() bool { return l.closedTo(nil, nil) != nil && follower.quiet() > health.QuietAfter })
	follower.backdate(time.Minute)
	told := follower.Submit(t.Context(), []server.Submission{change})[0]
	l.mu.Lock() // The follower's question waits here.
	defer l.mu.Unlock()
	began := time.Now()
	if result := follower.Submit(t.Context(), []server.Submission{change})[0]; result.Outcome != api.Refused || !result.Retry {
		t.Fatalf("in an outage: %+v", result)
	}
	if told.Reason != errNoLeader.Error() && follower.published.Load().stopped.Load() == nil {
		t.Errorf("the follower has forgotten that %s", told.Reason)
	}
	if time.Since(began) >= submitTimeout {
		t.Error("the refusal came only when the submission's time ran out")
	}
}

func TestRequestsThatWaitInAnOutageShareOneQuestionToTheLeader(t *testing.T) {
	var questions atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc(closedPath, func(_ http.ResponseWriter, r *http.Request) {
		questions.Add(1)
		<-r.Context().Done()
	})
	g := withStandIn(t, mux)
	g.silence("w1", "w2")
	r, began := g.at(0), time.Now()
	g.eventually("the leader is asked", func() bool {
		r.backdate(time.Minute)
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				r.askIfClosed(t.Context(), consensus.Status{Leader: 3, Reign: t.Context()}, 200*time.Millisecond)
			})
		}
		requests.Wait()
		return questions.Load() > 0
	})
	// The leader gets over half a second to answer each.
	if asked := questions.Load(); asked > 1+int64(2*time.Since(began).Seconds()) {
		t.Errorf("100 requests put %d questions to the leader", asked)
	}
}

// No replica has had a checkpoint yet, so none has one to count the outage from.
func TestFirstRoundOfAllEndsThoughItOutlastsALeadersUsualTurn(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		if r.URL.Path == "/add-entries" {
			time.Sleep(7 * time.Second)
		}
		return true
	}))
	g.leading()
}

func TestEnquiryIsAnsweredAsASubmissionAndLogsNothing(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	saved, fresh := g.fresh(), g.fresh()
	g.hold(g.save(0, saved))
	batch := []server.Submission{saved, fresh}
	for i := range 3 {
		g.eventually("an enquiry finds that a leader would take the changes", func() bool { return g.at(i).Enquire(t.Context(), batch) == nil })
	}
	g.silence("w1", "w2")
	for i := range 3 {
		var results []server.Result
		g.eventually("the outage shows", func() bool {
			results = g.at(i).Enquire(t.Context(), batch)
			return g.at(i).Stalled() && results != nil
		})
		if results[0].Outcome != api.Saved || results[1].Outcome != api.Refused || !results[1].Retry {
			t.Errorf("in an outage, replica %d says %+v", i+1, results)
		}
	}
	g.silence()
	g.hold(g.save(0, g.fresh()))
	if index, logged := g.at(0).finder.locate(fresh.Change.ID()); logged {
		t.Errorf("the change that was only asked about is entry %d", index)
	}
}
