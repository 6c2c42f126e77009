package importer

import (
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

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
