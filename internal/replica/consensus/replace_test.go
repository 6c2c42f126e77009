package consensus

import (
	"errors"
	"testing"

	"meridian.example/cadastre/internal/peer"
	"meridian.example/cadastre/sig"
)

// replace returns a leader's verdict on a replacement.
func (g *testGroup) replace(old sig.PublicKey, next peer.Member) (err error) {
	g.eventually("a leader decides", func() bool {
		_, lead := g.leader()
		if lead == nil {
			return false
		}
		err = lead.Replace(old, next)
		return !errors.Is(err, ErrNotProposed) && !errors.Is(err, ErrInDoubt)
	})
	return err
}

func TestAReplacementIsCalledDoneOnlyIfThatVeryOneWasMade(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	g.stop(2)
	first := g.members[2]
	standIn := peer.Member{Key: sig.KeyFromSeed([32]byte{99}).Public(), Addr: freeAddr(t)}
	check(t, g.replace(first.Key, standIn))
	g.save(45) // so that the replacement is only in a snapshot
	check(t, g.replace(first.Key, standIn))
	for what, err := range map[string]error{
		"another address":       g.replace(first.Key, peer.Member{Key: standIn.Key, Addr: freeAddr(t)}),
		"a mistyped old key":    g.replace(sig.KeyFromSeed([32]byte{98}).Public(), standIn),
		"a key that was let go": g.replace(standIn.Key, first),
	} {
		if err == nil {
			t.Errorf("a replacement with %s is called done", what)
		}
	}
}
