package reconcile

import (
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/routes/inforce"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A hold may begin between any two changes, and then refuses both a successor and the undoing of
// what made way for it. So a route, domain or set is written before the one that it replaces ends.

// writeBeforeMoves writes the successors that lie in numbers which keep their holder. It rehearses the transfers to learn which those are.
func writeBeforeMoves(t *trial, h *holders, d *dump, past Past) {
	rehearsal, rehearsed := *t, *h
	rehearsal.Txn, rehearsal.plan, rehearsal.refused = t.Commit().Begin(), Plan{drafter: t.plan.drafter}, nil
	rehearsed.t = &rehearsal
	disputed, moved := moveNumbers(&rehearsal, &rehearsed, d.holdings, past)
	if len(moved) == 0 {
		return
	}
	w := &recordWriter{t, h, disputed, moved, d.holdings}
	w.writeSuccessors(d, moved)
	if t.Meta().HasSets() {
		w.writeSuccessorSets(d)
	}
}

// writeSuccessors writes only the routing of each record that takes a route or domain over from another, unless it overlaps numbers that have yet to move.
func (w *recordWriter) writeSuccessors(d *dump, moving []holding) {
	wanted := map[entry.Name]entry.Fields{}
	var changed []entry.Name
	for _, item := range d.records {
		if name := item.Name; name.Kind == entry.KindHolding && name.Range.Family != number.ASN {
			wanted[name] = item.Fields
			if cell, _ := w.wholeRecord(name); !sameFields(cell.Fields, item.Fields) && w.isSettled(name.Range, moving) {
				changed = append(changed, name)
			}
		}
	}
	for _, name := range changed {
		cell, _ := w.wholeRecord(name)
		gained := wanted[name].Map()
		maps.DeleteFunc(gained, func(field, value string) bool {
			return !routes.IsField(field) || routes.IsPageField(field) || cell.Fields.Get(field) == value
		})
		// Before version 7 a leader refuses a run's second change to a record's routing.
		if !w.Meta().HasSets() && countRouting(difference(cell.Fields.Map(), wanted[name].Map())) > len(gained) {
			continue
		}
		if len(gained) > 0 && w.endsAny(gained, name.Range, wanted) {
			w.addRouting(name, gained)
		}
	}
}

func countRouting(edits map[string]string) (count int) {
	for field := range edits {
		if routes.IsField(field) {
			count++
		}
	}
	return count
}

func (w *recordWriter) isSettled(numbers number.Range, moving []holding) bool {
	return !w.isDisputed(numbers) && len(spans.Overlapping(moving, numbers)) == 0
}

// endsAny reports whether a record that overlaps some numbers has one of these fields, and is to lose it.
func (t *trial) endsAny(fields map[string]string, numbers number.Range, wanted map[entry.Name]entry.Fields) bool {
	for name, rec := range t.Records(numbers) {
		if name.Kind != entry.KindHolding {
			continue
		}
		cell, _ := wholeOf(name, rec)
		for field := range fields {
			if cell.Fields.Get(field) != "" && wanted[name].Map()[field] == "" {
				return true
			}
		}
	}
	return false
}

// writeSuccessorSets writes the sets that take their short names over from those at AS numbers which are about to move.
func (w *recordWriter) writeSuccessorSets(d *dump) {
	_, kept := w.keptAliases(d.sets)
	ending := map[string]bool{}
	for full, short := range inforce.ShortNames(w.before) {
		id, _ := rules.SetIDOf(full)
		ending[short] = kept[short] == "" && len(spans.Overlapping(w.moved, id.Numbers())) > 0
	}
	for _, item := range d.records {
		if item.Name.Kind != entry.KindHolding || item.Name.Range.Family != number.ASN || !w.isSettled(item.Name.Range, w.moved) {
			continue
		}
		for full := range strings.FieldsSeq(item.Fields.Map()[routes.FieldAliases]) {
			cell, _ := w.wholeRecord(item.Name)
			aliases := strings.Fields(cell.Fields.Get(routes.FieldAliases))
			if ending[routes.ShortName(full)] && !slices.Contains(aliases, full) && w.trySet(rules.SetReplace, full, d.sets[full]) == nil {
				w.addRouting(item.Name, map[string]string{routes.FieldAliases: strings.Join(append(aliases, full), " ")})
			}
		}
	}
}

// addRouting leaves the rest of the record as it is.
func (t *trial) addRouting(name entry.Name, routing map[string]string) {
	parts, action := t.heldIn(name.Range), entry.CodeCreateRecord
	if _, whole := t.wholeRecord(name); whole {
		action = entry.CodeEditRecord
	} else if len(t.liveIn(name, name.Range)) > 0 && !t.Record(name).OnlyRouting(name) {
		return
	}
	if len(parts) == 1 {
		// A refusal is noted when the whole record is written.
		_, _ = t.try(&entry.RecordOp{Action: action, Holder: parts[0].holder, Name: name, Addresses: name.Range, Fields: entry.NewFields(routing)})
	}
}
