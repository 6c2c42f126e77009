package fields

import (
	"cmp"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// A Piece is some numbers of a record, and their fields.
type Piece struct {
	number.Range
	Get func(name string) string
}

// A Registry is what admission, or a client that wants to foresee it, knows of the records.
type Registry interface {
	// Pieces returns the live pieces of a record, in order.
	Pieces(name entry.Name) []Piece
	// Own returns the live pieces of the holding's own record that has facts at a range's first number, in order.
	Own(r number.Range) []Piece
	// Country returns a holder's country.
	Country(holder entry.HolderID) string
}

// RecordApproval says what op does that needs the registrar's signature, or returns "".
func RecordApproval(registry Registry, op *entry.RecordOp) string {
	s := StatementOf(op, func() []Piece { return registry.Pieces(op.Name) })
	if s.Changed != 0 {
		return "a change to a holding's " + s.Changed.first()
	}
	if s.Claimed == 0 {
		return ""
	}
	if unfounded := s.Unfounded(op, registry.Own(op.Addresses), registry.Country(op.Holder)); unfounded != 0 {
		return "an assignment that gives its " + unfounded.first() + " as the registry's"
	}
	return ""
}

// A Statement is what a change does to the registry's facts, as far as the object that it writes shows.
type Statement struct {
	// Changed are the facts of a holding that it alters.
	Changed Facts
	// Claimed are those that it has an assignment newly state as the registry's word.
	Claimed Facts
	// Legacy says that the assignment has that status wherever it claims any.
	Legacy bool
}

// StatementOf is given the live pieces of the record before op.
func StatementOf(op *entry.RecordOp, pieces func() []Piece) (s Statement) {
	if op.Holder == entry.Pool || op.Name.Kind == entry.KindAssignment && !NamesAFact(op.Fields) {
		return s
	}
	written, otherStatus := op.Fields.Map(), false
	for _, was := range Over(op.Addresses, pieces()) {
		is := func(name string) string {
			if value, named := written[name]; named || op.Replaces() {
				return value
			}
			return was.Get(name)
		}
		if op.Name.Kind == entry.KindHolding {
			// Exports use these two columns only as they were imported, so writing one again changes it.
			s.Changed |= factsWhere(func(name string) bool {
				return is(name) != was.Get(name) || written[name] != "" && (name == rpsl.FieldRegistry || name == rpsl.FieldTail)
			})
		} else if claimed := claims(op.Addresses.Family, was.Get, is); claimed != 0 {
			s.Claimed |= claimed
			otherStatus = otherStatus || !sameWord(is("status"), "LEGACY")
		}
	}
	s.Legacy = s.Claimed != 0 && !otherStatus
	return s
}

// claims returns the facts that an assignment newly states as the registry's word. Readers take it so if its
// status says that the registry gave it out, or if it is the one aut-num that an AS number can have.
func claims(family number.Family, was, is func(string) string) Facts {
	wasGiven, isGiven := givenByRegistry(was("status")), givenByRegistry(is("status"))
	return factsWhere(func(name string) bool {
		isNew := is(name) != was(name)
		return is(name) != "" && (isGiven && (isNew || !wasGiven) || isNew && (rpsl.RowField(name) || family == number.ASN && name != "status"))
	})
}

// MayClaim is true of every write to an assignment that claims a fact, and quickly false
// of an everyday one. stored gives the status that the assignment had.
func MayClaim(family number.Family, written entry.Fields, stored func() []byte) bool {
	var named Facts
	var status []byte
	for name, value, rest := written.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		fact := FactNamed(name)
		if named |= fact; fact == statusFact {
			status = value
		}
	}
	switch {
	case named == 0:
		return false
	case named&rowFacts != 0 || family == number.ASN:
		return true
	case named&statusFact == 0:
		status = stored()
	}
	given, known := statusIsGiven[string(status)]
	return given || !known && givenByRegistry(string(status))
}

// Unfounded returns the claims of op that do not repeat the facts of its holding, whose pieces
// are as from Registry.Own. A value that op does not write repeats nothing.
func (s Statement) Unfounded(op *entry.RecordOp, own []Piece, holdersCountry string) (unfounded Facts) {
	written := op.Fields.Map()
	// A holder can add a piece without facts by itself, so that shows nothing.
	isPart := slices.ContainsFunc(own, func(p Piece) bool { return !op.Name.Range.Contains(p.Range) && p.hasFacts() })
	for _, holding := range Over(op.Addresses, own) {
		// The parts of legacy numbers all have that status, and are described by their holder.
		isLegacy := isPart && s.Legacy && sameWord(holding.Get("status"), "LEGACY")
		unfounded |= s.Claimed & factsWhere(func(name string) bool {
			repeats := written[name] != "" && sameWord(written[name], factOf(holding, name, holdersCountry))
			return !repeats && (!isLegacy || rpsl.RowField(name))
		})
	}
	return unfounded
}

// factOf returns what answers show of a holding. One that was transferred has its holder's country.
func factOf(holding Piece, name, holdersCountry string) string {
	if name == "country" {
		return cmp.Or(holding.Get(name), holding.Get(rpsl.FieldCountry), holdersCountry)
	}
	return holding.Get(name)
}

// sameWord compares whole values, since a second line of a country or a date counts too.
func sameWord(a, b string) bool {
	return slices.EqualFunc(manyWords.cut(a), manyWords.cut(b), strings.EqualFold)
}

// Over cuts pieces to r, and adds one with no fields for each gap.
func Over(r number.Range, pieces []Piece) (parts []Piece) {
	var covered []number.Range
	for _, p := range spans.Overlapping(pieces, r) {
		p.Range, _ = p.Intersect(r)
		parts, covered = append(parts, p), append(covered, p.Range)
	}
	for _, gap := range r.Without(covered) {
		parts = append(parts, Piece{gap, func(string) string { return "" }})
	}
	return parts
}

// HolderApproval says what op does that needs the registrar's signature, or returns "". The statistics
// give numbers that were transferred their holder's country, so that counts once the holder hasReceived any.
func HolderApproval(op *entry.SetFields, stored func(name string) string, hasReceived func() bool) string {
	for name, value, rest := op.Fields.Cut(); len(name) > 0 && op.Holder != entry.Pool; name, value, rest = rest.Cut() {
		if i := slices.Index(holderFacts, string(name)); i >= 0 && stored(holderFacts[i]) != string(value) && (string(name) != "country" || hasReceived()) {
			return "a change to a holder's " + holderFacts[i]
		}
	}
	return ""
}

// HasFactsAtFirst reports whether one of a record's pieces has facts at the first number of r.
func HasFactsAtFirst(pieces []Piece, r number.Range) bool {
	return slices.ContainsFunc(spans.Overlapping(pieces, number.Single(r.Family, r.First)), Piece.hasFacts)
}

func (p Piece) hasFacts() bool {
	return slices.ContainsFunc(holdingFacts, func(name string) bool { return p.Get(name) != "" })
}
