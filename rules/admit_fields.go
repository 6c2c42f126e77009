package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/number"
)

// RefusedValue is the code of a refusal to write a value that breaks its field's standard.
const RefusedValue = "bad-value"

// admitFields judges what a valid change would write to public fields, or do with them.
func admitFields(d *meter, a *Act, order bool) error {
	var needsApproval string
	switch op := a.Op.(type) {
	case *entry.Enrol:
		return checkValues(op.Fields, func(string, string) bool { return false })
	case *entry.Transfer:
		if !order && mayHaveNewCountry(d, op.To, a.Stamp) {
			return refuse(RefusedConflict, "the buyer may have changed its country, which these numbers would get, after this transfer was drafted: draft it again")
		}
	case *entry.SetFields:
		holder, _ := d.Holder(op.Holder)
		if err := checkValues(op.Fields, func(name, value string) bool { return holder.Fields.Get(name) == value }); err != nil {
			return err
		}
		needsApproval = fields.HolderApproval(op, holder.Fields.Get, func() bool { return hasReceived(d, op.Holder) })
	case *entry.RecordOp:
		stored := func(name, value string) bool {
			return !slices.ContainsFunc(fields.Over(op.Addresses, facts{d}.Pieces(op.Name)), func(p fields.Piece) bool { return p.Get(name) != value })
		}
		if err := checkValues(op.Fields, stored); err != nil {
			return err
		}
		needsApproval = fields.RecordApproval(facts{d}, op)
	}
	if needsApproval == "" {
		return nil
	}
	return admission{d, a, order}.approved(needsApproval)
}

// checkValues refuses a value that breaks its standard. One that is stored already
// may be written again, as when a record is restored.
func checkValues(written entry.Fields, stored func(name, value string) bool) error {
	for name, value, rest := written.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if !fields.HasStandard(string(name)) {
			continue
		}
		if err := fields.Check(string(name), string(value)); err != nil && !stored(string(name), string(value)) {
			return refuse(RefusedValue, "%v", err)
		}
	}
	return nil
}

// facts is the state as a fields.Registry.
type facts struct{ Reader }

func (f facts) Pieces(name entry.Name) []fields.Piece { return livePieces(name, f.Record(name)) }

func (f facts) Own(r number.Range) []fields.Piece {
	_, pieces := f.ownRecord(r)
	return pieces
}

func (f facts) ownRecord(r number.Range) (entry.Name, []fields.Piece) {
	for name, rec := range f.Records(number.Single(r.Family, r.First)) {
		if name.Kind != entry.KindHolding {
			continue
		}
		if pieces := livePieces(name, rec); fields.HasFactsAtFirst(pieces, r) {
			return name, pieces
		}
	}
	return entry.Name{}, nil
}

func (f facts) Country(id entry.HolderID) string {
	holder, _ := f.Holder(id)
	return holder.Fields.Get("country")
}

func livePieces(name entry.Name, rec Record) (pieces []fields.Piece) {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() {
			pieces = append(pieces, fields.Piece{Range: p.Range, Get: p.Cell.Open().Fields.Get})
		}
	}
	return pieces
}

// mayHaveNewCountry reports whether a holder may have set its country alone, after the registrar saw a
// transfer to it. Its signer chooses a field's stamp, so only the holder's last write tells when.
func mayHaveNewCountry(d *meter, id entry.HolderID, drafted entry.Stamp) bool {
	holder, _ := d.Holder(id)
	if id == entry.Pool || holder.Last.Index < drafted.Seen {
		return false
	}
	for f := range holder.Fields.Rows() {
		if string(f.Name) == "country" {
			return f.Stamp != entry.Stamp{} && !hasReceived(d, id)
		}
	}
	return false
}

// hasReceived reports whether a holder has any numbers that it was not imported with.
func hasReceived(d *meter, id entry.HolderID) bool {
	for r := range d.EachHeld(id) {
		if slices.ContainsFunc(d.Holdings(r, nil), func(h Holding) bool { return !h.Imported }) || d.exhausted() {
			return true
		}
	}
	return false
}
