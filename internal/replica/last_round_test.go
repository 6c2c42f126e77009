package replica

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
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

// fenceAnUnheardRound kills the leader before it gets a round's cosignatures, and fences the epoch.
func (g *registry) fenceAnUnheardRound(beforeFence func()) (leader int, last uint64) {
	leader, _, _ = g.openTwoRounds()
	last = (*g.at(leader).line.Load())[1].size()
	g.killWithNoteUnderWay(leader)
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		_, err := gate.ParseAdvance(peek(req))
		return err != nil
	}))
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
