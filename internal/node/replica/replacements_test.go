package replica

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/registry/found"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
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

// It is an accepted limit, in docs/limits.md. See journal/bugs/cluster-replaced-key-in-an-old-peer-list.md.
func TestOnlyThePeerListDecidesWhereNoReplacementCanBeKnown(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	scenes := map[string]struct {
		forget func(*registry) (seed string)
		// asks says that the replicas hear the witnesses before the keys are tried.
		asks bool
	}{
		"after a recovery": {func(g *registry) string { return g.recoverWithout() }, true},
		"on a new disk, with nobody to ask": {func(g *registry) string {
			g.stop(0)
			g.stop(1)
			g.wipe(0)
			g.silence("w1", "w2", "w3", "w4")
			return filepath.Join(g.dir, found.SeedDir)
		}, false},
	}
	for name, scene := range scenes {
		// The intruder may have made the replacement, so the list must be able to undo it as well as to keep it.
		for list, isEdited := range map[string]bool{"edited": true, "old": false} {
			t.Run(name+", with the "+list+" list", func(t *testing.T) {
				g := newRegistry(t, 3)
				g.hold(g.save(0, g.fresh()))
				g.stop(2)
				in, out := g.keys[2], testKey("newcomer")
				swap := operator.Replacement{Old: in.Public(), New: peer.Member{Key: out.Public(), Addr: freeAddr(t)}}
				g.eventually("the replacement is confirmed", func() bool { return g.operator(0, operatorKey).Replace(t.Context(), swap) == nil })
				seed, peers := scene.forget(g), slices.Clone(g.peers)
				if isEdited {
					peers[2], in, out = swap.New, out, in
				}
				g.startAmong(0, seed, peers)
				if scene.asks {
					g.startAmong(1, seed, peers)
					g.eventually("a leader has heard the witnesses", func() bool {
						l := g.at(g.leading()).leader.Load()
						return l != nil && l.proven.Load()
					})
				}
				isLetIn := func(key *sig.PrivateKey) bool {
					_, err := g.operator(0, key).Report(t.Context())
					return err == nil
				}
				g.eventually("the listed key is let in", func() bool { return isLetIn(in) })
				if isLetIn(out) {
					t.Error("the key that the list leaves out is let in")
				}
			})
		}
	}
}
