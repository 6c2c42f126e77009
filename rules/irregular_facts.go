package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/number"
)

// An assignment may repeat its holding's facts without the registrar, but a bulk replay keeps the
// two records in different shards. So a replay notes each Statement, and IsFalseClaim is asked afterwards.
// The same goes for a holder's country, which needs the registrar only once the holder has received numbers.

// A Statement is the facts that a change alters, and those that it claims without the registrar.
type Statement = fields.Statement

// HasFacts reports whether t has a value for any of a holding's facts.
func (t Table) HasFacts() bool {
	for f := range t.Rows() {
		if len(f.Value) > 0 && fields.FactNamed(f.Name) != 0 {
			return true
		}
	}
	return false
}

// MayStateFacts is true of every record change that has a Statement, and quickly false of an everyday one.
func MayStateFacts(kind entry.Kind, family number.Family, action entry.Code, written entry.Fields, was Record) bool {
	switch {
	case len(was) > 0 && was[0] != 0: // it is split
		return true
	case kind == entry.KindHolding:
		return fields.NamesAFact(written) || action != entry.CodeEditRecord && was.whole().Open().Fields.HasFacts()
	}
	return fields.MayClaim(family, written, func() []byte { return was.whole().Open().Fields.value("status") })
}

func (w RecordWrite) statement() Statement {
	op := w.Op
	if !MayStateFacts(op.Name.Kind, op.Addresses.Family, op.Action, op.Fields, w.Was) {
		return Statement{}
	}
	return fields.StatementOf(op, func() []fields.Piece { return livePieces(op.Name, w.Was) })
}

// Stated is the function of that name for a record change. It reads neither Is nor Outcome.
func (w RecordWrite) Stated() Statement {
	if !w.Meta.CountsKeys() {
		return Statement{}
	}
	s := w.statement()
	if s.Claimed != 0 && isApproved(w.Keys, w.Act) {
		return Statement{}
	}
	return s
}

// Stated returns what a replay must note of a, if it then takes effect on r. An order's claims need no note either.
func Stated(r Reader, a *Act) Statement {
	switch op := a.Op.(type) {
	case *entry.RecordOp:
		if op.Name.Kind == entry.KindHolding || fields.NamesAFact(op.Fields) { // which spares reading most records
			return RecordWrite{Act: a, Op: op, Was: r.Record(op.Name), Meta: r.Meta(), Keys: keyringOf(r)}.Stated()
		}
	case *entry.SetFields:
		if country, named := fieldIn(op.Fields, "country"); named && r.Meta().CountsKeys() && country != (facts{r}).Country(op.Holder) {
			if approved(r, a) || op.Holder == entry.Pool || isOrder(authorityOf(r), a, op.Holder) {
				return Statement{Changed: fields.CountryFact}
			}
			return Statement{Changed: fields.CountryFact, Claimed: fields.CountryFact}
		}
	}
	return Statement{}
}

// IsFalseClaim makes admission's comparison for the change at index, on a later state. It leaves out what
// may have been otherwise then: the numbers that have been transferred since, those whose facts
// have been restated, and the holder's country if it has a newCountry.
func IsFalseClaim(r Reader, index uint64, op *entry.RecordOp, s Statement, restated []number.Range, newCountry bool) bool {
	for _, h := range r.Holdings(op.Addresses, nil) {
		if h.Since.Index > index {
			restated = append(restated, h.Range)
		}
	}
	// Admission chose the holding's record by the first number.
	unchanged := op.Addresses.Without(number.Union(restated...))
	if len(unchanged) == 0 || unchanged[0].First != op.Addresses.First {
		return false
	}
	name, own := facts{r}.ownRecord(op.Addresses)
	var parts []fields.Piece
	for _, numbers := range unchanged {
		parts = append(parts, fields.Over(numbers, own)...)
	}
	// One edit key can change a holder's country, so that must not excuse a claim against the holding's own.
	country := facts{r}.Country(op.Holder)
	if newCountry {
		country, _ = fieldIn(op.Fields, "country")
	}
	// The rest of the holding may have been sold since, but its record keeps its name.
	isPart := own != nil && !op.Name.Range.Contains(name.Range)
	return s.Unfounded(op, parts, isPart, country) != 0
}

// FirstReceived returns the earliest of a holder's holdings that it was not imported with, or nil.
func FirstReceived(r Registry, id entry.HolderID) (first *Holding) {
	for held := range r.EachHeld(id) {
		for h := range r.EachHolding(held) {
			if !h.Imported && (first == nil || h.Since.Index < first.Since.Index) {
				first = &h
			}
		}
	}
	return first
}

// IsFalseCountry is IsFalseClaim for a holder's country, given its FirstReceived in a later state. Admission refuses
// the change if those numbers came before it, and their transfer if the registrar signed that without seeing the change.
func IsFalseCountry(index uint64, op *entry.SetFields, first *Holding) bool {
	country, _ := fieldIn(op.Fields, "country")
	return first != nil && (first.Since.Index < index || first.Stamp.Seen <= index && !first.Since.Order && country != "")
}
