package model

import (
	"math/rand/v2"
	"testing"
)

// TestTrialOfTooWide runs a live registry under the bound, and replays its log with and without it.
func TestTrialOfTooWide(t *testing.T) {
	for _, bound := range []int{2, 4, 8} {
		var honest, whole, felled, partly, partlyFelled, histories, refused int
		for seed := range uint64(200) {
			r, g := rand.New(rand.NewPCG(seed, 3)), found(t, 8)
			g.live.Wide = bound
			keys := map[Hash]Key{}
			holders := []Hash{g.enrol(span(0, 15), manager, thief), g.enrol(span(16, 31), customer, thief)}
			keys[holders[0]], keys[holders[1]] = manager, customer
			var logged []uint64
			for range 150 {
				name := pick(r, span(0, 15), span(16, 31), span(0, 7), span(8, 15), span(8, 23))
				first := int(name.First[15]) + r.IntN(8)
				numbers := pick(r, name, name, span(first, first))
				holder := g.live.Holdings[span(int(numbers.First[15]), int(numbers.First[15]))].Holder
				other := holders[bit(holder == holders[0])]
				c, signers := route(holder, name), []Key{keys[holder]}
				c.Numbers = numbers
				switch r.IntN(6) {
				case 0:
					c = Change{Op: AddEvidence, Holder: holder, Numbers: numbers, Hash: sum(encode(g.next()))}
				case 1:
					c, signers = Change{Op: Move, Holder: holder, Buyer: other, Numbers: numbers}, []Key{manager, customer}
				case 2:
					c.Op = CreateRecord
				}
				if r.IntN(8) == 0 {
					if g.try(c, thief) != 0 && c.Op == Move && r.IntN(2) == 0 {
						g.try(Change{Op: Move, Holder: other, Buyer: holder, Numbers: numbers}, thief)
					}
				} else if index := g.try(c, signers...); index != 0 {
					logged = append(logged, index)
				} else {
					g.live.Wide = 0
					if _, o := g.live.Trial(g.draft(c, signers...)); o.Fault == none && len(o.Misses) == 0 {
						refused++
					}
					g.live.Wide = bound
				}
			}
			_, without := g.recovered()
			g.log.Wide = bound
			_, with := g.recovered()
			before := felled
			for _, index := range logged {
				honest++
				switch old, now := without.Find(index), with.Find(index); {
				case old == nil:
					whole++
					felled += int(bit(now != nil))
				case old.Skipped != nil:
					partly++
					partlyFelled += int(bit(now != nil && now.Skipped == nil))
				}
			}
			histories += int(bit(felled > before))
		}
		t.Logf("bound %d: %d honest changes, %d refused live; of %d that stand whole without it, %d fall, in %d histories; of %d that stand in part, %d fall whole",
			bound, honest, refused, whole, felled, histories, partly, partlyFelled)
	}
}

func TestTooWideFellsARouteThatRestsOnNoForgery(t *testing.T) {
	g := found(t, 8)
	g.live.Wide = 4
	h, other := g.enrol(span(0, 15), manager, thief), g.enrol(span(16, 31), thief, customer)
	for i := range 4 {
		g.must(Change{Op: AddEvidence, Holder: h, Numbers: span(i, i), Hash: Hash{1}}, manager)
	}
	// No change may meet five holdings, so the thief joins them in two steps.
	for _, numbers := range []Range{span(0, 3), span(0, 15)} {
		g.must(Change{Op: Move, Holder: h, Buyer: other, Numbers: numbers}, thief)
		g.must(Change{Op: Move, Holder: other, Buyer: h, Numbers: numbers}, thief)
	}
	index := g.must(route(h, span(0, 15)), manager)
	_, without := g.recovered()
	g.log.Wide = 4
	if _, with := g.recovered(); without.Find(index) != nil || with.Find(index).Fault != tooWide {
		t.Errorf("without the bound: %v; with it: %v", without.Find(index), with.Find(index))
	}
}

func TestTooWideLetsAnEditKeyLockARouteAgainstOrders(t *testing.T) {
	g := found(t, 8)
	g.live.Wide = 4
	h := g.enrol(span(0, 15), manager)
	g.must(put(h, RoleEdit, Range{}), manager)
	g.must(route(h, span(0, 15)), customer)
	for i := range 4 {
		g.must(Change{Op: AddEvidence, Holder: h, Numbers: span(i, i), Hash: Hash{1}}, customer)
	}
	end := Change{Op: DeleteRecord, Holder: h, Name: Name{Range: span(0, 15)}, Numbers: span(0, 15)}
	if g.try(end, trustee) != 0 || g.try(route(h, span(0, 15)), manager) != 0 {
		t.Error("the block's record can still be written whole")
	}
}

func TestTooWideLetsANeighbourBlockAnEditOfASharedRecord(t *testing.T) {
	g := found(t, 8)
	g.live.Wide = 4
	h, neighbour := g.enrol(span(0, 15), manager), g.enrol(span(16, 31), customer)
	write := func(holder Hash, numbers Range) Change {
		c := route(holder, span(0, 31))
		c.Numbers = numbers
		return c
	}
	g.must(write(h, span(0, 15)), manager)
	for i := range 3 {
		g.must(write(neighbour, span(16+i, 16+i)), customer)
	}
	if g.try(write(h, span(0, 7)), manager) != 0 {
		t.Error("the holder can still edit half of its own part")
	}
}
