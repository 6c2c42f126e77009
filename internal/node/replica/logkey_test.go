package replica

import (
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

func TestAKeyFileThatHangsDoesNotStopANewLeader(t *testing.T) {
	g := newRegistry(t, 3)
	for i := range 3 { // so that each has started
		g.hold(g.save(i, g.fresh()))
	}
	// A read that hangs would also hang the test's end, so reads are only counted.
	var reads atomic.Int64
	g.onKeyRead.Store(new(func(int) { reads.Add(1) }))
	old := g.leading()
	g.kill(old)
	g.save((old+1)%3, g.fresh())
	if n := reads.Load(); n > 0 {
		t.Errorf("writes waited for %d reads of a key that every replica had read already", n)
	}
}

func TestALeadersKeyFileThatHangsDoesNotStopARotation(t *testing.T) {
	testenv.Slow(t)
	g := newRegistry(t, 3)
	for i := range 3 { // so that each has started
		g.hold(g.save(i, g.fresh()))
	}
	next := testKey("next log key")
	g.logKeys.Store(&[]*sig.PrivateKey{logKey, next})
	hung := g.leading()
	rotate := g.upkeepJob(func(c *trust.Config) { c.LogKey = next.Public() })
	rotate.Replica = g.operator((hung+1)%3, operatorKey)
	g.onKeyRead.Store(new(func(replica int) {
		if replica == hung {
			<-t.Context().Done()
		}
	}))
	_, err := upkeep.Run(t.Context(), rotate)
	check(t, err)
	g.save(hung, g.fresh()) // it follows into the new epoch
}

func (g *registry) readLogKeys(replica int) ([]*sig.PrivateKey, error) {
	if note := g.onKeyRead.Load(); note != nil {
		(*note)(replica)
	}
	return *g.logKeys.Load(), nil
}

// With slow files, a leader that had to read the old key again would resign, and none would ever hold both.
func TestReadingTheNextLogKeyKeepsThePresentOne(t *testing.T) {
	next, reads := testKey("next log key"), 0
	r := &logKeys{read: func() ([]*sig.PrivateKey, error) {
		reads++
		return []*sig.PrivateKey{logKey, next}, nil
	}}
	for _, key := range []*sig.PrivateKey{logKey, next, logKey, next} {
		_, err := r.of(&trust.Config{LogKey: key.Public()})
		check(t, err)
	}
	if reads > 2 {
		t.Errorf("two keys took %d reads", reads)
	}
}
