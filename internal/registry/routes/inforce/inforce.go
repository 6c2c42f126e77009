// Package inforce says which routes, providers, AS sets and delegations count. Feeds, answers,
// warnings and the audit all ask [Of], so that none of them can show what another would not.
package inforce

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Of returns what counts of a record, given any piece of it and the holder of that piece.
//
// A transfer drops the record at the numbers that it moves, and buying them back restores nothing. So a
// record that is live at every number of its name was signed by those who hold them now, or imported for them.
// Only a split record can have several such holders, so holdsAll is asked only about that.
func Of(piece state.Record, holder entry.HolderID, holdsAll func(number.Range) bool) routes.Data {
	return WithEnded(piece, holder, holdsAll).WithoutEnded()
}

// MayCount reports whether a record's routing fields can be in force. Those of a split record also need one holder for all of it.
func MayCount(piece state.Record, holder entry.HolderID) bool {
	// The pool's key is the registrar's, which is online, and free numbers have no business being routed.
	return piece.Name.Kind == entry.KindHolding && piece.Extent() == piece.Name.Range && holder != entry.Pool
}

// WithEnded is [Of], but has each ended set as one with no members.
func WithEnded(piece state.Record, holder entry.HolderID, holdsAll func(number.Range) bool) routes.Data {
	d := routes.Data{Numbers: piece.Name.Range}
	if !MayCount(piece, holder) {
		return d
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(piece.Fields)), func(name string) bool { return !routes.IsField(name) })
	pieces := piece.Pieces(d.Numbers)
	if len(names) == 0 || len(pieces) > 1 && !holdsAll(d.Numbers) {
		return d
	}
	for _, name := range names {
		if value := piece.Fields[name]; !slices.ContainsFunc(pieces, func(p state.Record) bool { return p.Fields[name] != value }) {
			_ = d.Read(name, value) // a bad value says nothing
		}
	}
	return d
}

// Among is [Of] for each record of which an answer has a piece. It leaves out those that say nothing.
func Among(pieces []state.Record, holder entry.HolderID, holdsAll func(number.Range) bool) (all []routes.Data) {
	seen := map[entry.Name]bool{}
	for _, piece := range pieces {
		if !HasFields(piece.Fields) || seen[piece.Name] {
			continue
		}
		seen[piece.Name] = true
		if d := Of(piece, holder, holdsAll); len(d.Lines()) > 0 {
			all = append(all, d)
		}
	}
	return all
}

// HasFields reports whether any of a record's fields is about routing.
func HasFields(fields map[string]string) bool {
	for name := range fields {
		if routes.IsField(name) {
			return true
		}
	}
	return false
}

// Describing returns pieces without their routing fields, and without those that have no others.
func Describing(pieces []state.Record) []state.Record {
	if !slices.ContainsFunc(pieces, func(p state.Record) bool { return HasFields(p.Fields) }) {
		return pieces
	}
	var kept []state.Record
	for _, p := range pieces {
		if routes.IsRoutingRecord(p.Name.Kind, maps.Keys(p.Fields)) {
			continue
		}
		if p.Name.Kind == entry.KindHolding { // earlier releases let an assignment have any field, and there it only describes
			p.Fields = maps.Clone(p.Fields)
			maps.DeleteFunc(p.Fields, func(name, _ string) bool { return routes.IsField(name) })
		}
		kept = append(kept, p)
	}
	return kept
}

// Name is that of the record for a prefix or an AS number.
func Name(numbers number.Range) entry.Name {
	return entry.Name{Kind: entry.KindHolding, Range: numbers}
}

// At returns what counts in s for exactly these numbers.
func At(s *state.State, numbers number.Range) routes.Data {
	d, _ := stored(s, Name(numbers), s.Record(Name(numbers)))
	return d
}

// Overlapping yields what counts in s for any of some numbers, each prefix before its parts.
func Overlapping(s *state.State, numbers number.Range) iter.Seq[routes.Data] {
	return func(yield func(routes.Data) bool) {
		for name, rec := range s.Records(numbers) {
			if d, ok := stored(s, name, rec); ok && !yield(d) {
				return
			}
		}
	}
}

// mayCount spares most records from being decoded.
func mayCount(name entry.Name, rec rules.Record) bool {
	return name.Kind == entry.KindHolding && firstCell(name, rec).Fields.HasRouting()
}

func stored(s *state.State, name entry.Name, rec rules.Record) (routes.Data, bool) {
	if mayCount(name, rec) {
		for first := range s.EachHolding(number.Single(name.Range.Family, name.Range.First)) {
			holdsAll := func(r number.Range) bool {
				return !slices.ContainsFunc(s.Holdings(r, nil), func(h rules.Holding) bool { return h.Holder != first.Holder })
			}
			return Of(state.ShowRecord(name, rec)[0], first.Holder, holdsAll), true
		}
	}
	return routes.Data{Numbers: name.Range}, false
}

func firstCell(name entry.Name, rec rules.Record) rules.Content {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() {
			return p.Cell.Open()
		}
	}
	return rules.Content{}
}

// Aliases returns the sets of an AS number that also go by their short names. Anyone could
// claim such a name, so the field counts only as the trustees imported it, or under rules that keep it for the registrar.
func Aliases(s *state.State, numbers number.Range) []string {
	if numbers.Family != number.ASN {
		return nil
	}
	cell := firstCell(Name(numbers), s.Record(Name(numbers)))
	for f := range cell.Fields.Rows() {
		if string(f.Name) == routes.FieldAliases && (cell.IsAsImported(f) || s.Meta().HasSets()) {
			return ownAliases(numbers, string(f.Value))
		}
	}
	return nil
}

func ownAliases(numbers number.Range, value string) []string {
	return slices.DeleteFunc(strings.Fields(value), func(name string) bool { return !strings.HasPrefix(name, numbers.String()+":") })
}

// ShortNames gives the short name of each set that goes by one. If the registrar gave one twice, the first in order of full name has it.
func ShortNames(s *state.State) map[string]string {
	var all []string
	for name := range s.Records(number.ASN.All()) {
		if name.Kind == entry.KindHolding {
			all = append(all, Aliases(s, name.Range)...)
		}
	}
	slices.Sort(all)
	names, taken := map[string]string{}, map[string]bool{}
	for _, full := range all {
		if short := routes.ShortName(full); !taken[short] {
			names[full], taken[short] = short, true
		}
	}
	return names
}
