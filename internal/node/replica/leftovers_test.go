package replica

import (
	"testing"

	"meridian.example/cadastre/internal/node/replica/lead"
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
