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
		for p := range rec.Pieces(name) {
			if !p.Cell.Live() || !p.Range.First.Less(op.Range.First) || !op.Range.Last.Less(p.Range.Last) {
				continue
			}
			size := len(rec) + len(p.Cell)
			tooCut := size > MaxRecord && heaviestPath(m.d, CoveringPrefix(name.Range), isOwnRecord)+len(p.Cell) > MaxCutRecords
			if tooCut || swellsProofs(m.d, name, len(rec), size) {
				return refuse(RefusedLimit, "transfers have cut %s into so many parts that it swells other holders' answers, and this one would add a part. "+
					"The seller must first remove the part that it cuts: cadastre record delete %s --holding --at %s", name, name.Range, p.Range)
			}
		}
	}
	return nil
}

func isOwnRecord(name entry.Name, _ Record) bool { return name.Kind == entry.KindHolding }
