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
	leader, _, _ := g.openTwoRounds()
	last := (*g.at(leader).line.Load())[1].size()
	g.killWithNoteUnderWay(leader)
	g.intercept.Store(new(func(_ string, req *http.Request) bool {
		_, err := gate.ParseAdvance(peek(req))
		return err != nil
	}))
	epoch, client := g.chain.Current(), cosign.NewClient(nil)
	defer client.Close()
	order := epoch.Fence("upkeep")
	order.Sign(trusteeKey)
	for _, c := range epoch.Config.Cosigners() {
		_, err := client.Fence(t.Context(), c, g.chain, order)
		check(t, err)
	}
	g.silence()
	g.start(leader)
	for i := range 3 {
		g.eventually("each serves the last round", func() bool {
			view := g.at(i).View()
			return view != nil && uint64(view.Tree.N) == last
		})
	}

	g.open(g.fenceForRotation())
	g.hold(g.save(0, g.fresh()))
}
