package replica

import (
	"testing"

	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/testenv"
)

// See journal/bugs/last-replica-two-rounds-behind-refuses-reads.md.
func TestKnownIssueTheLastReplicaTwoRoundsBehindAnswersNoRead(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	missed := g.follower()
	changes := []server.Submission{g.fresh(), g.fresh()}
	g.stop(missed)
	for _, change := range changes {
		g.save(g.leading(), change)
		g.awaitWitnesses()
	}
	g.kill((missed + 1) % 3)
	g.kill((missed + 2) % 3)
	g.silence("mirror")
	warned := g.logs(notServing)
	g.start(missed)
	g.eventually("it serves, or says why not", func() bool { return warned.Load() || g.at(missed).View() != nil })
	if g.at(missed).View() == nil {
		t.Skip("known issue: its disk is intact, and it answers nothing")
	}
}
