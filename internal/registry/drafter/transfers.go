package drafter

import (
	"slices"
	"time"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/precheck"
	"meridian.example/cadastre/state"
)

// DefaultDays is how long a transfer lasts as a draft.
const DefaultDays = 30

// Terms are what a person chooses for a transfer.
type Terms struct {
	To string
	// Keep and Drop say what becomes of the assignments. One is needed only if there are any.
	Keep, Drop bool
	// Days is how long the draft lasts, or 0 for ever.
	Days uint16
}

// Transfer returns a transfer that lacks its numbers and evidence. What names the numbers in an error.
func (d *Drafter) Transfer(from entry.HolderID, terms Terms, what string) entry.Transfer {
	// With no choice there seem to be no assignments. But a forgery may have hidden some, so none is dropped unasked.
	d.Keeps = !terms.Keep && !terms.Drop
	op := entry.Transfer{From: from, To: d.Holder(terms.To), KeepAssignments: !terms.Drop}
	if d.Err == nil && op.From == op.To {
		d.failf("%s already holds %s", terms.To, what)
	}
	if terms.Days > 0 {
		op.Expires = uint64(time.Now().AddDate(0, 0, int(terms.Days)).Unix())
	}
	return op
}

// CanWithdraw reports whether change is a transfer that is not saved. What names it in an error.
func (d *Drafter) CanWithdraw(change *client.Change, what string) bool {
	transfer, ok := change.Op.(*entry.Transfer)
	if !ok {
		d.failf("only a transfer can be withdrawn, and %s is of kind %s", what, change.Op.Code())
	}
	if d.Ready() {
		d.Fail(precheck.NotSaved(d.Ctx, d.Client, change, transfer))
	}
	return d.Err == nil
}

// SigningParty returns the party that one of the Signers can transfer for, or else fails with none.
func (d *Drafter) SigningParty(parties []entry.HolderID, none error) entry.HolderID {
	signs := func(c state.Contact) bool { return c.Roles&entry.RoleTransfer != 0 && d.signs(c.Key) }
	for _, id := range parties {
		party, err := d.Client.Holder(d.Ctx, id.String())
		d.Fail(err)
		if err == nil && slices.ContainsFunc(party.Contacts, signs) {
			return id
		}
	}
	d.Fail(none)
	return entry.HolderID{}
}
