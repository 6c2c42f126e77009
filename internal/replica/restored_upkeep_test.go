package replica

import (
	"net"
	"net/http"
	"testing"

	"meridian.example/cadastre/internal/sleep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

func TestReplacedWitnessesHideNoUpkeepThatASlowMirrorShows(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.rollBackAnUpkeep()
	g.intercept.Store(new(func(name string, r *http.Request) bool {
		return name != "mirror" || sleep.For(r.Context(), 5*surveyTimeout/4)
	}))
	g.holdsBack(saved)
}

func TestRestoredReplicaAsksTheMirrorThatAnUnopenedUpkeepDrops(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 1)
	saved := g.save(0, g.fresh())
	g.hold(saved)
	listeners := map[string]net.Listener{}
	next := g.cosigner("mirror2", listeners)
	g.startCosigner(next.Name, listeners[next.Name])
	chain, err := g.chain.Extend(g.fenceFor(func(c *trust.Config) { c.Mirrors.Members = []trust.Cosigner{next} }))
	check(t, err)
	client := g.at(0).cosigners
	g.stop(0)
	g.wipe(0)
	for _, w := range chain.Current().Config.Witnesses.Members {
		g.eventually("a witness has the record", func() bool { return client.OpenEpoch(t.Context(), w, chain) == nil })
	}
	g.start(0)
	g.hold(saved, g.save(0, g.fresh()))
}
