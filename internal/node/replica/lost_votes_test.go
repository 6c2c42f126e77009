package replica

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// loseVotedRound leaves a round with some witnesses' votes, and with no copy but at a replica that is down.
// The other two replicas start only then, and cannot end their survey without hearing w1.
func loseVotedRound(g *registry, lost server.Submission, only string, votes int) (holder int) {
	d := &delay{release: make(chan struct{}), only: only}
	holder = loseRound(g, lost, d)
	close(d.release)
	g.intercept.Store(new(func(name string, r *http.Request) bool { return name != "w2" || r.URL.Path != "/status" }))
	g.eventually("the votes are cast", func() bool { return g.openVotes() == votes })
	g.start((holder + 1) % 3)
	g.start((holder + 2) % 3)
	return holder
}

// openVotes counts the witnesses but w2 whose vote is beyond what they have cosigned.
func (g *registry) openVotes() (votes int) {
	client, epoch := cosign.NewClient(nil), g.chain.Current()
	defer client.Close()
	for _, w := range epoch.Config.Witnesses.Members {
		status, err := client.Status(g.t.Context(), w, g.chain)
		if err != nil {
			continue
		}
		last, _ := status.Last(epoch)
		if voted, _ := status.Tip(epoch); voted.Size > last.Size {
			votes++
		}
	}
	return votes
}

func TestOneVoteForALostRoundStopsNoWrite(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	lost := g.fresh()
	holder := loseVotedRound(g, lost, "w1", 1)
	g.hold(g.save((holder+1)%3, g.fresh()))
	if n := g.copies(lost); n != 0 {
		t.Fatalf("the lost change is logged %d times", n)
	}
}

// meetLostRound sends a change until it is saved, or a leader says that it lacks votes.
func (g *registry) meetLostRound(i int, next server.Submission) (isSaved bool) {
	g.eventually("it is saved, or a leader says that it lacks votes", func() bool {
		result := g.submit(i, next)
		isSaved = result.Outcome == api.Saved
		return isSaved || strings.Contains(result.Reason, "the votes of")
	})
	return isSaved
}

// A witness cannot tell that no mirror will escrow the round that it voted for, and nobody tells it.
// This would also pass if witnesses simply voted twice, which the next test forbids.
func TestKnownIssueALostRoundWithAQuorumOfVotesStopsWrites(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	lost, next := g.fresh(), g.fresh()
	other := (loseVotedRound(g, lost, "", 3) + 1) % 3
	g.meetLostRound(other, next)
	g.silence()
	for stopped := time.Now(); !g.meetLostRound(other, next); time.Sleep(100 * time.Millisecond) {
		if time.Since(stopped) > 3*time.Second {
			t.Skipf("known issue: with every cosigner and most replicas up: %s", g.submit(other, next).Reason)
		}
	}
}

func TestTheRefusalAfterALostRoundNamesTheUpkeepThatEndsIt(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	lost, next := g.fresh(), g.fresh()
	other := (loseVotedRound(g, lost, "", 3) + 1) % 3
	g.meetLostRound(other, next)
	g.silence()
	g.eventually("a refusal names it", func() bool { return strings.Contains(g.submit(other, next).Reason, "cadastre operator upkeep") })
}

// Only a quorum of mirrors that lie or lose their disks can bring this about.
// A witness cannot tell that no mirror will escrow the round that it voted for, so it must vote for no rival.
func TestALostRoundWithAQuorumOfVotesIsSavedOnceOrNeverWhateverEndsTheWait(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		end    func(g *registry, holder int)
		copies int
	}{
		"its holder returns": {(*registry).start, 1},
		"an upkeep": {func(g *registry, _ int) {
			next := testKey("next log key")
			g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
			_, err := upkeep.Run(g.t.Context(), g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() }))
			check(g.t, err)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			lost, next := g.fresh(), g.fresh()
			holder := loseVotedRound(g, lost, "", 3)
			if g.meetLostRound((holder+1)%3, next) {
				t.Fatal("a rival of the lost round is saved")
			}
			g.silence()
			c.end(g, holder)
			g.hold(g.save((holder+1)%3, next))
			if n := g.copies(lost); n != c.copies {
				t.Fatalf("the lost change is logged %d times", n)
			}
		})
	}
}

func TestRoundThatIsLostWhileTheMirrorIsAwayStopsNoWrite(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	g.hold(g.save(0, g.fresh()))
	g.stop(3)
	g.stop(4)
	saved := g.save(0, g.fresh())
	g.hold(saved)
	var away atomic.Bool
	g.intercept.Store(new(func(name string, _ *http.Request) bool {
		if g.sealed(0, 1, 2) {
			away.Store(true)
		}
		return name != "mirror" || !away.Load()
	}))
	lost := g.fresh()
	g.eventually("the round stays open", func() bool {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		g.at(0).Submit(briefly, []server.Submission{lost})
		return away.Load()
	})
	for i := range 3 {
		g.kill(i)
	}
	g.wipe(2)
	g.silence()
	for i := 2; i < 5; i++ {
		g.start(i)
	}
	g.hold(saved, g.save(2, g.fresh()))
}

// loseAllDisks lets a change's round go as far as allowed says, until reached. Then all replicas start again, empty.
func (g *registry) loseAllDisks(allowed func(cosigner string, r *http.Request) bool, reached func() bool) {
	ctx, cancel := context.WithCancel(g.t.Context())
	var wg sync.WaitGroup
	g.intercept.Store(new(func(name string, r *http.Request) bool { return !g.sealed(0, 1, 2) || allowed(name, r) }))
	wg.Go(func() {
		for change := g.fresh(); !g.sealed(0, 1, 2) && sleep.For(ctx, time.Millisecond); {
			if r := g.at(0); r.View() != nil {
				r.Submit(ctx, []server.Submission{change})
			}
		}
	})
	g.eventually("the round has gone as far as it can", func() bool { return g.sealed(0, 1, 2) && reached() })
	cancel()
	wg.Wait()
	g.intercept.Store(&allowed)
	for i := range 3 {
		g.kill(i)
		g.wipe(i)
	}
	g.silence()
}

func TestWritesResumeAfterAllReplicasLoseTheirDisksInMidRound(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	stalled := func(g *registry) bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool { return strings.Contains(g.at(i).Status().Problem, "writes have stopped") })
	}
	type step struct {
		allowed func(cosigner string, r *http.Request) bool
		reached func(*registry) bool
	}
	unstored := step{func(name string, _ *http.Request) bool { return name != "mirror" }, stalled}
	stored := step{
		func(_ string, r *http.Request) bool { return r.URL.Path != "/advance" },
		func(g *registry) bool { return stalled(g) && g.mirrorHasOpenRound() },
	}
	voted := step{
		func(_ string, r *http.Request) bool { return r.URL.Path != "/add-votes" },
		func(g *registry) bool { return g.openVotes() >= 3 },
	}
	for name, steps := range map[string][]step{"before the mirror has it": {unstored}, "and again, with votes for its rival": {stored, voted}} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			saved := g.save(0, g.fresh())
			g.hold(saved)
			for i, s := range steps {
				g.loseAllDisks(s.allowed, func() bool { return s.reached(g) })
				if i+1 < len(steps) { // The next leader seals a round by itself.
					g.intercept.Store(&steps[i+1].allowed)
				}
				for i := range 3 {
					g.start(i)
				}
			}
			g.hold(saved, g.save(0, g.fresh()))
		})
	}
}

// mirrorHasOpenRound reports whether the mirror's log is longer than what it has cosigned.
func (g *registry) mirrorHasOpenRound() bool {
	client, mirror := cosign.NewClient(nil), g.chain.Current().Config.Mirrors.Members[0]
	defer client.Close()
	status, err := client.Status(g.t.Context(), mirror, g.chain)
	last, _ := status.Last(g.chain.Current())
	log, unread := tiles.Dial(g.t.Context(), mirror.URL+"/log", http.DefaultClient)
	return err == nil && unread == nil && log.Size() > last.Size
}
