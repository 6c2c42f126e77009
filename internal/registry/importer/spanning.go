package importer

import (
	"bytes"
	"slices"

	"meridian.example/cadastre/number"
)

// A delegated file may cut one registration into several rows. As an assignment around
// them, its object would be hidden by the rows' own records, which are more specific.

// joinsRows reports whether o is the one registration that some rows are parts of. They
// must be alike and have no objects of their own, since they will share one record.
func (l *loader) joinsRows(o *object, rows []holding) bool {
	last := len(rows) - 1
	if last == 0 || o.Family == number.ASN || rows[0].holder == nil || rows[0].First != o.First || rows[last].Last != o.Last {
		return false
	}
	return !slices.ContainsFunc(rows, func(h holding) bool {
		return h.own != nil || h.around != nil || !bytes.Equal(h.row, rows[0].row) || l.hasObject(h.Range)
	})
}

func (l *loader) hasObject(r number.Range) bool {
	_, found := slices.BinarySearchFunc(l.objects, r, func(o object, r number.Range) int { return o.Compare(r) })
	return found
}

// lendToRows lets an assignment describe the whole rows within it that have no object.
func (l *loader) lendToRows(o *object, rows []holding) {
	for i := range rows {
		h := &rows[i]
		if o.Family != number.ASN && h.holder != nil && h.own == nil && o.Contains(h.Range) && !l.hasObject(h.Range) {
			h.around = o
			l.report.add(o.at, Note, "%s contains the row %s at %s, which has no object, so that row's record gets a copy of its fields", o.Range, h.Range, h.at)
		}
	}
}
