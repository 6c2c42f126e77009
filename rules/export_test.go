package rules

import "meridian.example/cadastre/entry"

// IsFalseClaim compares what a replay would note of a with the facts in r.
func IsFalseClaim(r Registry, a *Act) bool {
	s := Stated(r, a)
	if s.Claimed == 0 || IsOrder(r, a) {
		return false
	}
	if op, ok := a.Op.(*entry.RecordOp); ok {
		return s.Unfounded(op, facts{r}.Own(op.Addresses), facts{r}.Country(op.Holder)) != 0
	}
	for held := range r.EachHeld(a.Op.Parties()[0]) {
		for h := range r.EachHolding(held) {
			if !h.Imported {
				return true
			}
		}
	}
	return false
}
