package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// sift judges r address by address. judge sees each holding, or nil where
// nobody holds the numbers. sift records the misses and returns the rest.
func (u *update) sift(r number.Range, judge func(h *Holding) Fault) (valid []number.Range, holdings []Holding) {
	holdings = u.s.Holdings(r, nil)
	var one [1]number.Range
	addresses := u.a.addresses(r, one[:0])
	visit := func(run number.Range, fault Fault) {
		for part, meant := range partition(run, addresses) {
			if meant && fault == None {
				valid = number.Extend(valid, part)
			} else if meant {
				u.miss(part, fault)
			}
		}
	}
	rest, more := r, true
	for i := range holdings {
		h := &holdings[i]
		if gap, ok := rest.Below(h.Range); ok {
			visit(gap, judge(nil))
		}
		visit(h.Range, judge(h))
		rest, more = rest.Above(h.Range)
	}
	if more {
		visit(rest, judge(nil))
	}
	u.Effect = len(valid) > 0
	return valid, holdings
}

// heldBy judges a change that id makes to a holding.
func (u *update) heldBy(id entry.HolderID, h *Holding) Fault {
	switch {
	case h != nil && !h.Stamp.Less(u.judgedBy()):
		return Superseded
	case h == nil || h.Holder != id:
		return NotHeld
	}
	return None
}

// cut hands take the parts of holdings that lie within runs. The caller must put holdings
// in their place: one that is a whole run is left for that to replace.
func (u *update) cut(holdings []Holding, runs []number.Range, take func(Holding)) {
	for _, h := range holdings {
		// Both lists ascend, so no later holding meets a run that ends below this one.
		for len(runs) > 0 && runs[0].Last.Less(h.Range.First) {
			runs = runs[1:]
		}
		if len(runs) == 0 || !runs[0].Overlaps(h.Range) {
			continue
		}
		if runs[0] == h.Range {
			take(h)
			continue
		}
		u.s.DeleteHolding(h)
		for part, inside := range partition(h.Range, runs) {
			piece := h
			piece.Range = part
			if inside {
				take(piece)
			} else {
				u.s.PutHolding(piece)
			}
		}
	}
}

// give makes each moved run one holding.
func (u *update) give(id entry.HolderID, evidence []entry.Hash) {
	h := Holding{Holder: id, Stamp: u.a.Stamp, Since: u.a.write(u.Order)}
	for _, document := range evidence {
		h.Evidence = append(h.Evidence, DocumentRef{u.a.Index, document})
	}
	for _, h.Range = range u.Moved {
		u.s.PutHolding(h)
	}
}

func (u *update) addNumbers(op *entry.AddNumbers) {
	if !u.allowed(entry.Pool) {
		return
	}
	u.Moved, _ = u.sift(op.Range, func(h *Holding) Fault {
		if h != nil {
			return Superseded
		}
		return None
	})
	u.give(entry.Pool, nil)
}

func (u *update) transfer(op *entry.Transfer) {
	// Both are checked, so that the outcome names every party that fell short.
	from, to := u.allowed(op.From), u.allowed(op.To)
	if !from || !to {
		return
	}
	if !u.require(!u.withdrawnBy(op.From) && !u.withdrawnBy(op.To), Withdrawn) {
		return
	}
	moved, holdings := u.sift(op.Range, func(h *Holding) Fault { return u.heldBy(op.From, h) })
	u.Moved = moved
	u.cut(holdings, moved, func(Holding) {})
	u.give(op.To, op.Evidence)
}

func (u *update) addEvidence(op *entry.AddEvidence) {
	if !u.allowed(op.Holder) {
		return
	}
	valid, holdings := u.sift(op.Range, func(h *Holding) Fault {
		if h != nil && slices.ContainsFunc(h.Evidence, func(d DocumentRef) bool { return d.Hash == op.Document }) {
			return Superseded
		}
		return u.heldBy(op.Holder, h)
	})
	// The holding's stamp stays, so that a transfer signed earlier remains valid.
	u.cut(holdings, valid, func(h Holding) {
		h.Evidence = append(slices.Clip(h.Evidence), DocumentRef{u.a.Index, op.Document})
		u.s.PutHolding(h)
	})
}

// withdrawnBy reports whether a party's withdrawal stops the transfer in hand.
func (u *update) withdrawnBy(id entry.HolderID) bool {
	if u.s.Marked(Mark{Kind: MarkWithdrawn, Holder: id, Hash: u.a.ID}) {
		return true
	}
	outranked := u.s.Meta().ranked() && isOrder(authorityOf(u.s), u.a, id)
	return !outranked && u.s.Marked(Mark{Kind: MarkWithdrawnByContact, Holder: id, Hash: u.a.ID})
}

func (u *update) withdraw(op *entry.Withdraw) {
	if !u.allowed(op.Holder) {
		return
	}
	m := Mark{Kind: MarkWithdrawn, Holder: op.Holder, Hash: op.Transfer}
	if !u.require(!u.s.Marked(m), Superseded) {
		return
	}
	if u.s.Meta().ranked() && !u.Order {
		m.Kind = MarkWithdrawnByContact
	}
	u.mark(m)
}
