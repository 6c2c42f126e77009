package replica

import (
	"net/http"
	"os"
	"testing"

	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/testenv"
)

// A watch or a follower puts that round's note together, and its client then refuses any earlier checkpoint.
func TestFencedReplicasServeARoundWhoseCosignaturesNoLeaderGot(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, last := g.fenceAnUnheardRound(func() {})
	g.start(leader)
	for i := range 3 {
		g.awaitServed(i, last)
	}

	g.open(g.fenceForRotation())
	g.hold(g.save(0, g.fresh()))
}

func TestAReplicaThatRestartsAloneServesAFencedEpochsLastRound(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, last := g.fenceAnUnheardRound(func() {
		for i := range 3 {
			if g.at(i) != nil {
				g.kill(i)
			}
		}
	})
	g.start(leader)
	g.awaitServed(leader, last)

	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	g.open(g.fenceForRotation())
	g.hold(g.save(0, g.fresh()))
}

// leaveAnUnheardRound kills the leader before it gets a round's cosignatures, and keeps any other from asking for them.
func (g *registry) leaveAnUnheardRound() (leader int, last uint64) {
	leader, _, _ = g.openTwoRounds()
	last = g.killWithNoteUnderWay(leader)
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		_, err := gate.ParseAdvance(peek(req))
		return err != nil
	}))
	return leader, last
}

// fenceAnUnheardRound is leaveAnUnheardRound, and then a fence.
func (g *registry) fenceAnUnheardRound(beforeFence func()) (leader int, last uint64) {
	leader, last = g.leaveAnUnheardRound()
	beforeFence()
	epoch, client := g.chain.Current(), cosign.NewClient(nil)
	defer client.Close()
	order := epoch.Fence("upkeep")
	order.Sign(trusteeKey)
	for _, c := range epoch.Config.Cosigners() {
		_, err := client.Fence(g.t.Context(), c, g.chain, order)
		check(g.t, err)
	}
	g.silence()
	return leader, last
}

func (g *registry) awaitServed(i int, size uint64) {
	g.t.Helper()
	g.eventually("it serves the last round", func() bool {
		view := g.at(i).View()
		return view != nil && uint64(view.Tree.N) == size
	})
}

// A client with a receipt of that round refuses any earlier checkpoint, and the mirrors' note is a round old.
func TestTheLastReplicaServesARoundWhoseNoteItNeverGot(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, stored := range map[string]bool{"it has the round": true, "it was down": false} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.hold(g.save(0, g.fresh()))
			left := g.follower()
			var behind string
			if !stored {
				g.stop(left)
				behind = t.TempDir()
				check(t, os.CopyFS(behind, os.DirFS(g.data(left))))
				g.start(left)
			}
			leader, last := g.leaveAnUnheardRound()
			if stored {
				left = (leader + 1) % 3
			}
			for i := range 3 {
				if g.at(i) != nil && (i != left || !stored) {
					g.kill(i)
				}
			}
			g.silence()
			if !stored {
				g.wipe(left)
				check(t, os.Rename(behind, g.data(left)))
				g.start(left)
			}
			g.eventually("it serves that round", func() bool {
				view := g.at(left).View()
				return view != nil && uint64(view.Tree.N) >= last
			})
		})
	}
}

// A follower that restarts answers nothing until an upstream shows the witnesses' last round.
func TestReplicasServeTheWitnessesLastRoundAfterAKillInMidRoundWhileTheMirrorIsDown(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	leader, last := g.leaveAnUnheardRound()
	unheard := *g.intercept.Load()
	g.intercept.Store(new(func(name string, req *http.Request) bool { return name != "mirror" && unheard(name, req) }))
	defer g.silence()
	g.awaitServed((leader+1)%3, last)
	g.awaitServed((leader+2)%3, last)
}
