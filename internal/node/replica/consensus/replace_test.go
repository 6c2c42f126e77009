package consensus

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/testenv"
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
	testenv.Slow(t)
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

func TestAReplacementIsCalledDoneOnlyOnceARestartWouldKnowIt(t *testing.T) {
	g := newTestGroup(t, 3)
	g.save(1)
	g.stop(2)
	g.beforeSnapshot.Store(new(func(*list) error {
		time.Sleep(200 * time.Millisecond) // a slow disk
		return nil
	}))
	next := peer.Member{Key: sig.KeyFromSeed([32]byte{99}).Public(), Addr: freeAddr(t)}
	check(t, g.replace(g.members[2].Key, next))
	inSnapshot := func(i int) bool {
		file, err := os.ReadFile(g.wal(i))
		check(t, err)
		records, _, err := decodeWAL(file, [32]byte{})
		check(t, err)
		return bytes.Contains(records[0].GetSnapshot().GetData(), []byte(next.Key.String()))
	}
	if !inSnapshot(0) && !inSnapshot(1) {
		t.Error("if both were killed now, neither would start with the new replica")
	}
}

func TestNodeKilledBeforeItCompactedAReplacementLetsTheNewReplicaIn(t *testing.T) {
	testenv.Slow(t)
	g := newTestGroup(t, 3)
	g.save(1)
	g.agree()
	before, old := slices.Clone(g.members), g.nodes[0].list
	g.beforeSnapshot.Store(new(func(l *list) error {
		if l == old {
			return errors.New("it is killed first")
		}
		return nil
	}))
	g.replaceAndStart(2)
	g.stop(2)
	g.save(1) // so node 0's log is the longer of the two that will be left
	g.stop(0, 1)
	g.start(2)
	g.members = before
	g.start(0)
	g.save(1)
	g.agree()
}
