package public

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"meridian.example/cadastre/client/watch"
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

func TestAWatchFlagsOthersChangesFromAPurchaseOnAndTellsSoldNumbersApart(t *testing.T) {
	t.Parallel()
	r := newScene(site.FoundSmall(t))
	seller := r.victim
	before := r.describe(seller, "100.71.1.0/24")
	bought := r.sell(seller, r.buyer, "100.71.0.0/17")
	elsewhere := r.describe(seller, "100.71.200.0/24")
	sold := r.sell(r.buyer, r.thief, "100.71.64.0/18")
	afterSale := r.describe(r.thief, "100.71.65.0/24")
	whileHeld := r.forge(recordOf(r.thief, "100.71.2.0/24"))
	// It must not pass for the purchase that made those numbers the buyer's.
	gift := r.forge(&entry.Transfer{From: r.thief.id, To: r.buyer.id, Range: site.Block("100.71.2.0/24")})
	stolen := r.forge(&entry.Transfer{From: r.buyer.id, To: r.thief.id, Range: site.Block("100.71.3.0/24")})
	afterTheft := r.forge(recordOf(r.thief, "100.71.3.0/24"))

	want := map[uint64]string{
		bought: "", sold: "", afterSale: "sold-numbers",
		whileHeld: "another-holder", gift: "unknown-key", stolen: "unknown-key", afterTheft: "another-holder",
	}
	for _, from := range []uint64{0, before, bought} {
		events, _, _ := r.watch("BUYER", "--from", fmt.Sprint(from))
		for index, reason := range want {
			if e, listed := events[index]; !listed || e.Reason != reason || e.Foreign != (reason != "") || e.Confirm != (index == sold || index == stolen || index == bought || index == gift) {
				t.Errorf("from %d: entry %d is listed: %t, as %v", from, index, listed, e)
			}
		}
		for index, e := range events {
			if e.Foreign && want[index] == "" || index == before || index == elsewhere {
				t.Errorf("from %d: another holder's own business is reported: %v", from, e)
			}
		}
	}
	if events, _, _ := r.watch("POOL", "--from", "0"); slices.ContainsFunc(slices.Collect(maps.Values(events)), func(e watch.Event) bool { return e.Foreign }) {
		t.Errorf("the pool's watch flags changes to numbers that it has allocated: %v", events)
	}
}

func recordOf(m member, numbers string) *entry.RecordOp {
	block := site.Block(numbers)
	return &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: m.id, Name: entry.Name{Range: block}, Addresses: block, Fields: entry.Fields{}.With("netname", "NET")}
}
