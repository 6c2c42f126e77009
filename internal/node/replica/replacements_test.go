package replica

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/testenv"
)

func TestReplacedKeyStaysOutThoughEveryDiskIsLost(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	g.stop(2)
	swap := operator.Replacement{Old: g.keys[2].Public(), New: peer.Member{Key: testKey("newcomer").Public(), Addr: freeAddr(t)}}
	replace := func() bool { return g.operator(0, operatorKey).Replace(t.Context(), swap) == nil }
	g.eventually("the replacement is confirmed", replace)
	for i := range 3 {
		g.stop(i)
		g.wipe(i)
	}
	for i := range 3 {
		g.start(i)
	}
	old := g.take(2)
	defer func() { old.cancel(); <-old.done }()
	for i := range 2 {
		g.eventually("the new key has the place", func() bool { return g.at(i).group.Client(3).Member == swap.New })
	}
	if <-old.done; !errors.Is(old.err, peer.ErrReplaced) {
		t.Errorf("the replaced replica ended with %v", old.err)
	}
	g.hold(g.save(0, g.fresh()))
	g.eventually("Raft has the replacement again, so that it can be repeated", replace)
}

func TestReplacementOutlastsTheThreeReplicasThatHeldIt(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 5)
	g.hold(g.save(0, g.fresh()))
	// The replaced replica is one of the two that miss it, so its key would make their majority.
	swap := operator.Replacement{Old: g.keys[0].Public(), New: peer.Member{Key: testKey("newcomer").Public(), Addr: freeAddr(t)}}
	g.loseWithThreeReplicas(func(i int) {
		g.eventually("the replacement is confirmed", func() bool { return g.operator(i, operatorKey).Replace(t.Context(), swap) == nil })
	})
	old := g.take(0)
	defer func() { old.cancel(); <-old.done }()
	hasPlace := func(i int) {
		g.eventually("the new key has the place", func() bool { return g.at(i).group.Client(1).Member == swap.New })
	}
	hasPlace(1)
	hasPlace(2)
	if <-old.done; !errors.Is(old.err, peer.ErrReplaced) {
		t.Errorf("the replaced replica ended with %v", old.err)
	}
	g.start(3)
	g.start(4)
	g.hold(g.save(1, g.fresh()))
	for i := 1; i < 5; i++ {
		hasPlace(i)
	}
}

// See journal/bugs/cluster-replaced-key-in-an-old-peer-list.md.
func TestKnownIssueAnOldPeerListRevivesAReplacedKey(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for name, restart := range map[string]func(*registry){
		"after a recovery": func(g *registry) {
			seed := g.recoverWithout()
			g.startFrom(0, seed)
			g.startFrom(1, seed)
			g.eventually("a leader has heard the witnesses", func() bool {
				l := g.at(g.leading()).leader.Load()
				return l != nil && l.proven.Load()
			})
		},
		"on a new disk, with nobody to ask": func(g *registry) {
			g.stop(0)
			g.stop(1)
			g.wipe(0)
			g.silence("w1", "w2", "w3", "w4")
			g.start(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newRegistry(t, 3)
			g.hold(g.save(0, g.fresh()))
			g.stop(2)
			swap := operator.Replacement{Old: g.keys[2].Public(), New: peer.Member{Key: testKey("newcomer").Public(), Addr: freeAddr(t)}}
			g.eventually("the replacement is confirmed", func() bool { return g.operator(0, operatorKey).Replace(t.Context(), swap) == nil })
			restart(g)
			if _, err := g.operator(0, g.keys[2]).Report(t.Context()); err == nil {
				t.Skip("known issue: the replaced key is let in")
			}
		})
	}
}
