package reconcile

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/parallel"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// wanted finds a dump's records by name.
type wanted struct {
	records []entry.Imported
	places  map[entry.Name]int
}

func newWanted(records []entry.Imported) wanted {
	w := wanted{records, make(map[entry.Name]int, len(records))}
	for i, item := range records {
		w.places[item.Name] = i
	}
	return w
}

func (w wanted) has(name entry.Name) bool {
	_, ok := w.places[name]
	return ok
}

func (w wanted) fields(name entry.Name) entry.Fields {
	if at, ok := w.places[name]; ok {
		return w.records[at].Fields
	}
	return nil
}

type namedRecord struct {
	name entry.Name
	rules.Record
}

// countUnchanged does countLoss's work, on all cores, for the records that the dump has just as they are,
// and marks those by their places in the dump. It returns the others, in order.
func (w *recordWriter) countUnchanged(s *state.State, wanted wanted, leftOut map[entry.Name]bool) (unchanged []bool, others []namedRecord) {
	unchanged = make([]bool, len(wanted.records))
	type tally struct {
		fields disclosure
		losses Losses
		others []namedRecord
	}
	for _, family := range number.Families {
		parts := s.RecordParts(family, s.Holdings(family.All(), nil), 256)
		tallies := make([]tally, len(parts))
		parallel.InParts(len(parts), len(parts), func(i, _, _ int) {
			t := tally{fields: newDisclosure(), losses: Losses{Records: map[string]Share{}}}
			for name, rec := range parts[i] {
				cell, whole := wholeOf(name, rec)
				switch at, isWanted := wanted.places[name]; {
				case leftOut[name]:
				case whole && isWanted && sameFields(cell.Fields, wanted.records[at].Fields) && !w.isDisputed(name.Range):
					t.fields.note(cell.Fields, cell.Last, nil)
					t.losses.countRecord(name, cell.Fields, wanted.records[at].Fields != nil, nil)
					unchanged[at] = true
				default:
					t.others = append(t.others, namedRecord{name, rec})
				}
			}
			tallies[i] = t
		})
		for _, t := range tallies {
			w.plan.ofRecords.addStored(t.fields)
			w.plan.Losses.addRecords(t.losses)
			others = append(others, t.others...)
		}
	}
	return unchanged, others
}
