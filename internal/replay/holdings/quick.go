package holdings

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// Nearly every routine succeeds, and then nothing needs its ID or a copy of it. The functions
// here apply such a one. They refuse nothing: if they report false they have changed nothing,
// and the routine is restored and applied like any other change. journal/holdings.md has the gains.

// quickContact has the rules apply a routine other than a transfer, if it is regular and succeeds.
func (ap *applier) quickContact(c *stage.Chunk, r *stage.Routine) bool {
	a := &ap.borrowed
	a.Index = c.Index(r.Place)
	a.Context = c.Context
	a.Stamp = r.Stamp
	if ap.earlier.Find(a.Index) != nil {
		return false
	}
	a.Op = c.Routines.Op(r, &ap.ops)
	a.Signers = c.Routines.Signers(r)
	ap.view.index = a.Index
	needsRemark := rules.Irregular(ap.view, a) != rules.Regular || rules.MayTakeCustody(ap.view, a) || rules.LacksUncountedKeys(ap.view, a)
	// Such a change has its whole effect or none.
	return !needsRemark && rules.ApplyUpper(ap.view, a).Effect
}

// quickTransfer applies the transfer of one whole holding, if it is sure to succeed and gets no remark.
func (ap *applier) quickTransfer(c *stage.Chunk, r *stage.Routine, seller, buyer *consent) bool {
	if ap.plan.OnlyAuthority || ap.plan.CostLimit.Stopped() { // even trying reads every holding that it names
		return false
	}
	v := ap.view
	rs := &c.Routines
	index := c.Index(r.Place)
	signers := rs.Signers(r)
	documents := rs.Documents(r)
	if !seller.allows() || seller.demand > 1 || !buyer.allows() || !same(&c.Context, &v.tables.meta.Context) || !v.isApproved(signers) {
		return false
	}
	if ap.plan.MayHaveLapsed(r.Expires, index) || ap.earlier.Find(index) != nil {
		return false
	}
	moved := &ap.moved
	r.Shape.Restore(r.Numbers, &moved.Numbers)
	h := v.wholeHolding(&moved.Numbers)
	if h == nil || !same(&h.holder, rs.Party(r, 0)) || !h.stamp.Less(r.Stamp) {
		return false
	}

	h.holder = *rs.Party(r, 1)
	h.stamp = r.Stamp
	h.imported = false
	h.since = rules.Write{Index: index, Signer: rules.SignerOf(signers[0])}
	h.hasOnly = len(documents) == 1
	h.list = nil
	if h.hasOnly {
		h.only.Index, h.only.Hash = index, entry.Hash(documents[0])
	} else {
		for _, document := range documents {
			h.list = append(h.list, rules.DocumentRef{Index: index, Hash: entry.Hash(document)})
		}
	}
	if v.pairs != nil {
		v.index = index
		v.pairs.putHolding(unpack(v.kept[0]), rs.Party(r, 0))
	}
	moved.Index = index
	moved.Kind = stage.Moved
	moved.Holder = buyer.number
	moved.Flag = !r.Flag
	v.effects = v.effects.Add(moved)
	return true
}

// isApproved reports whether enough of the registrar's keys signed a transfer to make it regular. Those mostly sign last.
func (v *view) isApproved(signers []sig.PublicKey) bool {
	missing := 1
	if v.tables.meta.CountsKeys() {
		missing = v.tables.quorum
	}
	for n := len(signers) - 1; n >= 0 && missing > 0; n-- {
		if v.poolRoles(&signers[n])&entry.RoleTransfer != 0 {
			missing--
		}
	}
	return missing == 0
}

// wholeHolding returns the holding of exactly these numbers, or nil.
func (v *view) wholeHolding(r *number.Range) *holding {
	v.kept = v.tables.holdings[familyOf(r.Family)].Find(*r, v.kept[:0])
	if len(v.kept) == 0 || v.kept[0].Range != *r {
		return nil
	}
	return &v.kept[0].Value
}
