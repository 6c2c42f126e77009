package rules

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// MaxCutRecords bounds the holding records over one number together, as far as transfers grow them.
// Each cut makes a copy of a record's fields, and every proof under its name shows them all.
const MaxCutRecords = 8 * MaxRecord

// cuts refuses a transfer that cuts a piece of a large record in two, where records take too much already.
// Any other transfer leaves no more live pieces than there were. One that cuts an assignment is refused anyway.
func (m admission) cuts(op *entry.Transfer) error {
	var large entry.Name
	var cut number.Range
	total := 0
	for name, rec := range m.d.Records(number.Single(op.Range.Family, op.Range.First)) {
		if name.Kind != entry.KindHolding {
			continue
		}
		size := len(rec)
		for p := range rec.Pieces(name) {
			if !p.Cell.Live() || !p.Range.First.Less(op.Range.First) || !op.Range.Last.Less(p.Range.Last) {
				continue
			}
			size += len(p.Cell)
			if size > MaxRecord {
				large, cut = name, p.Range
			}
		}
		total += size
	}
	if total <= MaxCutRecords || !cut.Valid() {
		return nil
	}
	return refuse(RefusedLimit, "transfers have cut %s into so many parts that it swells other holders' answers, and this one would add a part. "+
		"The seller must first remove the part that it cuts: cadastre record delete %s --holding --at %s", large, large.Range, cut)
}
