package reconcile

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
)

// fitAliases settles which of the dump's sets go by their short names. A set that
// stays keeps its own, whatever the dump calls it, since others' filters may use that.
func (w *recordWriter) fitAliases(d *dump) {
	kept, owners := w.keptAliases(d.sets)
	for i, item := range d.records {
		if item.Name.Kind != entry.KindHolding || item.Name.Range.Family != number.ASN {
			continue
		}
		fields, names := item.Fields.Map(), kept[item.Name]
		delete(kept, item.Name)
		for full := range strings.FieldsSeq(fields[routes.FieldAliases]) {
			if owner, isTaken := owners[routes.ShortName(full)]; !isTaken {
				names = append(names, full)
			} else if owner != full {
				w.refuse("the name %s, since %s has it: the set is %s here, so rename it in the old database", routes.ShortName(full), owner, full)
			}
		}
		fields[routes.FieldAliases] = strings.Join(names, " ")
		d.records[i].Fields = entry.NewFields(difference(nil, fields))
	}
	for _, name := range slices.SortedFunc(maps.Keys(kept), entry.Name.Compare) {
		d.records = append(d.records, entry.Imported{What: entry.ImportRecord, Name: name, Fields: entry.Fields{}.With(routes.FieldAliases, strings.Join(kept[name], " "))})
	}
	d.records = slices.DeleteFunc(d.records, func(item entry.Imported) bool {
		return item.Name.Kind == entry.KindHolding && item.Name.Range.Family == number.ASN && len(item.Fields) == 0
	})
}

// keptAliases returns the full names of the sets that keep their short names, by record and by short name.
func (w *recordWriter) keptAliases(sets map[string][]string) (kept map[entry.Name][]string, owners map[string]string) {
	kept, owners = map[entry.Name][]string{}, map[string]string{}
	moved := w.Commit()
	for name := range moved.Records(number.ASN.All()) {
		if name.Kind != entry.KindHolding {
			continue
		}
		for _, full := range inforce.Aliases(moved, name.Range) {
			if _, stays := sets[full]; stays || w.isDisputed(name.Range) {
				kept[name], owners[routes.ShortName(full)] = append(kept[name], full), full
			}
		}
	}
	return kept, owners
}
