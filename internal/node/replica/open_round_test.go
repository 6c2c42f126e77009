package replica

import (
	"net/http"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/trust"
)

// leaveRoundOpen has all three replicas store a round that the mirror never gets, and returns its tree.
func (g *registry) leaveRoundOpen() checkpoint.Tree {
	g.hold(g.save(0, g.fresh()))
	g.intercept.Store(new(func(name string, _ *http.Request) bool { return name != "mirror" || !g.sealed(0, 1, 2) }))
	change, first := g.fresh(), g.at(0)
	g.eventually("all have an open round", func() bool {
		g.submit(0, change)
		return g.sealed(0) && g.sealed(1) && g.sealed(2)
	})
	return first.line.Load().tip().tree
}

// A recovery reads a replica's archive, and not its Raft log.
func TestAnOpenRoundOutlastsALossOfPowerInTheArchive(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.leaveRoundOpen()
	for i := range 3 {
		g.eventually("the round is synced", func() bool { return !g.at(i).archive.Log.Unsynced() })
	}
}

func TestADiskThatHoldsAnUpkeepsHeadAsAnOpenRoundIsNotCalledOld(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	head := g.leaveRoundOpen()
	for i := range 3 {
		g.stop(i)
	}
	g.start(0) // with no leader, the round does not return to its line
	g.eventually("it has loaded", func() bool { return g.at(0).line.Load() != nil })
	if lacked := g.at(0).readiness.lackedHead(&trust.Record{Kind: trust.Upkeep, Head: head}); lacked != 0 {
		t.Errorf("it waits for %d entries, which its log has", lacked)
	}
}
