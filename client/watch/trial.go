package watch

import (
	"fmt"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/state"
)

// The rules themselves say whether a sale has ended. They are applied to a state with two holders, one for the
// watched holder and one for everybody else. Signatures and titles are taken as good, so only stamps and withdrawals decide.

var self, others = entry.HolderID{1}, entry.HolderID{2}

// A deal is a sale, a withdrawal or a purchase. A position has no ids, so one from there has a made-up id.
type deal struct {
	sale
	id     entry.ID
	bought bool
	seller entry.HolderID
	// sellerRefuses says that the trustees cannot act for the seller of a purchase.
	sellerRefuses bool
}

// A trial is the state that some deals lead to.
type trial struct {
	*state.Txn
	lastResort bool
	// opened is how many of the epochs it has entered.
	epochs []rules.Epoch
	opened int
	// next is the entry after the last that was applied, and applied is how many were.
	next    uint64
	applied int
	// withdrawals are the entries that withdrew each transfer.
	withdrawals map[entry.ID]uint64
	// waiting are the next deals. found and read say how many of the watch's events before and since its start it has taken.
	waiting     []deal
	found, read int
}

func newTrial(lastResort bool) *trial {
	t := &trial{Txn: state.Empty().Begin(), lastResort: lastResort, withdrawals: map[entry.ID]uint64{}}
	t.PutHolder(self, rules.Holder{LastResort: lastResort})
	t.PutContact(self, sig.PublicKey{}, rules.Contact{Live: true, Roles: entry.AllRoles})
	t.PutContact(others, sig.PublicKey{}, rules.Contact{Live: true, Roles: entry.AllRoles})
	return t
}

// try applies a sale, and says why the rules do not take it, or nothing if they do.
func (t *trial) try(sale deal) string {
	outcome := t.apply(sale)
	switch {
	case outcome.Fault == rules.Withdrawn:
		return fmt.Sprintf("entry %d withdrew it", t.withdrawals[sale.id])
	case len(outcome.Misses) > 0:
		return fmt.Sprintf("it is older than entry %d, which moved the numbers", t.Holdings(outcome.Misses[0].Range, nil)[0].Since.Index)
	}
	return ""
}

func (t *trial) apply(d deal) rules.Outcome {
	for ; t.opened < len(t.epochs) && t.epochs[t.opened].Index < d.index; t.opened++ {
		rules.OpenEpoch(t.Txn, t.epochs[t.opened])
	}
	t.next = d.index + 1
	t.applied++
	t.PutHolder(others, rules.Holder{LastResort: !d.sellerRefuses})
	act := &rules.Act{Index: d.index, ID: d.id, Context: t.Meta().Context, Stamp: d.stamp, Signers: []sig.PublicKey{{}}}
	if d.order {
		act.Signers = append(act.Signers, t.Meta().Trustees.Keys...)
	}
	switch {
	case d.isWithdrawal():
		act.Op = &entry.Withdraw{Holder: self, Transfer: d.withdrawn}
	case d.bought:
		t.give(others, d.numbers)
		act.Op = &entry.Transfer{From: others, To: self, Range: d.numbers}
	default:
		t.give(self, d.numbers)
		act.Op = &entry.Transfer{From: self, To: others, Range: d.numbers}
	}
	outcome := rules.ApplyUpper(t.Txn, act)
	if outcome.Effect && d.isWithdrawal() {
		t.withdrawals[d.withdrawn] = d.index
	}
	return outcome
}

// give makes sure that a seller holds the numbers, and leaves their stamps.
func (t *trial) give(seller entry.HolderID, numbers number.Range) {
	var held []number.Range
	for _, h := range t.Holdings(numbers, nil) {
		if h.Holder != seller {
			h.Holder = seller
			t.PutHolding(h)
		}
		held = append(held, h.Range)
	}
	for _, r := range numbers.Without(held) {
		t.PutHolding(rules.Holding{Range: r, Holder: seller})
	}
}
