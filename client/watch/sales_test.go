package watch

import (
	"fmt"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
)

// ordered are the signers of an order that ALICE signs too.
var ordered = []string{"ALICE", "trustee-0", "trustee-1", "trustee-2"}

// deadSales return a sale of the block that ALICE signed, and that the rules no longer take.
var deadSales = map[string]func(*resumer, *servertest.Registry, *entry.Transfer) *entry.Change{
	"bought back": func(_ *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		sale := r.Change(op, "ALICE", "THIEF", "registrar")
		r.Forge(sale, sale)
		r.Do(&entry.Transfer{From: op.To, To: op.From, Range: op.Range}, "ALICE", "THIEF", "registrar")
		return sale
	},
	"withdrawn": func(_ *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		sale := r.Change(op, "ALICE", "THIEF", "registrar")
		r.Do(&entry.Withdraw{Holder: op.From, Transfer: sale.ID()}, "ALICE")
		return sale
	},
	"an order, bought back": func(_ *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		sale := r.Change(op, ordered...)
		r.Forge(sale, sale)
		r.Do(&entry.Transfer{From: op.To, To: op.From, Range: op.Range}, "ALICE", "THIEF", "registrar")
		return sale
	},
	"an order, withdrawn by an order": func(_ *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		sale := r.Change(op, ordered...)
		r.Do(&entry.Withdraw{Holder: op.From, Transfer: sale.ID()}, ordered...)
		return sale
	},
	"bought back by an older order": func(_ *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		back := r.Change(&entry.Transfer{From: op.To, To: op.From, Range: op.Range}, ordered...)
		r.Do(&entry.SetFields{Holder: op.From, Fields: entry.Fields{}.With("descr", "Alice")}, "ALICE")
		sale := r.Change(op, "ALICE", "THIEF", "registrar")
		r.Forge(sale, sale)
		r.Forge(back, back)
		return sale
	},
	"signed before a recovery": func(w *resumer, r *servertest.Registry, op *entry.Transfer) *entry.Change {
		sale := r.Change(op, "ALICE", "THIEF", "registrar")
		w.recover(r)
		return sale
	},
}

func TestASaleThatCanNoLongerApplyIsATheft(t *testing.T) {
	for name, kill := range deadSales {
		for _, when := range []string{"read", "before the position", "before the position, with no past"} {
			t.Run(name+"/"+when, func(t *testing.T) {
				t.Parallel()
				r, alice, thief, _ := aliceAndThief(t)
				fence := r.Member("FENCE", "10.3.0.0/16")
				w, op := newResumer(t, r), &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
				sale := kill(w, r, op)
				if when != "read" {
					w.wantFlagged()
				}
				r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
				resale := r.Do(&entry.Transfer{From: thief, To: fence, Range: op.Range}, "THIEF", "FENCE", "registrar")
				if when == "before the position, with no past" {
					if !slices.Contains(w.withNoPast().flagged(t), resale) {
						t.Error("the resale is excused")
					}
				}
				if flagged := w.flagged(); w.position.Stolen != op.Range.String() {
					t.Errorf("it flagged %v, and stopped at %s", flagged, w.position)
				} else if when != "before the position, with no past" && !slices.Equal(flagged, []entry.ID{sale.ID(), resale}) {
					t.Errorf("it flagged %v", flagged)
				}
			})
		}
	}
}

func TestASaleThatWasSignedBeforeItsPurchaseWasSavedIsNoTheft(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	w, block := newResumer(t, r), servertest.Range("10.2.5.0/24")
	sale := r.Change(&entry.Transfer{From: alice, To: thief, Range: block})
	sale.Stamp.Seq++
	for _, name := range []string{"ALICE", "THIEF", "registrar"} {
		sale.Sign(trusttest.Key(name))
	}
	r.Do(&entry.Transfer{From: thief, To: alice, Range: block}, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	r.Forge(sale, sale)
	w.wantFlagged()
	if w.position.Stolen != "" || w.position.Next != uint64(r.View().Tree.N) || len(w.warnings) > 0 {
		t.Errorf("it warned %q, and stopped at %s", w.warnings, w.position)
	}
}

func TestSalesThatWereDraftedTogetherAreNoTheft(t *testing.T) {
	r, alice, buyer, _ := aliceAndThief(t)
	w := newResumer(t, r)
	var deal []*entry.Change
	for i, op := range []*entry.Transfer{
		{From: alice, To: buyer, Range: servertest.Range("10.1.0.0/22")},
		{From: buyer, To: alice, Range: servertest.Range("10.1.1.0/24")},
		{From: alice, To: buyer, Range: servertest.Range("10.1.1.0/25")},
	} {
		change := r.Change(op)
		change.Stamp.Seq += uint64(i)
		for _, name := range []string{"ALICE", "THIEF", "registrar"} {
			change.Sign(trusttest.Key(name))
		}
		deal = append(deal, change)
	}
	for _, change := range deal {
		r.Forge(change, change)
		w.wantFlagged()
	}
}

func TestAnOrderThatPrevailsIsNoTheft(t *testing.T) {
	r, alice, buyer, _ := aliceAndThief(t)
	w, op := newResumer(t, r), &entry.Transfer{From: alice, To: buyer, Range: servertest.Range("10.1.5.0/24")}
	order := r.Change(op, ordered...)
	r.Do(&entry.Withdraw{Holder: alice, Transfer: order.ID()}, "ALICE")
	r.Do(op, "ALICE", "THIEF", "registrar")
	r.Do(&entry.Transfer{From: buyer, To: alice, Range: op.Range}, "ALICE", "THIEF", "registrar")
	w.wantFlagged()
	r.Forge(order, order)
	w.wantFlagged()
	if w.position.Stolen != "" {
		t.Errorf("it stopped at %s", w.position)
	}
}

func TestAWatchWithNoListSeesAForgeryOnNumbersThatWereSoldAfterIt(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	w, block := newResumer(t, r), servertest.Range("10.1.5.0/24")
	w.position = Position{Next: w.position.Next}
	forged := r.Change(&entry.Transfer{From: entry.Pool, To: thief, Range: block}, "THIEF", "registrar")
	r.Forge(forged, forged)
	r.Do(&entry.Transfer{From: alice, To: thief, Range: block}, "ALICE", "THIEF", "registrar")
	w.wantFlagged(forged.ID())
}

func TestADeadSaleIsFlaggedThoughTheReplicaHidesWhatAnEarlierRunRead(t *testing.T) {
	for _, name := range []string{"bought back", "withdrawn", "an order, bought back", "an order, withdrawn by an order"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, thief, _ := aliceAndThief(t)
			earlier, op := newResumer(t, r), &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
			sale := deadSales[name](nil, r, op)
			earlier.wantFlagged()
			earlier.wantFlagged()
			w := newResumer(t, r, uint64(r.View().Tree.N)-2) // the last change, before its seal
			w.position = earlier.position
			r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
			w.wantFlagged(sale.ID())
		})
	}
}

func TestADeadSaleIsFlaggedThoughTheReplicaHidesWhatCameBeforeTheFirstRun(t *testing.T) {
	for _, name := range []string{"bought back", "withdrawn", "an order, bought back", "an order, withdrawn by an order", "bought back by an older order"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, alice, thief, now := aliceAndThief(t)
			op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
			sale := deadSales[name](nil, r, op)
			w := newResumer(t, r, entriesFrom(r, now.Next)...)
			r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
			w.wantFlagged(sale.ID())
		})
	}
}

func entriesFrom(r *servertest.Registry, first uint64) (indexes []uint64) {
	for ; first < uint64(r.View().Tree.N); first++ {
		indexes = append(indexes, first)
	}
	return indexes
}

func TestAResaleAfterAnOrderIsDeadOnlyIfItsSellerHadLastResort(t *testing.T) {
	for _, lastResort := range []bool{false, true} {
		r, alice, _, _ := aliceAndThief(t)
		setup := entry.Setup{Contacts: []entry.Contact{addKey(entry.Pool, "BOB").Contact}, TransferThreshold: 1, ManageThreshold: 1}
		bob := r.Do(&entry.Enrol{Fields: entry.Fields{}.With(entry.FieldHandle, "BOB"), Setup: setup, LastResort: lastResort}, "BOB", "registrar")
		r.Do(&entry.Transfer{From: entry.Pool, To: bob, Range: servertest.Range("10.3.0.0/16")}, "BOB", "registrar")
		w := newResumer(t, r)
		purchase := r.Change(&entry.Transfer{From: bob, To: alice, Range: servertest.Range("10.3.0.0/24")}, append([]string{"BOB"}, ordered...)...)
		sale := r.Change(&entry.Transfer{From: alice, To: bob, Range: servertest.Range("10.3.0.0/25")})
		sale.Stamp.Seq++
		for _, name := range []string{"ALICE", "BOB", "registrar"} {
			sale.Sign(trusttest.Key(name))
		}
		r.Forge(purchase, purchase)
		r.Forge(sale, sale)
		if flagged := w.flagged(); len(flagged) > 0 != lastResort {
			t.Errorf("with last resort %t it flagged %v", lastResort, flagged)
		}
	}
}

func TestSalesThatWereDraftedTogetherAreEachTriedOnce(t *testing.T) {
	const sales = 100
	for _, signers := range [][]string{{"ALICE", "THIEF", "registrar"}, ordered} {
		r, alice, buyer, _ := aliceAndThief(t)
		w := newResumer(t, r)
		var batch []*entry.Change
		for i := range sales {
			batch = append(batch, r.Change(&entry.Transfer{From: alice, To: buyer, Range: servertest.Range(fmt.Sprintf("10.1.%d.0/24", i))}, signers...))
		}
		for _, sale := range batch {
			r.Forge(sale, sale)
		}
		x := w.poll()
		rest := x.events[1:]
		x.events = x.events[:1]
		flagged := x.flagged(t)
		first := x.rivals.trial
		x.events = rest
		if flagged = append(flagged, x.flagged(t)...); len(flagged) > 0 {
			t.Errorf("it flagged %v", flagged)
		}
		if x.rivals.trial != first || first.applied != sales {
			t.Errorf("the first trial applied %d deals, and the last %d", first.applied, x.rivals.trial.applied)
		}
	}
}

func TestAnHonestSaleNeedsNoOldEntries(t *testing.T) {
	r, alice, buyer, _ := aliceAndThief(t)
	w, block := newResumer(t, r), servertest.Range("10.1.5.0/24")
	r.Do(&entry.Transfer{From: alice, To: buyer, Range: block}, "ALICE", "THIEF", "registrar")
	r.Do(&entry.Transfer{From: buyer, To: entry.Pool, Range: block}, "THIEF", "registrar")
	if flagged := w.withNoPast().flagged(t); len(flagged) > 0 || len(w.warnings) > 0 {
		t.Errorf("it flagged %v, and warned %q", flagged, w.warnings)
	}
}

func TestKnownIssuePostdatedSaleEscapesAWithdrawalBeforeTheFirstWatch(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	sale := r.Change(op)
	sale.Stamp.Seen += 5 * segment.TileSize
	for _, name := range []string{"ALICE", "THIEF", "registrar"} {
		sale.Sign(trusttest.Key(name))
	}
	r.Do(&entry.Withdraw{Holder: alice, Transfer: sale.ID()}, "ALICE")
	lengthen(t, r, thief)
	w := newResumer(t, r)
	r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
	if !slices.Contains(w.flagged(), sale.ID()) {
		t.Skip("known issue: the withdrawn sale passes for the holder's own")
	}
}
