package rules

import "meridian.example/cadastre/entry"

// IsOrder reports whether a is an order for any of its parties: a threshold of the
// trustees signed it, and that holder has them as its last resort.
func IsOrder(r Reader, a *Act) bool {
	for _, id := range a.Op.Parties() {
		if isOrder(authorityOf(r), a, id) {
			return true
		}
	}
	return false
}

// Counts reports whether a passes the checks that every change shares, in an epoch with
// this context. They need no state. A change that fails them does nothing.
func (a *Act) Counts(context entry.Hash) bool { return a.screen(&Meta{Context: context}) == None }

// MayErase reports whether the signers of a, whose operation is op, may erase for its holder.
func MayErase(r Reader, a *Act, op *entry.Erase) bool {
	return new(Outcome).authorize(authorityOf(r), a, op.Holder, op)
}
