package consensus

import (
	"bytes"
	"log/slog"
	"testing"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/sig"
)

func TestOnlyAMembersSignatureMakesARecalledReplacement(t *testing.T) {
	t.Parallel()
	key := func(i byte) *sig.PrivateKey { return sig.KeyFromSeed([32]byte{i}) }
	member := func(i byte) peer.Member { return peer.Member{Key: key(i).Public(), Addr: "private.example:1"} }
	group, err := peer.NewGroup(key(1), []peer.Member{member(1), member(2), member(3)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	n := New(Config{Group: group, Logger: slog.New(slog.DiscardHandler)})
	sealed := func(old, next, leader, signer byte) []byte {
		r := replacement{Old: key(old).Public(), New: member(next), Leader: key(leader).Public()}
		r.Signature = key(signer).Sign(r.digest(n.cfg.Cluster))
		return n.seal(r)
	}
	honest, byReplaced, forged, byNewcomer := sealed(3, 4, 2, 2), sealed(1, 5, 3, 3), sealed(1, 5, 2, 3), sealed(2, 6, 4, 4)
	if bytes.Contains(honest, []byte("private")) {
		t.Error("anyone can read the address")
	}
	err = n.Recall([][]byte{nil, honest[:20], honest, byReplaced, forged, byNewcomer, honest})
	if err != nil || group.Number(key(4).Public()) != 3 || group.Number(key(6).Public()) != 2 {
		t.Errorf("the members are %v, with error %v", n.members(), err)
	}
}
