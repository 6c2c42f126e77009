package reconcile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A disclosure finds the fields that turn up in a later dump, while no imported object of their kind has them. The founding
// may have left them out with --omit, which earlier releases did not record.
// A few objects may have got such a field by hand since, and those speak for no more than as many others.
type disclosure struct {
	// imported are the fields that the founding is seen to have published.
	imported map[string]bool
	// stored counts the other objects that have each field, and added those that would gain it.
	stored, added map[string]int
	// brought are the fields of the objects that are new.
	brought map[string]bool
}

func newDisclosure() disclosure {
	return disclosure{map[string]bool{}, map[string]int{}, map[string]int{}, map[string]bool{}}
}

func (d disclosure) note(stored rules.Table, last rules.Write, edits map[string]string) {
	for f := range stored.Rows() {
		switch {
		case len(f.Value) == 0 || d.imported[string(f.Name)]:
		case string(f.Name) == rpsl.FieldTail && !hasExtensions(rpsl.FieldTail, string(f.Value)):
		case isImport(last):
			d.imported[string(f.Name)] = true
		case isStated(string(f.Name), string(f.Value)):
			d.stored[string(f.Name)]++
		}
	}
	for field, value := range edits {
		if isStated(field, value) && (isFromAnObject(field) || canBeOmitted(field)) && !isStated(field, stored.Get(field)) {
			d.added[field]++
		}
	}
	for _, field := range []string{rpsl.FieldDuplicates, rpsl.FieldTail} {
		d.noteWithin(field, edits[field])
	}
}

// isStated is false for an empty value, and for remarks that only hold the bad values of other fields, as admissible writes them.
func isStated(field, value string) bool {
	if field != "remarks" || value == "" {
		return value != ""
	}
	for line := range strings.SplitSeq(value, "\n") {
		if name, bad, ok := strings.Cut(line, ": "); !ok || fields.Valid(name, bad) {
			return true
		}
	}
	return false
}

// addStored adds one that has noted no edit.
func (d disclosure) addStored(other disclosure) {
	maps.Copy(d.imported, other.imported)
	for field, count := range other.stored {
		d.stored[field] += count
	}
}

func (d disclosure) noteNew(object entry.Fields) {
	for field, value := range object.All() {
		if canBeOmitted(field) {
			d.brought[field] = true
		}
		d.noteWithin(field, value)
	}
}

// hasExtensions reports whether a field is a row's tail with more than the id and the list of rows, which no --omit leaves out.
func hasExtensions(field, value string) bool {
	_, extensions := rpsl.CutTail(value)
	return field == rpsl.FieldTail && extensions != ""
}

// noteWithin takes for new a row's extensions, and the objects that are folded into one field.
func (d disclosure) noteWithin(field, value string) {
	if hasExtensions(field, value) {
		d.brought[field] = true
	}
	if field != rpsl.FieldDuplicates {
		return
	}
	for line := range strings.Lines(value) {
		if field, _, ok := strings.Cut(line, ": "); ok && canBeOmitted(field) {
			d.brought[field] = true
		}
	}
}

func canBeOmitted(field string) bool {
	return (isFromAnObject(field) || field == "country") && field != entry.FieldHandle && field != rpsl.FieldOrganisation && field != rpsl.FieldDuplicates && !slices.Contains(fields.Standing, field)
}

func (d disclosure) has(field string) bool { return d.imported[field] || d.stored[field] > 0 }

// followsObjects is false if a registry has nothing but rows. An import refuses to omit a field that no file has, so it can then have omitted only their country or extensions.
func followsObjects(s *state.State, past Past) bool {
	// A run may have removed every object since.
	if slices.ContainsFunc(past.ImportedFields(), func(field string) bool {
		return field == rpsl.FieldOrganisation || isFromAnObject(field) && canBeOmitted(field)
	}) {
		return true
	}
	for _, holder := range s.Holders() {
		if holder.Fields.Get(rpsl.FieldOrganisation) != "" {
			return true
		}
	}
	for _, family := range number.Families {
		for name, rec := range s.Records(family.All()) {
			if name.Kind == entry.KindAssignment || describesAnObject(name, rec) || differsFromItsRow(name, rec) {
				return true
			}
		}
	}
	return false
}

// differsFromItsRow finds an object that kept no field of its own. A held row that had no object repeats its status.
func differsFromItsRow(name entry.Name, rec rules.Record) bool {
	cell, _ := wholeOf(name, rec)
	status := cell.Fields.Get(rpsl.FieldStatus)
	isHeld := strings.EqualFold(status, "allocated") || strings.EqualFold(status, "assigned")
	return isHeld && cell.Fields.Get("status") != status
}

// CheckPublished refuses to publish a field that was or may have been omitted, unless it is named, since the log is permanent.
func (p *Plan) CheckPublished(named []string) error {
	if forgotten := without(p.forgotten, named); len(forgotten) > 0 {
		return fmt.Errorf("nothing was sent, since the founding or an earlier run left out fields that this one would write, and the log is public and permanent: give --omit %s or --publish %[1]s",
			strings.Join(forgotten, ","))
	}
	unnamed := map[string]bool{}
	for _, d := range []disclosure{p.ofRecords, p.ofHolders} {
		for field := range d.brought {
			if (p.followsObjects || !isFromAnObject(field)) && !p.ofRecords.has(field) && !p.ofHolders.has(field) && !slices.Contains(named, field) {
				unnamed[field] = true
			}
		}
		for field, added := range d.added {
			if !d.imported[field] && added > d.stored[field] && !slices.Contains(named, field) {
				unnamed[field] = true
			}
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was sent, since objects would gain fields that few or none have yet, as if the founding had left them out, and the log is public and permanent: give --omit %s or --publish %[1]s",
		strings.Join(slices.Sorted(maps.Keys(unnamed)), ","))
}
