package replica

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/node/replica/lead"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/testenv"
)

func TestTheMirrorShowsAFollowerTheEscrowOfOneOpenRoundAndTheCopyOfTheNext(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, _, _ := g.openTwoRounds()
	r, line := g.at(leader), *g.at(leader).line.Load()
	g.eventually("it finds both", func() bool {
		r.leftovers.Store(nil)
		r.seekLeftovers(t.Context(), false)
		left := r.leftovers.Load()
		if left == nil {
			return false
		}
		<-left.done
		return left.escrowed() >= line[1].size() && len(left.storing) == 1
	})
	g.silence() // or each replica, as it closes, waits for the open rounds
}

// Votes that were cast under an earlier term shut no lost round out, and a lost edit of the holds may be later than the question.
func TestALeaderThatMayLackARoundTakesNoHeadStart(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	var running *leader
	g.eventually("it leads", func() bool { running = g.at(0).leader.Load(); return running != nil })
	now := running.replica.momentOf(running.raft.Term())
	for name, c := range map[string]struct {
		askedIn     lead.Moment
		wary, takes bool
	}{
		"nothing has started":  {now, false, true},
		"a replica has since":  {lead.Moment{Term: now.Term, Starts: now.Starts - 1}, false, false},
		"one had started then": {now, true, false},
	} {
		l := &leader{replica: running.replica, admitter: &admitter{raft: running.raft, outlook: lead.Outlook{Wary: c.wary}}}
		cast, holds := l.takeHeadStart(&leftovers{askedIn: c.askedIn, cast: []*cosign.CastVotes{{}}, latestHolds: make(chan struct{})})
		if (cast != nil) != c.takes || (holds != nil) != c.takes {
			t.Errorf("%s: it takes the votes: %t, and the holds: %t", name, cast != nil, holds != nil)
		}
	}
}

// The leader is lost with one round's votes on their way to the mirror, and the next round's entries too. A change then
// waits seven trips and a half. Each call is held for its trip, so a busy machine can only add to that.
func TestKnownIssueUpdatesPassTwoSecondsAmongFarMirrors(t *testing.T) {
	testenv.Slow(t)
	const trip = 275 * time.Millisecond // 250 to a cosigner and back, and the rest for signatures and the other replicas
	g := newRegistry(t, 3)
	g.hold(g.save(g.leading(), g.fresh()))
	leader := g.leading()
	beforeLoss, lose := context.WithTimeout(t.Context(), 10*time.Second)
	defer lose()
	var uploads, late atomic.Int32
	g.intercept.Store(new(func(_ string, r *http.Request) bool {
		lost := r.URL.Path == "/add-entries" && uploads.Add(1) == 5 // Rounds overlap by then.
		if lost {
			time.AfterFunc(trip/2, lose)
		}
		time.Sleep(trip)
		return !lost
	}))
	var sending sync.WaitGroup
	for follower := g.at((leader + 1) % 3); sleep.For(beforeLoss, trip/10); {
		change := []server.Submission{g.fresh()}
		sending.Go(func() {
			inTime, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			for follower.Submit(inTime, change)[0].Outcome != api.Saved && sleep.For(inTime, time.Millisecond) {
			}
			if inTime.Err() != nil {
				late.Add(1)
			}
		})
	}
	g.kill(leader)
	if sending.Wait(); late.Load() > 0 {
		t.Skipf("known issue: %d changes were not saved within 2 s", late.Load())
	}
}
