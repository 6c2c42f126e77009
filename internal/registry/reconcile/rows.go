package reconcile

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// listRows has each of the dump's own records list its rows, if an export would not find them. An export
// takes an imported record for the rows that were imported there, and any other for one row.
func (t *trial) listRows(d *dump, importedRows []number.Range) {
	imported := make([]holding, len(importedRows))
	for i, row := range importedRows {
		imported[i].Range = row
	}
	for i, item := range d.records {
		name := item.Name
		if name.Kind != entry.KindHolding {
			continue
		}
		rows, implied := rangesOf(spans.Overlapping(d.holdings, name.Range)), []number.Range{name.Range}
		if founded := spans.Overlapping(imported, name.Range); len(founded) > 1 {
			if stored, _ := t.wholeRecord(name); stored.Imported {
				implied = rangesOf(founded)
			}
		}
		if len(rows) == 0 || !name.Range.Contains(rows[0]) || slices.Equal(rows, implied) {
			continue
		}
		described := item.Fields.Map()
		switch tail := rpsl.TailWithRows(described[rpsl.FieldTail], rows); {
		case described[rpsl.FieldStatus] == "": // it has only routes, or comes from no row
		case len(tail) > entry.MaxFieldValue:
			t.refuse("%s spans %d rows, which are too many to list, so an export has other rows there: merge them in the old database", name, len(rows))
		default:
			described[rpsl.FieldTail] = tail
			d.records[i].Fields = entry.NewFields(described)
		}
	}
}
