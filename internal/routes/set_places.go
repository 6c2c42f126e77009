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
// holder saved. Only a replay knows, so it notes what each change displaces, and the holder is told.

// NamesAPlace reports whether some fields include an edit's slot or a page.
func NamesAPlace(written entry.Fields) bool {
	for name, _, rest := written.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		if bytes.HasPrefix(name, []byte(editFieldPrefix)) || string(name) == FieldPageOf {
			return true
		}
	}
	return false
}

// Displaced returns the old values of the places that a change writes in the record of some numbers, less
// the edits that it means to end. For a page it gives only FieldPageOf: the set's list tells whether that is missed.
func Displaced(numbers number.Range, old func(field string) string, written entry.Fields) entry.Fields {
	values, displaced := written.Map(), map[string]string{}
	replacesASet := slices.ContainsFunc(slices.Collect(maps.Keys(values)), isSetField)
	for field, value := range values {
		if field != FieldPageOf && !isEditField(field) {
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
