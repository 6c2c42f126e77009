package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// An assignment may repeat its holding's facts without the registrar, but a bulk replay keeps the
// two records in different shards. So a replay notes each Statement, and what becomes of the facts, and compares them afterwards.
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

// MayStateFacts is true of every record change that has a Statement or gives a set its short name, and quickly false of an everyday one.
func MayStateFacts(kind entry.Kind, family number.Family, action entry.Code, written entry.Fields, was Record) bool {
	switch {
	case len(was) > 0 && was[0] != 0: // it is split
		return true
	case kind == entry.KindHolding:
		_, namesAliases := fieldIn(written, routes.FieldAliases)
		return namesAliases || fields.NamesAFact(written) || action != entry.CodeEditRecord && was.whole().Open().Fields.HasFacts()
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

// FactsWritten returns the facts that a record change gave a holding, whether those replace all that it had, and where.
func FactsWritten(meta *Meta, a *Act, op *entry.RecordOp, out *Outcome) (facts entry.Fields, replaces bool, written []number.Range) {
	if op.Name.Kind != entry.KindHolding || !out.Effect {
		return nil, false, nil
	}
	for name, value, rest := op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		facts = appendFact(facts, name, value)
	}
	replaces = op.Replaces() || op.IsMerge() && !meta.since5()
	if len(facts) == 0 && !replaces {
		return nil, false, nil
	}
	missed := slices.Clone(a.Barred)
	for _, m := range out.Misses {
		missed = append(missed, m.Range)
	}
	return facts, replaces, op.Addresses.Without(number.Union(missed...))
}

// AppendFacts appends the rows of t that are a holding's facts.
func (t Table) AppendFacts(facts entry.Fields) entry.Fields {
	for f := range t.Rows() {
		facts = appendFact(facts, f.Name, f.Value)
	}
	return facts
}

func appendFact(facts entry.Fields, name, value []byte) entry.Fields {
	if fields.FactNamed(name) == 0 {
		return facts
	}
	return codec.AppendBytes(codec.AppendBytes(facts, name), value)
}
