package replica

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/witness/cosign"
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

// A witness cannot tell that no mirror will escrow the round that it voted for, so it must vote for no rival.
func TestLostRoundWithAQuorumOfVotesWaitsForItsHolderOrAnUpkeep(t *testing.T) {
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
			g.eventually("a leader says that it lacks votes", func() bool {
				result := g.submit((holder+1)%3, next)
				if result.Outcome == api.Saved {
					t.Fatal("a rival of the lost round is saved")
				}
				return strings.Contains(result.Reason, "the votes of")
			})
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

func TestKnownIssueAVotedRoundWithNoCopyStopsWrites(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	holder, next := loseVotedRound(g, g.fresh(), "", 3), g.fresh()
	var result server.Result
	g.eventually("a change is saved, or a leader says that it lacks votes", func() bool {
		result = g.submit((holder+1)%3, next)
		return result.Outcome == api.Saved || strings.Contains(result.Reason, "the votes of")
	})
	if result.Outcome != api.Saved {
		t.Skipf("known issue: %s", result.Reason)
	}
}
