package replay_test

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// plainFacts is the whole state as a fields.Registry.
type plainFacts struct{ *state.Txn }

func (f plainFacts) Pieces(name entry.Name) (pieces []fields.Piece) {
	for p := range f.Record(name).Pieces(name) {
		if p.Cell.Live() {
			pieces = append(pieces, fields.Piece{Range: p.Range, Get: p.Cell.Open().Fields.Get})
		}
	}
	return pieces
}

func (f plainFacts) Own(r number.Range) []fields.Piece {
	for name := range f.Records(number.Single(r.Family, r.First)) {
		if name.Kind == entry.KindHolding && fields.HasFactsAtFirst(f.Pieces(name), r) {
			return f.Pieces(name)
		}
	}
	return nil
}

func (f plainFacts) Country(id entry.HolderID) string {
	h, _ := f.Holder(id)
	return h.Fields.Get("country")
}

func (f plainFacts) hasReceived(id entry.HolderID) bool {
	for held := range f.EachHeld(id) {
		for h := range f.EachHolding(held) {
			if !h.Imported {
				return true
			}
		}
	}
	return false
}

// isUnfounded is asked before op is applied, and counts only if that turns out to be a claim.
func (f plainFacts) isUnfounded(op entry.Op) bool {
	switch op := op.(type) {
	case *entry.RecordOp:
		return fields.RecordApproval(f, op) != ""
	case *entry.SetFields:
		return f.hasReceived(op.Holder)
	}
	return false
}

// isFirstReceipt is asked before op is applied.
func (f plainFacts) isFirstReceipt(op entry.Op) bool {
	transfer, ok := op.(*entry.Transfer)
	return ok && !f.hasReceived(transfer.To)
}

// markUnseenCountries is given a transfer that brought a holder its first numbers.
func (p *plainReplay) markUnseenCountries(transfer *rules.Act) {
	if buyer, _ := p.txn.Holder(transfer.Op.(*entry.Transfer).To); buyer.Fields.Get("country") == "" {
		return
	}
	for _, t := range p.told {
		op, ok := t.op.(*entry.SetFields)
		if !ok || t.act == nil || t.act.Index < transfer.Stamp.Seen || op.Holder != transfer.Op.(*entry.Transfer).To {
			continue
		}
		if why := p.remarks[t.act.Index]; why.Stated.Claimed != 0 && op.Fields.Map()["country"] != "" {
			why.FalseClaim = true
			p.remarks[t.act.Index] = why
		}
	}
}
