package importer

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// A manifestWriter turns what the files have settled into a manifest's items.
type manifestWriter struct {
	*loader
	manifest entry.Manifest
	chunks   *chunkList
}

func (w *manifestWriter) add(at Place, item entry.Imported) {
	item.Fields = w.disclose(subjectOf(item), item.Fields, at)
	w.addDisclosed(at, item)
}

func (w *manifestWriter) addDisclosed(at Place, item entry.Imported) {
	w.report.countItem(item)
	if err := w.manifest.Add(item); err != nil {
		w.report.add(at, Conflict, "it cannot be stored: %v", err)
	}
	w.chunks.add(w.manifest.TakeFull()...)
}

func (w *manifestWriter) addHolders() {
	for _, key := range slices.Sorted(maps.Keys(w.holders)) {
		h := w.holders[key]
		w.add(h.at, entry.Imported{What: entry.ImportHolder, Holder: h.identity, Fields: w.holderFields(h)})
	}
	if item, isNeeded := w.oldDatabase(); isNeeded {
		if err := w.manifest.Add(item); err != nil {
			w.report.add(Place{File: "--omit"}, Conflict, "the names of the omitted fields and of the sources cannot be stored: %v", err)
		}
	}
}

func (w *manifestWriter) addHoldings(holdings []holding) {
	for _, h := range holdings {
		item := entry.Imported{What: entry.ImportHolding, Holder: entry.Pool, Name: entry.Name{Range: h.Range}}
		if h.holder != nil {
			item.Holder = h.holder.identity
		}
		w.add(h.at, item)
	}
}

// addOwnRecords adds the holdings' own records, and then those that have only routing.
func (w *manifestWriter) addOwnRecords(holdings []holding, routing routingRecords) {
	isBare := w.bareRows()
	for _, h := range holdings {
		if isBare(&h) {
			continue
		}
		at, numbers := h.at, h.Range
		if h.own != nil {
			at, numbers = h.own.at, h.own.Range
		}
		if numbers.First != h.First { // it shares the record of the holding before
			continue
		}
		w.add(at, entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindHolding, Range: numbers}, Fields: routing.take(numbers, w.ownFields(&h))})
	}
	for _, numbers := range slices.SortedFunc(maps.Keys(routing), number.Range.Compare) {
		at := routing[numbers].at
		w.add(at, entry.Imported{What: entry.ImportRecord, Name: inforce.Name(numbers), Fields: routing.take(numbers, nil)})
	}
}

// addAssignments reads and examines them on all cores, since they are nearly all of a dump.
func (w *manifestWriter) addAssignments(assignments []*object) {
	type part struct {
		*disclosure
		objects []*object
		fields  []entry.Fields
	}
	examine := func(objects []*object) (part, error) {
		p := part{w.newDisclosure(), objects, make([]entry.Fields, len(objects))}
		for i, o := range objects {
			p.fields[i] = p.add(fields.Numbers, w.fieldsOf(o), o.at)
		}
		return p, nil
	}
	_ = parallel.InOrder(slices.Values(assignments), examine, func(p part) error { // neither fails
		w.noteDisclosure(p.disclosure)
		for i, o := range p.objects {
			w.addDisclosed(o.at, entry.Imported{What: entry.ImportRecord, Name: entry.Name{Kind: entry.KindAssignment, Range: o.Range}, Fields: p.fields[i]})
		}
		return nil
	})
}

// Each allocation from the middle of a record cuts it, and every lookup under that record must prove all of its pieces.
// So a wide row that says only that its numbers are available gets no record. An export writes the row from its holding.

// widestWithRecord is the most numbers of a free row that keeps its record, as a power of two: 1,024
// of the smallest blocks that registries give out, which are one AS number, a /24 and a /48.
var widestWithRecord = map[number.Family]int{number.ASN: 10, number.IPv4: 10 + 8, number.IPv6: 10 + 80}

func (h *holding) isWideAndBlank() bool {
	most := number.Prefix(h.Family, number.Number{}, h.Family.Bits()-widestWithRecord[h.Family]).Span()
	return h.holder == nil && h.own == nil && most.Less(h.Span()) && rpsl.SaysOnlyAvailable(h.row.Map())
}

// bareRows returns the test for a holding that gets no record. An export takes such a row's registry and its spelling
// of the empty columns from the records that remain. So there must be some, and the rows must agree in both.
func (l *loader) bareRows() func(*holding) bool {
	registries, spellings, hasRecord := map[string]bool{}, map[string]bool{}, false
	for _, h := range l.rows {
		registries[get(h.row, rpsl.FieldRegistry)] = true
		if h.holder == nil && rpsl.SaysOnlyAvailable(h.row.Map()) {
			spellings[string(h.row)] = true
		}
		hasRecord = hasRecord || !h.isWideAndBlank()
	}
	return func(h *holding) bool {
		return hasRecord && len(registries) == 1 && len(spellings) == 1 && h.isWideAndBlank()
	}
}
