package routes

import (
	"bytes"
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// An edit's slot and a page's address are places: a command picks them from the replicas' state, and its
// signer means nothing by them. If that state was forged, a place may in truth hold something else that the
// holder saved. From version 6 the rules move that aside. Before, a replay notes what is lost, and the holder is told.

// NamesAPlace reports whether some fields include an edit's slot or a page.
func NamesAPlace(written entry.Fields) bool {
	for name, _, rest := written.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if bytes.HasPrefix(name, []byte(editFieldPrefix)) || bytes.HasPrefix(name, []byte(FieldPageOf)) {
			return true
		}
	}
	return false
}

// MovedAside returns new fields for the edits and the page that a change would overwrite among the old ones, and does not mean to end.
// It is part of validity ("Displaced edits and pages" in docs/spec/rules.md), so it goes by bytes and uses none of the readers' parsers.
func MovedAside(old, written map[string]string, isMerge bool) map[string]string {
	moved := map[string]string{}
	moveTo := func(field, value string) bool {
		_, isNamed := written[field]
		isFree := !isNamed && old[field] == "" && moved[field] == ""
		if isFree && value != "" {
			moved[field] = value
		}
		return isFree
	}
	namesASet := slices.ContainsFunc(slices.Collect(maps.Keys(written)), isSetField)
	// A change that neither takes a place for free nor names a set means what is in that very place.
	displaces := func(takes bool, set string, place ...string) bool {
		hasValue, alters := false, false
		for _, field := range place {
			value, isNamed := written[field]
			hasValue, alters = hasValue || old[field] != "", alters || isNamed && value != old[field]
		}
		if !hasValue || !alters || !takes && !namesASet {
			return false
		}
		_, endsThatSet := written[hashedField(set)]
		return !endsThatSet
	}

	next := 0
	for _, slot := range &slotFields {
		value := old[slot]
		if !displaces(written[slot] != "", spelledName(value), slot) {
			continue
		}
		// Releases up to 0.10.0 read edits only from slots, so those come first.
		for next < EditSlots && !moveTo(slotFields[next], value) {
			next++
		}
		if next == EditSlots {
			moveTo(hashedField(value), value)
		}
	}
	if set, page := old[FieldPageOf], slices.Collect(maps.Keys(BlankPage())); displaces(isMerge, set, page...) {
		for field, aside := range (Page{Hash: hashOf(pageText(old))}).FieldsAside(set) {
			moveTo(aside, old[field])
		}
	}
	return moved
}

// Emptying returns the write that removes all the old fields. It also names the set of each edit and page, or those would be moved aside.
func Emptying(old map[string]string) map[string]string {
	written := map[string]string{}
	for field, value := range old {
		written[field] = ""
		if field == FieldPageOf {
			written[hashedField(value)] = ""
		} else if slices.Contains(slotFields[:], field) {
			written[hashedField(spelledName(value))] = ""
		}
	}
	return written
}

// FieldsAside says where each field of a set's page lies once the rules have moved the page aside.
func (p Page) FieldsAside(set string) map[string]string {
	fields := BlankPage()
	for field := range fields {
		fields[field] = hashedField(set + " " + p.Hash + " " + field)
	}
	return fields
}

// PagedSets returns the sorted names of the sets that have a page among the fields of an address, in its place or moved aside.
func PagedSets(fields map[string]string) (sets []string) {
	for field, value := range fields {
		if field != FieldPageOf && (!isSetField(field) || field == hashedField(value)) {
			continue
		}
		if set, _, err := ParseSetName(value); err == nil {
			sets = append(sets, set)
		}
	}
	slices.Sort(sets)
	return slices.Compact(sets)
}

// Displaced returns the old values of the places that a change writes in the record of some numbers, less
// the edits that it means to end or that are moved aside. For a page it gives only FieldPageOf: the set's list tells whether that is missed.
func Displaced(numbers number.Range, old func(field string) string, written entry.Fields, movesAside bool) entry.Fields {
	values, displaced := written.Map(), map[string]string{}
	replacesASet := slices.ContainsFunc(slices.Collect(maps.Keys(values)), isSetField)
	for field, value := range values {
		if field != FieldPageOf && (movesAside || !isEditField(field)) {
			continue
		}
		was := old(field)
		if isEditField(field) {
			edit, err := parseEdit(numbers, field, was)
			// A replacement ends the edits of its own set. A change that empties a slot and names no set means that slot.
			if _, isReplaced := values[edit.List.Field()]; err != nil || value == was || isReplaced || value == "" && !replacesASet {
				continue
			}
		}
		if was != "" {
			displaced[field] = was
		}
	}
	return entry.NewFields(displaced)
}
