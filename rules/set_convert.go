package rules

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/number"
)

// The conversion is a rule, and not a change that somebody signs, since a signer would sign a
// forger's members too. A replay converts the legitimate state.

// convertedText is the most bytes in the text of a converted list.
const convertedText = 56 << 10

// ConvertSets is the last step of the epoch at index that adopts version 7. It moves every AS set out of the records.
func ConvertSets(s Store, index uint64) {
	Prune(s, index)
	names := recordsToConvert(s)
	var sets []routes.Set
	for _, name := range names {
		sets = append(sets, storedSets(s, name)...)
	}
	fieldsAt := func(at number.Range) map[string]string { return holdingCell(s, at).Fields.Map() }
	for set := range routes.Flatten(sets, fieldsAt) {
		convertSet(s, set, index)
	}
	var e Editor
	for _, name := range names {
		s.PutRecord(name, e.withoutSets(name, s.Record(name), index))
	}
}

// holdingCell is the record of kind holding of one number, which cannot be split.
func holdingCell(r Reader, at number.Range) Content {
	return r.Record(entry.Name{Kind: entry.KindHolding, Range: at}).whole().Open()
}

// recordsToConvert lists, in order, the records that lose a row.
// A Reader with a RecordsWhere method is asked that, and not for all its records.
func recordsToConvert(r Reader) (names []entry.Name) {
	losesARow := func(name entry.Name, rec Record) bool {
		return name.Kind == entry.KindHolding && rec.hasRetiredRow(name)
	}
	if finder, ok := r.(interface {
		RecordsWhere(func(entry.Name, Record) bool) []entry.Name
	}); ok {
		names = finder.RecordsWhere(losesARow)
	} else {
		names = recordsWhere(r, losesARow)
	}
	slices.SortFunc(names, entry.Name.Compare)
	return names
}

func recordsWhere(r Reader, wanted func(entry.Name, Record) bool) (names []entry.Name) {
	for _, family := range number.Families {
		for name, rec := range r.Records(family.All()) {
			if wanted(name, rec) {
				names = append(names, name)
			}
		}
	}
	return names
}

func (rec Record) hasRetiredRow(name entry.Name) bool {
	for p := range rec.Pieces(name) {
		if p.Cell.Open().hasRetiredRow() {
			return true
		}
	}
	return false
}

func (c Content) hasRetiredRow() bool {
	for f := range c.Fields.Rows() {
		if c.retires(f) {
			return true
		}
	}
	return false
}

// retires reports whether the conversion drops one of c's rows.
func (c Content) retires(f Field) bool {
	if string(f.Name) == routes.FieldAliases { // from now on any value counts
		return len(f.Value) > 0 && !c.IsAsImported(f)
	}
	return string(f.Name) == fieldSetAction || isOldSetField(string(f.Name))
}

// IsAsImported reports whether the import wrote one of c's rows, and nothing has since.
func (c Content) IsAsImported(f Field) bool { return c.Imported && f.Stamp == entry.Stamp{} }

// storedSets returns the sets that count in a record, the ended ones too, in order of name.
func storedSets(r Reader, name entry.Name) []routes.Set {
	if !isOfOneASNumber(name) || !slices.ContainsFunc(r.Holdings(name.Range, nil), func(h Holding) bool { return h.Holder != entry.Pool }) {
		return nil
	}
	stored, fields := routes.Data{Numbers: name.Range}, holdingCell(r, name.Range).Fields.Map()
	for _, field := range slices.Sorted(maps.Keys(fields)) {
		if isOldSetField(field) {
			_ = stored.Read(field, fields[field]) // a bad value says nothing
		}
	}
	slices.SortFunc(stored.Sets, func(a, b routes.Set) int { return strings.Compare(a.Name, b.Name) })
	return stored.Sets
}

func convertSet(s Store, set routes.FlatSet, index uint64) {
	// A name or a member can pass the limit on its length once it has its one spelling.
	id, ok := SetIDOf(set.Name)
	if !ok {
		return
	}
	members := slices.DeleteFunc(set.Members, func(member string) bool { return len(member) > MaxSetName })
	e := editSet(s, id, index)
	e.head = SetHead{Floor: entry.Stamp{Seen: index}, Last: holdingCell(s, id.Numbers()).Last}
	add := func(verb ListVerb, text string) {
		key := ListKey{Stamp: e.head.Floor, Position: uint32(len(e.addedLists))}
		e.addList(set.Name, SetList{ListKey: key, Verb: verb, Index: index, Text: []byte(text)})
	}
	for _, text := range joinUpTo(members, " ", convertedText) {
		add(ListAdds, text)
	}
	if len(members) == 0 && !set.IsEnded {
		add(ListAdds, "")
	}
	if set.LacksAPage || len(members) < len(set.Members) {
		add(ListGap, "")
	}
	e.store(s)
}

// withoutSets drops a record's retired rows. One empty row keeps their highest stamp, so that no older change becomes fresh for the cell.
func (e *Editor) withoutSets(name entry.Name, old Record, index uint64) Record {
	return e.rewrite(name, old, []number.Range{name.Range}, index, func(p Piece) {
		if was := p.Cell.Open(); was.hasRetiredRow() {
			p.Cell = was.withoutSets()
		}
		e.keep(p)
	})
}

func (c Content) withoutSets() Cell {
	var kept Table
	var highest entry.Stamp
	for f := range c.Fields.Rows() {
		if c.retires(f) {
			highest = highest.Max(f.Stamp)
		} else {
			kept = appendRow(kept, f.Name, f.Value, f.Stamp)
		}
	}
	if !kept.hasValueBeyond(nil) {
		return appendTombstone(nil, c.highest())
	}
	at, _, _ := kept.find([]byte(oldPageOf))
	cell := append(appendLive(nil, c.Floor, c.Imported, c.Last), kept[:at]...)
	return append(appendRow(cell, []byte(oldPageOf), nil, highest), kept[at:]...)
}
