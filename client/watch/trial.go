package watch

import (
	"cmp"
	"fmt"
	"slices"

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
}

// bearsOn reports whether d can end a sale.
func (d deal) bearsOn(sale deal) bool {
	switch {
	case d.index >= sale.index:
		return false
	case d.isWithdrawal():
		return d.withdrawn == sale.id
	}
	return d.numbers.Overlaps(sale.numbers) || d.order && sale.order
}

// tryAfter says why the rules do not take a sale after some deals, or nothing if they do.
func tryAfter(deals []deal, sale deal, epochs []rules.Epoch, lastResort bool) string {
	slices.SortStableFunc(deals, func(a, b deal) int { return cmp.Compare(a.index, b.index) })
	t := trial{Txn: state.Empty().Begin(), epochs: epochs}
	t.PutHolder(self, rules.Holder{LastResort: lastResort})
	t.PutHolder(others, rules.Holder{LastResort: true}) // the watch cannot tell, and an order ends more
	t.PutContact(self, sig.PublicKey{}, rules.Contact{Live: true, Roles: entry.AllRoles})
	t.PutContact(others, sig.PublicKey{}, rules.Contact{Live: true, Roles: entry.AllRoles})
	var withdrawal uint64
	for _, d := range deals {
		if outcome := t.apply(d); outcome.Effect && d.isWithdrawal() {
			withdrawal = d.index
		}
	}
	outcome := t.apply(sale)
	switch {
	case outcome.Fault == rules.Withdrawn:
		return fmt.Sprintf("entry %d withdrew it", withdrawal)
	case len(outcome.Misses) > 0:
		return fmt.Sprintf("it is older than entry %d, which moved the numbers", t.Holdings(outcome.Misses[0].Range, nil)[0].Since.Index)
	}
	return ""
}

type trial struct {
	*state.Txn
	// epochs are those that are yet to be opened.
	epochs []rules.Epoch
}

func (t *trial) apply(d deal) rules.Outcome {
	for ; len(t.epochs) > 0 && t.epochs[0].Index < d.index; t.epochs = t.epochs[1:] {
		rules.OpenEpoch(t.Txn, t.epochs[0])
	}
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
	return rules.ApplyUpper(t.Txn, act)
}

// give makes sure that a seller holds the numbers, and leaves their stamps.
func (t *trial) give(seller entry.HolderID, numbers number.Range) {
	var held []number.Range
	for _, h := range t.Holdings(numbers, nil) {
		h.Holder = seller
		t.PutHolding(h)
		held = append(held, h.Range)
	}
	for _, r := range numbers.Without(held) {
		t.PutHolding(rules.Holding{Range: r, Holder: seller})
	}
}
