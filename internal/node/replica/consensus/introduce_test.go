package consensus

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
)

func TestNewReplicasThatRestartStillIntroduceThemselves(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 5)
	comeBack := g.missReplacements(3, 4)
	g.eventually("the replacements are in a snapshot", func() bool {
		snapshot, _ := g.nodes[4].current.Load().store.Snapshot()
		return bytes.Contains(snapshot.GetData(), []byte(g.members[4].Key.String()))
	})
	g.stop(1, 2, 3, 4)
	g.start(3)
	g.start(4)
	comeBack()
	g.save(1)
	g.agree()
}

func TestIntroductionThatNoPresentReplicaSignedLetsNobodyIn(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	former := g.keys[2]
	g.replaceAndStart(2)
	stranger := sig.KeyFromSeed([32]byte{99})
	me := peer.Member{Key: stranger.Public(), Addr: freeAddr(t)}
	signed := func(by *sig.PrivateKey, cluster [32]byte, next peer.Member) replacement {
		r := replacement{Old: g.members[1].Key, New: next, Leader: by.Public()}
		r.Signature = by.Sign(r.digest(cluster))
		return r
	}
	show := func(r replacement) error {
		group, err := peer.NewGroup(stranger, append(slices.Clone(g.members), me), nil)
		check(t, err)
		introduction, err := json.Marshal(appliedReplacements{At: position{Term: math.MaxUint32}, List: []replacement{r}})
		check(t, err)
		return group.Introduce(t.Context(), 1, introducePath, introduction)
	}
	var cluster [32]byte
	altered := signed(g.keys[2], cluster, me)
	altered.Old = g.members[2].Key
	for what, r := range map[string]replacement{
		"no signature":               {Old: g.members[1].Key, New: me},
		"its own signature":          signed(stranger, cluster, me),
		"a replaced key's":           signed(former, cluster, me),
		"another cluster's":          signed(g.keys[2], [32]byte{1}, me),
		"another key's introduction": signed(g.keys[2], cluster, peer.Member{Key: sig.KeyFromSeed([32]byte{98}).Public(), Addr: me.Addr}),
		"another place than said":    altered,
	} {
		if err := show(r); err == nil || errors.Is(err, peer.ErrNoSuchCall) {
			t.Errorf("with %s: got %v", what, err)
		}
	}
	group := g.nodes[0].cfg.Group
	for i, m := range g.members {
		if group.Number(m.Key) != uint64(i+1) {
			t.Errorf("replica %d lost its place", i+1)
		}
	}
	check(t, show(signed(g.keys[2], cluster, me)))
	if group.Number(me.Key) != 2 {
		t.Error("a good introduction was not taken")
	}
}
