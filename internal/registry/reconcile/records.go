package reconcile

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/registry/fields"
	"meridian.example/cadastre/internal/registry/routes"
	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// A recordWriter makes the records those of the dump, once the numbers have moved. Since
// a row is its holding's own record, that is also what splits and merges rows.
type recordWriter struct {
	*trial
	holders         *holders
	disputed, moved []holding
	// rows are those of the dump.
	rows []holding
}

// run deletes records before it writes those that the rules would refuse beside them, such as a row that overlaps an old one.
func (w *recordWriter) run(before *state.State, d *dump) {
	leftOut := w.keepLeftOut(d)
	w.writeSets(before, d.sets)
	w.fitAliases(d)
	wanted := newWanted(d.records)
	unchanged, others := w.countUnchanged(before, wanted, leftOut)
	var unwanted []entry.Name
	for _, r := range others {
		w.countLoss(r.name, r.Record, wanted, d.holdings)
		if !wanted.has(r.name) {
			unwanted = append(unwanted, r.name)
		}
	}
	var touched []number.Range
	for _, step := range w.steps {
		touched = append(touched, step.reach...)
	}
	touched = number.Union(touched...)
	wasPlanned := func(op entry.Op) bool {
		_, err := w.try(op)
		return err == nil
	}
	var pending []entry.Op
	for i, item := range d.records {
		if unchanged[i] && len(spans.Overlapping(touched, item.Name.Range)) == 0 {
			continue
		}
		if op := w.change(item); op != nil {
			if !describesAnObject(item.Name, before.Record(item.Name)) {
				w.plan.ofRecords.noteNew(item.Fields)
			}
			if item.Name.Kind != entry.KindAssignment || !wasPlanned(op) {
				pending = append(pending, op)
			}
		}
	}
	for _, name := range unwanted {
		w.remove(name)
	}
	// One may overlap a record that a later change leaves with only routes.
	for _, op := range slices.DeleteFunc(pending, wasPlanned) {
		w.do(op)
	}
}

// countLoss leaves out the records of rows that the dump no longer has. Every allocation
// recuts the pool's rows, and a row that is really lost counts as a holding.
func (w *recordWriter) countLoss(name entry.Name, rec rules.Record, wanted wanted, rows []holding) {
	want := wanted.fields(name)
	for p := range rec.Pieces(name) {
		if !p.Cell.Live() {
			continue
		}
		cell := p.Cell.Open()
		stored := cell.Fields
		if w.isDisputed(p.Range) {
			if isImport(cell.Last) { // a member's record then still shows what the founding published
				w.plan.ofRecords.note(stored, cell.Last, nil)
			}
			continue
		}
		var edits map[string]string
		if !sameFields(stored, want) {
			edits = difference(stored.Map(), want.Map())
		}
		if len(edits) > 0 && hasObject(stored.Map()) && len(w.withoutMadeUp(edits, stored, "")) > 0 {
			w.plan.ofRecords.note(stored, cell.Last, edits)
		} else {
			w.plan.ofRecords.note(stored, cell.Last, nil)
		}
		if _, changes := edits[rpsl.FieldDate]; changes {
			w.plan.age.noteUndoneRow(stored.Get(rpsl.FieldDate))
		}
		w.plan.Losses.countRecord(name, stored, want != nil, edits)
		if len(edits) > 0 && !w.endsWithATransfer(name) && (lacksAnObject(name, stored.Map(), want.Map()) ||
			name.Kind == entry.KindHolding && hasObject(stored.Map()) && leavesARowBare(name.Range, spans.Overlapping(rows, p.Range), wanted)) {
			w.plan.Losses.noteMissing(name.String(), cell.Last)
		}
		return
	}
}

// endsWithATransfer reports whether a transfer, which the rows vouch for, has ended or cut a record. The assignments within one stay.
func (w *recordWriter) endsWithATransfer(name entry.Name) bool {
	_, whole := w.wholeRecord(name)
	return !whole && len(spans.Overlapping(w.moved, name.Range)) > 0
}

// leavesARowBare reports whether one of the rows that an object described has none now, and the object has not become an assignment.
func leavesARowBare(object number.Range, rows []holding, wanted wanted) bool {
	isAssignment := wanted.has(entry.Name{Kind: entry.KindAssignment, Range: object})
	return !isAssignment && slices.ContainsFunc(rows, func(row holding) bool {
		record := wanted.fields(entry.Name{Kind: entry.KindHolding, Range: row.Range}).Map()
		return record[rpsl.FieldStatus] != "" && !hasObject(record)
	})
}

// lacksAnObject reports whether a record would lose all that some RPSL object gave it, and not merely an attribute.
func lacksAnObject(name entry.Name, stored, wanted map[string]string) bool {
	if name.Kind == entry.KindAssignment && len(wanted) == 0 {
		return true
	}
	for field := range stored {
		class, _ := routes.ClassOfField(name.Range.Family, field)
		if wanted[field] == "" && (class != "" && field != routes.FieldDS || field == abuseMailbox || field == rpsl.FieldDuplicates) {
			return true
		}
	}
	// A row that is wanted no more was split or merged.
	return wanted[rpsl.FieldStatus] != "" && hasObject(stored) && !hasObject(wanted)
}

func describesAnObject(name entry.Name, rec rules.Record) bool {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() {
			return hasObject(p.Cell.Open().Fields.Map())
		}
	}
	return false
}

func hasObject(record map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(record)), isFromAnObject)
}

// isFromAnObject is false for the fields that a row's record may have without an inetnum or aut-num.
func isFromAnObject(field string) bool {
	return !rpsl.RowField(field) && !routes.IsField(field) && field != "org" && field != "status" && field != "country"
}

// abuseMailbox may come from a role or irt object.
const abuseMailbox = "abuse-mailbox"

func (w *recordWriter) isDisputed(r number.Range) bool {
	return len(spans.Overlapping(w.disputed, r)) > 0
}

// remove deletes a record that the dump lacks.
func (w *recordWriter) remove(name entry.Name) {
	for _, r := range name.Range.Without(rangesOf(spans.Overlapping(w.disputed, name.Range))) {
		w.erase(name, r)
	}
	if cell, whole := w.wholeRecord(name); whole && !w.holders.byMember(cell.Last) {
		// An export joins the alike parts of one row.
		if rows := w.exportedRows(name); len(rows) == 1 && rows[0].Range != name.Range && !cell.Fields.HasRouting() && !hasObject(cell.Fields.Map()) {
			return
		}
		w.alarmAbout(name, "the dump lacks it")
	}
}

// alarmAbout is silent unless one independent holder has all the numbers. Otherwise those have raised an alarm already.
func (w *recordWriter) alarmAbout(name entry.Name, difference string) {
	if parts := w.heldIn(name.Range); len(parts) == 1 && w.holders.independent[parts[0].holder] && !w.holders.abroad[parts[0].holder] {
		w.alarm("%s belongs to %s, which signs for itself, and %s", name, w.holders.name(parts[0].holder), difference)
	}
}

// liveIn returns the runs of r at which a record is live.
func (t *trial) liveIn(name entry.Name, r number.Range) (live []number.Range) {
	for p := range t.Record(name).Pieces(name) {
		if part, ok := p.Range.Intersect(r); ok && p.Cell.Live() {
			live = number.Extend(live, part)
		}
	}
	return live
}

// erase deletes a record wherever it is live within r.
func (t *trial) erase(name entry.Name, r number.Range) {
	for _, run := range t.liveIn(name, r) {
		for _, part := range t.heldIn(run) {
			t.do(&entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: part.holder, Name: name, Addresses: part.Range})
		}
	}
}

// wholeRecord returns a record that is live and alike at all of its numbers.
func (t *trial) wholeRecord(name entry.Name) (rules.Content, bool) {
	return wholeOf(name, t.Record(name))
}

func wholeOf(name entry.Name, rec rules.Record) (rules.Content, bool) {
	for p := range rec.Pieces(name) {
		if p.Range == name.Range && p.Cell.Live() {
			return p.Cell.Open(), true
		}
	}
	return rules.Content{}, false
}

// change returns what makes a record that of the dump, or nil if nothing needs to or may.
func (w *recordWriter) change(item entry.Imported) entry.Op {
	name := item.Name
	cell, whole := w.wholeRecord(name)
	if !whole && w.isDisputed(name.Range) {
		cell, whole = w.remnantExportedAs(name)
	}
	if whole && sameFields(cell.Fields, item.Fields) {
		return nil
	}
	stored := cell.Fields.Map()
	edits := difference(stored, admissible(item.Fields.Map(), stored))
	if w.isDisputed(name.Range) {
		w.dropExported(item, edits)
		if !whole && (len(edits) > 0 || len(item.Fields) == 0) {
			w.alarmAbout(name, "only the dump has it whole")
		} else if names := w.holders.contradicted(w.withoutMadeUp(edits, cell.Fields, ""), cell.Last); len(names) > 0 {
			w.alarmAbout(name, "the dump differs in its "+strings.Join(names, ", "))
		}
		return nil
	}
	parts := w.heldIn(name.Range)
	if whole && len(w.withoutMadeUp(edits, cell.Fields, "")) == 0 || len(parts) == 0 {
		return nil
	}
	op := &entry.RecordOp{Action: entry.CodeCreateRecord, Holder: parts[0].holder, Name: name, Addresses: name.Range, Fields: entry.NewFields(edits)}
	if whole {
		op.Action = entry.CodeEditRecord
	}
	return op
}

// sameFields spares the many records that have not changed the maps of difference.
func sameFields(stored rules.Table, wanted entry.Fields) bool {
	for f := range stored.Rows() {
		if len(f.Value) == 0 {
			continue
		}
		name, value, rest := wanted.Cut()
		if !bytes.Equal(name, f.Name) || !bytes.Equal(value, f.Value) {
			return false
		}
		wanted = rest
	}
	return len(wanted) == 0
}

// difference returns the writes that turn stored into wanted.
func difference(stored, wanted map[string]string) map[string]string {
	edits := maps.Clone(wanted)
	for name := range stored {
		edits[name] = wanted[name]
	}
	maps.DeleteFunc(edits, func(name, value string) bool { return stored[name] == value })
	return edits
}

func removesAField(edits map[string]string) bool {
	return slices.Contains(slices.Collect(maps.Values(edits)), "")
}

// admissible turns each new value that breaks its standard into a remark. An
// import keeps such a value and answers show it as one, but a leader refuses it.
func admissible(wanted, stored map[string]string) map[string]string {
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		if usable, rest := fields.Usable(name, wanted[name]); rest != "" && wanted[name] != stored[name] {
			wanted[name] = usable
			wanted["remarks"] = strings.TrimPrefix(wanted["remarks"]+"\n"+rpsl.Remark(name, rest), "\n")
		}
	}
	return wanted
}
