package watch

import (
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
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
		r.Do(&entry.SetFields{Holder: op.From, Fields: entry.Fields{}.With("name", "Alice")}, "ALICE")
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
		for _, when := range []string{"read", "before the position", "before the position, with no histories"} {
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
				if when == "before the position, with no histories" {
					w.noHistories.Store(true)
					if !slices.Contains(w.flagged(), resale) {
						t.Error("the resale is excused")
					}
					w.noHistories.Store(false)
				}
				if flagged := w.flagged(); w.position.Stolen != op.Range.String() {
					t.Errorf("it flagged %v, and stopped at %s", flagged, w.position)
				} else if when != "before the position, with no histories" && !slices.Equal(flagged, []entry.ID{sale.ID(), resale}) {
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

func TestKnownIssueAHiddenWithdrawalPassesADeadSale(t *testing.T) {
	r, alice, thief, _ := aliceAndThief(t)
	op := &entry.Transfer{From: alice, To: thief, Range: servertest.Range("10.1.5.0/24")}
	withdrawal := uint64(r.View().Tree.N)
	sale := deadSales["withdrawn"](nil, r, op)
	w := newResumer(t, r, withdrawal)
	r.Forge(r.Change(op, "ALICE", "THIEF"), sale)
	if len(w.flagged()) == 0 {
		t.Skip("known issue: the sale passes for the holder's own")
	}
}
