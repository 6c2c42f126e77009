package replica

import (
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func TestReplicaThatHasYetToMeetALeaderReadsAndSaysThatWritesAreStalled(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.leading()
	g.eventually("it has a checkpoint", func() bool { return g.at(0).View() != nil })
	for i := range 3 {
		g.stop(i)
	}
	g.start(0)
	alone := g.at(0)
	g.eventually("it reads", func() bool {
		if !alone.Stalled() {
			t.Fatal("it would take a write")
		}
		return alone.View() != nil
	})
	g.start(1)
	g.start(2)
	g.eventually("it takes writes", func() bool { return !alone.Stalled() })
}
