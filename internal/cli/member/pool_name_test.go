package member

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server/servertest"
)

func TestPoolMeansThePoolWhoeverHasThatHandle(t *testing.T) {
	d := newDesk(t)
	d.must("holder set POOL handle=FREE --key registrar.key")
	d.refuses("enrol Pool --key thief.key --key registrar.key", "always means the pool")
	d.refuses("holder set BOB handle=pool --key BOB.key --key registrar.key", "always means the pool")

	taken := d.Change(&entry.SetFields{Holder: d.bob, Fields: entry.Fields{}.With(entry.FieldHandle, "POOL")}, "BOB", "registrar")
	d.Forge(taken, taken)
	d.must("transfer 10.1.0.0/24 --to " + d.bob.String() + " --out false.change")
	d.must("change sign false.change --key trustee-0.key", "NOT the pool")
	d.must("transfer 10.1.0.0/16 --to holder:pool" + byTrustees)
	if held := d.View().State.Holdings(servertest.Range("10.1.0.0/16"), nil); held[0].Holder != entry.Pool {
		t.Errorf("a return gave the numbers to %s", held[0].Holder)
	}
}
