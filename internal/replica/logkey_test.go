package replica

import (
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/sig"
)

func TestAKeyFileThatHangsDoesNotStopANewLeader(t *testing.T) {
	g := newRegistry(t, 3)
	for i := range 3 { // so that each has started
		g.hold(g.save(i, g.fresh()))
	}
	// A read that hangs would also hang the test's end, so reads are only counted.
	var reads atomic.Int64
	g.onKeyRead.Store(new(func() { reads.Add(1) }))
	old := g.leading()
	g.kill(old)
	g.save((old+1)%3, g.fresh())
	if n := reads.Load(); n > 0 {
		t.Errorf("writes waited for %d reads of a key that every replica had read already", n)
	}
}

func (g *registry) readLogKeys() ([]*sig.PrivateKey, error) {
	if note := g.onKeyRead.Load(); note != nil {
		(*note)()
	}
	return *g.logKeys.Load(), nil
}
