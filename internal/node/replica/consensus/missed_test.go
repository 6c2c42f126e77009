package consensus

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

// replaceAndStart gives node i's place to a new key at a new address.
func (g *testGroup) replaceAndStart(i int) {
	g.stop(i)
	g.wipe(i)
	key := sig.KeyFromSeed([32]byte{100 + byte(i)})
	next := peer.Member{Key: key.Public(), Addr: freeAddr(g.t)}
	check(g.t, g.replace(g.members[i].Key, next))
	g.keys[i], g.members[i] = key, next
	g.start(i)
	g.agree()
}

// missReplacements has node 0 away while others are replaced. It returns a function that starts it with the peers that it knew.
func (g *testGroup) missReplacements(nodes ...int) (comeBack func()) {
	g.save(1)
	g.agree()
	before := slices.Clone(g.members)
	g.stop(0)
	for _, i := range nodes {
		g.replaceAndStart(i)
	}
	return func() {
		present := g.members
		g.members = before
		g.start(0)
		g.members = present
	}
}

func TestNodeThatMissedAReplacementFollowsTheNewReplica(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	comeBack := g.missReplacements(4)
	g.eventually("the new replica leads", func() bool {
		i, lead := g.leader()
		if lead != nil && i != 4 {
			lead.Resign()
		}
		return i == 4
	})
	comeBack()
	g.agree()
}

func TestNodeThatMissedReplacementsNeedsNoOldPeer(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	comeBack := g.missReplacements(3, 4)
	g.stop(1, 2)
	comeBack()
	g.save(1)
	g.agree()
}

func TestNodeThatMissedTheReplacementOfAllOthersFollowsThem(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	comeBack := g.missReplacements(1, 2, 3, 4)
	comeBack()
	g.agree()
}

func TestReplacementsOfALostHistoryAreNotTaken(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	g.agree()
	s := g.nodes[0].current.Load()
	lost := replacement{Old: g.members[1].Key, New: peer.Member{Key: sig.KeyFromSeed([32]byte{99}).Public(), Addr: freeAddr(t)}}
	check(t, s.takeReplacements(appliedReplacements{At: position{Term: 1, Index: 1000}, List: []replacement{lost}}))
	if s.Group.Number(lost.Old) == 0 {
		t.Error("a replica is locked out by a log that the group has left behind")
	}
}
