package fields

import (
	"cmp"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/rpsl"
	"meridian.example/cadastre/internal/spans"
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
	// Own returns the live pieces of the holding's own record that has a range's first number, in order.
	Own(r number.Range) []Piece
	// Country returns a holder's country.
	Country(holder entry.HolderID) string
}

// RecordApproval says what op does that needs the registrar's signature, or returns "".
func RecordApproval(registry Registry, op *entry.RecordOp) string {
	if op.Holder == entry.Pool || op.Name.Kind == entry.KindAssignment && !namesAFact(op.Fields) {
		return ""
	}
	written := op.Fields.Map()
	var own []Piece
	for _, was := range Over(op.Addresses, registry.Pieces(op.Name)) {
		is := func(name string) string {
			if value, named := written[name]; named || op.Action != entry.CodeEditRecord {
				return value
			}
			return was.Get(name)
		}
		if op.Name.Kind == entry.KindHolding {
			// Exports use these two columns only as they were imported, so writing one again changes it.
			changes := func(name string) bool {
				return is(name) != was.Get(name) || written[name] != "" && (name == rpsl.FieldRegistry || name == rpsl.FieldTail)
			}
			if i := slices.IndexFunc(holdingFacts, changes); i >= 0 {
				return "a change to a holding's " + holdingFacts[i]
			}
			continue
		}
		claimed := claims(op.Addresses.Family, was.Get, is)
		if len(claimed) == 0 {
			continue
		}
		if own == nil {
			own = registry.Own(op.Addresses)
		}
		// The parts of legacy numbers all have that status, and are described by their holder.
		isPart := slices.ContainsFunc(own, func(p Piece) bool { return !op.Name.Range.Contains(p.Range) })
		for _, holding := range Over(was.Range, own) {
			isLegacy := isPart && sameWord(is("status"), "LEGACY") && sameWord(holding.Get("status"), "LEGACY")
			for _, name := range claimed {
				if !sameWord(is(name), factOf(holding, name, registry, op.Holder)) && (!isLegacy || rpsl.RowField(name)) {
					return "an assignment that gives its " + name + " as the registry's"
				}
			}
		}
	}
	return ""
}

// claims returns the facts that an assignment newly states as the registry's word. Readers take it so if its
// status says that the registry gave it out, or if it is the one aut-num that an AS number can have.
func claims(family number.Family, was, is func(string) string) (names []string) {
	wasGiven, isGiven := givenByRegistry(was("status")), givenByRegistry(is("status"))
	for _, name := range holdingFacts {
		isNew := is(name) != was(name)
		switch {
		case is(name) == "":
		case isGiven && (isNew || !wasGiven), isNew && (rpsl.RowField(name) || family == number.ASN && name != "status"):
			names = append(names, name)
		}
	}
	return names
}

// factOf returns what answers show of a holding. One that was transferred has its holder's country.
func factOf(holding Piece, name string, registry Registry, holder entry.HolderID) string {
	if name == "country" {
		return cmp.Or(holding.Get(name), holding.Get(rpsl.FieldCountry), registry.Country(holder))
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

func namesAFact(written entry.Fields) bool {
	for name, _, rest := written.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if slices.Contains(holdingFacts, string(name)) {
			return true
		}
	}
	return false
}

// HolderApproval says what op does that needs the registrar's signature, or returns "". The statistics
// give numbers that were transferred their holder's country, so that counts once the holder hasReceived any.
func HolderApproval(op *entry.SetFields, stored func(name string) string, hasReceived func() bool) string {
	for name, value := range op.Fields.All() {
		if op.Holder != entry.Pool && stored(name) != value && (slices.Contains(holderFacts, name) || name == "country" && hasReceived()) {
			return "a change to a holder's " + name
		}
	}
	return ""
}

// HasFirst reports whether one of a record's pieces has the first number of r.
func HasFirst(pieces []Piece, r number.Range) bool {
	return len(spans.Overlapping(pieces, number.Single(r.Family, r.First))) > 0
}
