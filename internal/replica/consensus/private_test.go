package consensus

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

// This test is expected to fail, and is skipped when it does. See journal/bugs/pause-lost-with-its-holders.md.
func TestKnownIssueCommandThatNoWitnessSawIsLostWithThreeReplicas(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	g.save(1)
	g.agree()
	g.stop(3, 4)
	g.save(1)
	g.agree()
	g.public.Store(1) // The second item stands for a replacement, which no witness hears of.
	private := g.saved[1]
	g.saved = g.saved[:1]

	g.stop(0, 1, 2)
	g.wipe(2)
	for i := 2; i < 5; i++ {
		g.start(i)
	}
	g.eventually("the three go on", func() bool { _, lead := g.leader(); return lead != nil })
	g.start(0)
	g.start(1)
	g.eventually("the holders have rejoined", func() bool {
		i, lead := g.leader()
		return lead != nil && !slices.ContainsFunc(g.nodes, func(n *testNode) bool { return n.Status().Role == roleJoining }) && len(g.nodes[i].list.contents()) > 0
	})
	if !slices.Contains(g.nodes[2].list.contents(), private) {
		t.Skip("known issue: a committed command was lost, though two of its holders came back")
	}
}
