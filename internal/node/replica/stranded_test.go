package replica

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// loseRoundAtOneWitness has w1 alone sign a round that is lost, and the others save its rival.
func loseRoundAtOneWitness(g *registry) {
	d := &delay{release: make(chan struct{}), only: "w1"}
	lost, next := g.fresh(), g.fresh()
	leader := loseRound(g, lost, d)
	g.intercept.Store(new(func(name string, _ *http.Request) bool { return name != "w1" }))
	close(d.release)
	g.start((leader + 1) % 3)
	g.start((leader + 2) % 3)
	g.hold(g.save((leader+1)%3, next))
	g.silence()
}

func TestWitnessThatVotedForALostRoundSignsOn(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	loseRoundAtOneWitness(g)
	g.silence("w2") // so that no round has a quorum without w1's vote and cosignature
	g.hold(g.save(g.leading(), g.fresh()))
}
