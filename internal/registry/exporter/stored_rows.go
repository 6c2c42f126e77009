package exporter

import (
	"cmp"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/registry/importer"
	"meridian.example/cadastre/internal/registry/rpsl"
)

// StoredRows returns the holders' rows as an export has them, in order, for comparison with a later dump.
func (v View) StoredRows() (stored []importer.StoredRow) {
	t := newTable(v)
	rows, source := t.joinParts(t.datedRows()), t.source
	for i, r := range rows {
		if r.holder == entry.Pool {
			continue
		}
		for _, line := range t.lines(r) {
			stored = append(stored, importer.StoredRow{
				Range: line, Holder: r.holder, ID: t.ids[r.holder], Date: t.date(r), HasRecord: fromRow(r.fields),
				Source: source, Fields: func() map[string]string { return t.exportedFields(rows[i]) },
			})
		}
	}
	return stored
}

func (t *table) exportedFields(r row) map[string]string {
	said := map[string]string{
		rpsl.FieldRegistry: cmp.Or(r.registry, t.registry), rpsl.FieldCountry: t.country(r), rpsl.FieldDate: t.date(r),
		rpsl.FieldStatus: status(r), rpsl.FieldTail: t.tail(r),
	}
	object := rpslWriter{table: t}
	object.loadHeld(r)
	for _, a := range object.attrs {
		said[string(a.Name)] = strings.TrimPrefix(said[string(a.Name)]+"\n"+string(a.Value), "\n")
	}
	said["source"] = cmp.Or(said["source"], t.source)
	return said
}

// idsInRows returns the ids that the rows' own tails state, which the registrar has approved.
func (t *table) idsInRows() map[entry.HolderID]string {
	ids := map[entry.HolderID]string{}
	for _, r := range t.rows {
		if id, _ := rpsl.CutTail(r.fields.Get(rpsl.FieldTail)); id != "" && r.columnsApproved && r.holder != entry.Pool {
			ids[r.holder] = id
		}
	}
	return ids
}
