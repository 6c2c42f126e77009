package replica

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/holds"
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

// replaceThird returns the key that takes the place of the third replica's, which is stopped.
func (g *registry) replaceThird() (*sig.PrivateKey, operator.Replacement) {
	g.hold(g.save(0, g.fresh()))
	g.stop(2)
	newcomer := testKey("newcomer")
	swap := operator.Replacement{Old: g.keys[2].Public(), New: peer.Member{Key: newcomer.Public(), Addr: freeAddr(g.t)}}
	g.eventually("the replacement is confirmed", func() bool { return g.operator(0, operatorKey).Replace(g.t.Context(), swap) == nil })
	return newcomer, swap
}

func (g *registry) letsIn(i int, key *sig.PrivateKey) bool {
	_, err := g.operator(i, key).Report(g.t.Context())
	return err == nil
}

func TestReplacedKeyStaysOutAfterARecovery(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	newcomer, _ := g.replaceThird()
	seed := g.recoverWithout()
	for _, when := range []string{"with the old list", "once the witnesses have only the new list of holds, and the disks are new"} {
		for i := range 3 {
			g.stop(i)
			g.wipe(i)
		}
		for i := range 3 {
			g.startFrom(i, seed)
		}
		old := g.take(2)
		defer func() { old.cancel(); <-old.done }()
		for i := range 2 {
			g.eventually(when+", the old key is refused", func() bool { return g.letsIn(i, g.keys[1-i]) && !g.letsIn(i, g.keys[2]) })
			if g.letsIn(i, newcomer) {
				t.Errorf("%s, the key that took the place is let in, though the intruder may have made the replacement", when)
			}
		}
		g.eventually(when+", the replaced replica ends", func() bool {
			select {
			case <-old.done:
				return true
			default:
				return false
			}
		})
		if !errors.Is(old.err, peer.ErrReplaced) {
			t.Errorf("%s, the replaced replica ended with %v", when, old.err)
		}
		g.eventually("the witnesses' new list has the replacement", func() bool {
			list, err := holds.Read(t.Context(), holds.Config{Chain: g.at(0).knownChain(), Ask: g.at(0).cosigners.Holds})
			return err == nil && len(list.Replaced) == 1
		})
		g.intercept.Store(new(func(_ string, r *http.Request) bool { // as after the witnesses' next start
			r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(peek(r), []byte(`"former":true`), []byte(`"former":null`), 1)))
			return true
		}))
	}
}

func TestAnIntrudersReplacementLocksOutNoKeyThatIsNewAtTheRecovery(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	newcomer, _ := g.replaceThird() // as if the intruder had known the key that the third replica would get
	seed := g.recoverWithout()
	for i := range 3 {
		if g.wipe(i); i < 2 {
			g.keys[i] = testKey(fmt.Sprint("recovered replica ", i))
			g.peers[i].Key = g.keys[i].Public()
		}
	}
	for i := range 3 {
		g.startFrom(i, seed)
	}
	g.leading()
	for i := range 3 {
		g.eventually("the replica has been told of the replacement", func() bool { return len(g.at(i).holdsCopy.Load().In(2).Replaced) == 1 })
	}
	if !g.letsIn(0, g.keys[2]) || g.letsIn(0, newcomer) {
		t.Error("the list of peers does not decide")
	}
}

// It is an accepted limit, in docs/limits.md. See journal/bugs/cluster-replaced-key-in-an-old-peer-list.md.
func TestOnlyThePeerListDecidesOnANewDiskWithNobodyToAsk(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for list, isEdited := range map[string]bool{"edited": true, "old": false} {
		t.Run("with the "+list+" list", func(t *testing.T) {
			g := newRegistry(t, 3)
			out, swap := g.replaceThird()
			g.stop(0)
			g.stop(1)
			g.wipe(0)
			g.silence("w1", "w2", "w3", "w4")
			in, peers := g.keys[2], slices.Clone(g.peers)
			if isEdited {
				peers[2], in, out = swap.New, out, in
			}
			g.startAmong(0, filepath.Join(g.dir, found.SeedDir), peers)
			g.eventually("the listed key is let in", func() bool { return g.letsIn(0, in) })
			if g.letsIn(0, out) {
				t.Error("the key that the list leaves out is let in")
			}
		})
	}
}
