package replica

import (
	"context"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/node/replica/operator"
	"meridian.example/cadastre/internal/testenv"
)

// The old key has lost its place by then, and the list of replacements waits for the snapshot.
func TestAReplacementThatIsRepeatedBeforeItIsStoredIsNotRefused(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	gone := g.follower()
	g.stop(gone)
	g.save((gone+1)%3, g.fresh())
	leader := g.leading()
	r, c := g.at(leader), g.operator(leader, operatorKey)
	swap := operator.Replacement{Old: g.peers[gone].Key, New: peer.Member{Key: testKey("heir").Public(), Addr: freeAddr(t)}}
	replaceBriefly := func() {
		briefly, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := c.Replace(briefly, swap); err != nil && strings.Contains(err.Error(), "no replica has key") {
			t.Error(err)
		}
	}
	func() {
		r.persister.mu.Lock() // as on a slow disk
		defer r.persister.mu.Unlock()
		g.eventually("the key loses its place", func() bool { replaceBriefly(); return r.group.Number(swap.Old) == 0 })
		replaceBriefly()
	}()
	g.eventually("it is done", func() bool { return c.Replace(t.Context(), swap) == nil })
}
