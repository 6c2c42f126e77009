package rules

import (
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
		if part, tooFar := cutTooFar(m.d, name, rec, []number.Range{op.Range}); tooFar {
			return refuse(RefusedLimit, "transfers have cut %s into so many parts that it swells other holders' answers, and this one would add a part. "+
				"The seller must first remove the part that it cuts: cadastre record delete %s --holding --at %s", name, name.Range, part)
		}
	}
	return nil
}

// cutTooFar reports whether a record has no room for the pieces that dropping it at the
// moved numbers, which ascend, would add. part is the last piece that they cut in two.
func cutTooFar(r Reader, name entry.Name, rec Record, moved []number.Range) (part number.Range, tooFar bool) {
	added := 0
	for p := range rec.Pieces(name) {
		for ; len(moved) > 0 && moved[0].Last.Less(p.Range.Last); moved = moved[1:] {
			if p.Cell.Live() && p.Range.First.Less(moved[0].First) {
				part, added = p.Range, added+len(p.Cell)
			}
		}
	}
	if added == 0 {
		return part, false
	}
	size := len(rec) + added
	// Only an intruder's transfer cuts an assignment.
	isCut := func(other entry.Name, _ Record) bool { return other == name || other.Kind == entry.KindHolding }
	tooCut := size > MaxRecord && heaviestPath(r, CoveringPrefix(name.Range), isCut)+added > MaxCutRecords
	return part, tooCut || swellsProofs(r, name, len(rec), size)
}
