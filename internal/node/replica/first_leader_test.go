package replica

import (
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/replica/health"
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

func TestLateCheckpointDoesNotEndTheStallOfAReplicaWithNoLeader(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	left := g.at(0)
	g.eventually("it takes writes", func() bool { return !left.Stalled() })
	g.stop(1)
	g.stop(2)
	g.eventually("it has long had no leader", func() bool {
		status := left.raftStatus()
		return status.Leader == 0 && time.Since(status.Since) > health.QuietAfter
	})
	left.backdate(-time.Hour) // as if the cosigners had only just given it the last round
	if !left.Stalled() {
		t.Error("it would take a write")
	}
}
