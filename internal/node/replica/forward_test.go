package replica

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/node/replica/consensus"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
)

func TestRequestThatLingersIsVoidOnceItsSenderHasTriedAgain(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	r, lingering := g.at(0), g.fresh()
	decide := func(sender, lost uint64, s server.Submission) decision {
		return decideAlone(t.Context(), r.intake.decideParcel, attempt{r.raftStatus().Term, sender, lost}, []server.Submission{s})[0]
	}
	if d := decide(7, 1, g.fresh()); d.Outcome != api.Saved {
		t.Fatalf("%+v", d)
	}
	if d := decide(7, 0, lingering); d.Outcome != api.Refused || !d.Again {
		t.Fatalf("the lingering request: %+v", d)
	}
	// It may also have been past the first check, and busy with its signatures.
	if d := decideAlone(t.Context(), r.leader.Load().decideParcel, attempt{sender: 7}, []server.Submission{lingering})[0]; d.Outcome != api.Refused {
		t.Fatalf("the lingering request: %+v", d)
	}
	if d := decide(8, 0, g.fresh()); d.Outcome != api.Saved || g.copies(lingering) != 0 {
		t.Fatalf("another sender's request: %+v, with %d copies of the void change", d, g.copies(lingering))
	}
}

func TestFollowerThatGivesUpOnARequestVoidsItWithTheNext(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	abandoned, next := g.fresh(), g.fresh()
	follower, l := g.at(g.follower()), g.at(g.leading()).leader.Load()
	heard := func(lost uint64) func() bool {
		return func() bool {
			l.senders.mu.Lock()
			defer l.senders.mu.Unlock()
			count, ok := l.senders.lost[follower.forwarder.sender]
			return ok && count == lost
		}
	}
	l.senders.mu.Lock()
	clear(l.senders.lost)
	l.senders.mu.Unlock()
	status, lost := follower.raftStatus(), follower.forwarder.lostCalls.Load()
	ask := func(status consensus.Status, s server.Submission) <-chan decision {
		reply := make(chan decision, 1)
		go func() { reply <- follower.ask(t.Context(), status, []server.Submission{s}, submitTimeout)[0] }()
		return reply
	}

	l.mu.Lock() // Requests wait here, short of admission.
	admit := sync.OnceFunc(l.mu.Unlock)
	defer admit()
	broken := status
	reign, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	broken.Reign = reign
	first := ask(broken, abandoned)
	g.eventually("the first request arrives", heard(lost))
	giveUp()
	if d := <-first; d.Outcome != api.Unknown {
		t.Fatalf("the abandoned request: %+v", d)
	}
	second := ask(status, next)
	g.eventually("the leader hears of the loss", heard(lost+1))
	admit()
	<-second
	if g.hold(g.save(0, next)); g.copies(abandoned) != 0 {
		t.Fatal("the abandoned request took effect after the next one")
	}
}

func TestDoubtEndsOnceALaterLeaderHasSavedARound(t *testing.T) {
	g := newRegistry(t, 3)
	r := g.at(0)
	for _, logged := range []bool{false, true} {
		var got decision
		g.eventually("no replica seems to start meanwhile", func() bool {
			change, tries := g.fresh(), 0
			g.hold(g.save(0, g.fresh()))
			before := r.now()
			decisions, _ := r.pursue(t.Context(), []server.Submission{change}, func(_ context.Context, to consensus.Status, _ []server.Submission, _ time.Duration) []decision {
				if tries++; tries > 1 {
					return []decision{{Outcome: api.Refused, Reason: "no"}}
				}
				if logged {
					g.save(0, change)
				}
				g.eventually("another term begins", func() bool {
					if l := g.at(g.leading()).leader.Load(); l != nil && l.raft.Term() == to.Term {
						l.raft.Resign()
					}
					return r.raftStatus().Term > to.Term
				})
				g.hold(g.save(0, g.fresh()))
				return []decision{{Outcome: api.Unknown, Again: true}}
			})
			got = decisions[0]
			return tries > 1 && !before.MayHideLeap(r.now())
		})
		if want := map[bool]api.Outcome{false: api.Refused, true: api.Saved}[logged]; got.Outcome != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}

func TestFullRoundRefusesNewChangesAndStillKnowsSavedOnes(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved, next := g.save(0, g.fresh()), g.fresh()
	l := g.at(0).leader.Load()
	fill := func(bytes int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.next.bytes = bytes
	}
	fill(maxRoundBytes)
	for _, batch := range [][]server.Submission{{next}, {next, saved.Submission}} {
		results := g.at(0).Submit(t.Context(), batch)
		if r := results[0]; r.Outcome != api.Refused || !r.Busy || !r.Retry {
			t.Fatalf("the new change: %+v", r)
		}
		if slices.ContainsFunc(results[1:], func(r server.Result) bool { return r.Outcome != api.Saved || r.Index != saved.index }) {
			t.Fatalf("the saved change: %+v", results[1])
		}
	}
	fill(0)
	g.save(0, next)
}

func TestRestOfARequestDoesNotOvertakeAChangeThatFoundTheRoundFull(t *testing.T) {
	g := newRegistry(t, 1)
	g.save(0, g.fresh())
	l, batch := g.at(0).leader.Load(), []server.Submission{g.fresh(), g.fresh()}
	b := l.newPendingBatch(attempt{}, batch, []logged{l.finder.submitted(batch[0].Change), l.finder.submitted(batch[1].Change)}, []bool{false, false})
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, bytes := range []int{maxRoundBytes, 0} {
		l.next.bytes = bytes
		if l.admitRun(t.Context(), b, i+1, unlimitedReads); b.admissions[i].refusal == nil {
			t.Errorf("change %d is admitted", i)
		}
	}
}

// decideAlone puts one batch in a parcel of its own.
func decideAlone(ctx context.Context, decide func(context.Context, parcel), a attempt, batch []server.Submission) (decisions []decision) {
	decide(ctx, parcel{a, [][]server.Submission{batch}, 0, func() {}, func(_ int, d []decision) { decisions = d }})
	return decisions
}
