package rules

import (
	"maps"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// MaxCutRecords bounds the holding records in one proof together, as far as transfers grow them.
// Each cut makes a copy of a record's fields, and every proof under its covering prefix shows them all.
const MaxCutRecords = 8 * MaxRecord

// cuts refuses a transfer that cuts a piece of a large record in two, where records take too much already.
// Any other transfer leaves no more live pieces than there were. One that cuts an assignment is refused anyway.
func (m admission) cuts(op *entry.Transfer) error {
	for name, rec := range m.d.Records(number.Single(op.Range.Family, op.Range.First)) {
		if name.Kind != entry.KindHolding {
			continue
		}
		for p := range rec.Pieces(name) {
			if !p.Cell.Live() || !p.Range.First.Less(op.Range.First) || !op.Range.Last.Less(p.Range.Last) {
				continue
			}
			if len(rec)+len(p.Cell) > MaxRecord && heaviestPath(m.d, CoveringPrefix(name.Range))+len(p.Cell) > MaxCutRecords {
				return refuse(RefusedLimit, "transfers have cut %s into so many parts that it swells other holders' answers, and this one would add a part. "+
					"The seller must first remove the part that it cuts: cadastre record delete %s --holding --at %s", name, name.Range, p.Range)
			}
		}
	}
	return nil
}

// heaviestPath returns the most bytes of holding records that the proof of one number under prefix shows.
func heaviestPath(r Reader, prefix number.Range) int {
	above := 0
	for bits := range prefix.CommonBits() {
		wider := number.Prefix(prefix.Family, prefix.First, bits)
		for name, rec := range crowdOf(r, entry.Name{Range: wider}) {
			if name.Kind == entry.KindHolding && CoveringPrefix(name.Range) == wider {
				above += len(rec)
			}
		}
	}
	sizes := map[number.Range]int{}
	for name, rec := range r.Records(prefix) {
		if name.Kind == entry.KindHolding && prefix.Contains(name.Range) {
			sizes[CoveringPrefix(name.Range)] += len(rec)
		}
	}
	// In this order a prefix follows those around it, so each adds the sum of the nearest.
	var path []number.Range
	heaviest := 0
	for _, p := range slices.SortedFunc(maps.Keys(sizes), number.Range.Compare) {
		for len(path) > 0 && !path[len(path)-1].Contains(p) {
			path = path[:len(path)-1]
		}
		if len(path) > 0 {
			sizes[p] += sizes[path[len(path)-1]]
		}
		path = append(path, p)
		heaviest = max(heaviest, sizes[p])
	}
	return above + heaviest
}
