package reconcile

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// Nothing rewrites the records of a holder that signs for itself. After a transfer its row may have no record, or
// part of one, and an export works the row out. So a dump differs only where it differs from that export too.

// exportedRows returns the export's rows under a holding's record, if the dump has rows of the same numbers.
func (w *recordWriter) exportedRows(name entry.Name) []importer.StoredRow {
	stored := spans.Overlapping(w.exported, name.Range)
	isSame := func(a importer.StoredRow, b holding) bool {
		return a.Range == b.Range && a.Holder == w.holders.matched[b.holder]
	}
	if name.Kind != entry.KindHolding || !slices.EqualFunc(stored, spans.Overlapping(w.rows, name.Range), isSame) {
		return nil
	}
	return stored
}

// dropExported takes out of the edits that a dump's record calls for those of which an export says the same.
func (w *recordWriter) dropExported(item entry.Imported, edits map[string]string) {
	var rows []map[string]string
	for _, row := range w.exportedRows(item.Name) {
		rows = append(rows, row.Fields())
	}
	wanted := item.Fields.Map()
	if len(rows) == 0 || wanted[rpsl.FieldStatus] == "" {
		return
	}
	// An import makes these up from the columns, for a row that has no object.
	madeUp := map[string]string{}
	if !hasObject(wanted) {
		holder := spans.Overlapping(w.rows, item.Name.Range)[0].holder
		madeUp = map[string]string{"org": w.holders.labels[holder], "status": wanted[rpsl.FieldStatus], "country": wanted[rpsl.FieldCountry]}
	}
	isExported := func(field string) bool {
		return !slices.ContainsFunc(rows, func(said map[string]string) bool { return meaning(field, said) != meaning(field, wanted) })
	}
	for field := range rows[0] {
		if rpsl.RowField(field) && !isExported(field) {
			return
		}
	}
	maps.DeleteFunc(edits, func(field, value string) bool {
		return rpsl.RowField(field) || value != "" && (isExported(field) || madeUp[field] == value)
	})
}

// meaning returns a field's value, without the id and the list of rows in a tail, which exportedRows has compared.
func meaning(field string, record map[string]string) string {
	if field != rpsl.FieldTail {
		return record[field]
	}
	_, extensions := rpsl.CutTail(record[field])
	return extensions
}

// remnantExportedAs returns what is left of a wider assignment, if an export gives that this name.
func (w *recordWriter) remnantExportedAs(name entry.Name) (rules.Content, bool) {
	for wider, rec := range w.Records(number.Single(name.Range.Family, name.Range.First)) {
		for p := range rec.Pieces(wider) {
			if name.Kind == entry.KindAssignment && wider.Kind == name.Kind && p.Range == name.Range && p.Cell.Live() {
				return p.Cell.Open(), true
			}
		}
	}
	return rules.Content{}, false
}

// withoutMadeUp returns the edits but for those that only add what an export makes up: a source for
// every object, and for a holder with no organisation one that is named for its id.
func (t *trial) withoutMadeUp(edits map[string]string, stored rules.Table, id string) map[string]string {
	madeUp := map[string]string{rpsl.FieldOrganisation: id}
	if len(t.exported) > 0 {
		madeUp["source"] = t.exported[0].Source
	}
	edits = maps.Clone(edits)
	maps.DeleteFunc(edits, func(field, value string) bool { return stored.Get(field) == "" && value == madeUp[field] })
	return edits
}
