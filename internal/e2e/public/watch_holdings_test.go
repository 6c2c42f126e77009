package public

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
)

func (r *scene) describe(m member, numbers string) uint64 {
	return r.do(recordOf(m, numbers), m.key)
}

func (r *scene) sell(from, to member, numbers string) uint64 {
	return r.do(&entry.Transfer{From: from.id, To: to.id, Range: site.Block(numbers)}, from.key, to.key, r.Registrar())
}

// forge logs a change that only the thief and the registrar signed. It is given no effect.
func (r *scene) forge(op entry.Op) (index uint64) {
	change := r.Draft(r.c, op, r.thief.key, r.Registrar())
	r.StopReplicas()
	r.Forge(r.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		r.Check(in.Raw(change.Bytes()))
	})
	r.StartReplicas()
	return index
}

func TestAWatchFlagsChangesToNumbersOnlyWhileTheyWereTheHolders(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	seller := r.victim
	before := r.describe(seller, "100.71.1.0/24")
	bought := r.sell(seller, r.buyer, "100.71.0.0/17")
	elsewhere := r.describe(seller, "100.71.200.0/24")
	r.sell(r.buyer, r.thief, "100.71.64.0/18")
	afterSale := r.describe(r.thief, "100.71.65.0/24")
	whileHeld := r.forge(recordOf(r.thief, "100.71.2.0/24"))
	// It must not pass for the purchase that made those numbers the buyer's.
	gift := r.forge(&entry.Transfer{From: r.thief.id, To: r.buyer.id, Range: site.Block("100.71.2.0/24")})
	stolen := r.forge(&entry.Transfer{From: r.buyer.id, To: r.thief.id, Range: site.Block("100.71.3.0/24")})
	afterTheft := r.forge(recordOf(r.thief, "100.71.3.0/24"))

	want := map[uint64]bool{before: false, bought: false, afterSale: false, whileHeld: true, gift: true, stolen: true, afterTheft: true}
	for _, from := range []uint64{0, before, bought} {
		events := r.catchUp("BUYER", from)
		for index, foreign := range want {
			e, listed := events[index]
			if listed != (index >= from) || listed && (e.Foreign != foreign || e.NotHeld != (index == before || index == afterSale)) {
				t.Errorf("from %d: entry %d is listed: %t, as %v", from, index, listed, e)
			}
		}
		for index, e := range events {
			if e.Foreign && !want[index] || index == elsewhere {
				t.Errorf("from %d: another holder's own business is reported: %v", from, e)
			}
		}
	}
}

func recordOf(m member, numbers string) *entry.RecordOp {
	block := site.Block(numbers)
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: m.id, Name: entry.Name{Range: block}, Addresses: block, Fields: entry.Fields{}.With("netname", "NET")}
}
