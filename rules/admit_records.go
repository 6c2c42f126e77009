package rules

import (
	"iter"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// maxEffort bounds the bytes of fields that trying one change may copy. It leaves
// room for an edit that makes the pieces of a record alike, and so joins them.
const maxEffort = 8 * MaxRecord

// checkEffort refuses, before the record is built, a change that writes many fields to many pieces.
func checkEffort(d Directory, a *Act) error {
	op, ok := a.Op.(*entry.RecordOp)
	if !ok || isOrder(authorityOf(d), a, op.Holder) {
		return nil
	}
	pieces := 0
	for p := range d.Record(op.Name).Pieces(op.Name) {
		if p.Range.Overlaps(op.Addresses) {
			pieces++
		}
	}
	if pieces*len(op.Fields) > maxEffort {
		return refuse(RefusedLimit, "%s has %d parts there, too many to write %d bytes to each: delete it, and create it whole", op.Name, pieces, len(op.Fields))
	}
	return nil
}

// FieldNotAnOrder is emptied by a draft that stands for wiping a record, and only removes by name the fields that its
// drafter saw. As an order it would leave whatever the holder had written since, so admission refuses that.
const FieldNotAnOrder = "not-an-order"

// record checks a change that would leave the record as is.
func (m admission) record(op *entry.RecordOp, is Record) error {
	was := m.d.Record(op.Name)
	if err := m.asSeen(op, was); err != nil {
		return err
	}
	exists := isLive(op, was) || m.outlastsDeletion(op, was)
	for p := range was.Pieces(op.Name) {
		// A tombstone counts only against bringing the record back.
		if p.Range.Overlaps(op.Addresses) && (p.Cell.Live() || op.Action == entry.CodeCreateRecord) {
			cell := p.Cell.Open()
			if err := m.unseen(cell.Last, cell.highest()); err != nil {
				return err
			}
		}
	}
	switch {
	case !exists && op.Action != entry.CodeCreateRecord: // its tombstone, under any name, would swell other holders' proofs
		return refuse(NoRecord.String(), "there is no %s to delete at %s", op.Name, op.Addresses)
	case !exists && op.Addresses != op.Name.Range:
		return refuse(RefusedOverlap, "a new record covers all of its name: create it as %s", op.Addresses)
	case m.order && hasFlag(op, FieldNotAnOrder):
		return refuse(RefusedHalfOrder, "it would leave the fields that were written after its drafting, so it is unfit for an order: have it drafted again with --whole")
	case m.order:
		return m.lateOrder(op)
	case m.d.Meta().isMarker(op, was):
	case outgrowsWhole(op.Name, m.a.Index, was, is):
		return refuse(RefusedLimit, "the parts of %s, each with its own copy of the fields, would take more than %d bytes: make them records of their own", op.Name, MaxRecord)
	case !exists && isCrowded(op.Name, m.a.Index, crowdOf(m.d, op.Name)):
		return refuse(RefusedLimit, "%d records, or their tombstones, already lie across the middle of the /%d around %s", MaxCrowd, op.Name.Range.CommonBits(), op.Name.Range)
	case swellsProofs(m.d, op.Name, len(was), len(is)):
		return refuse(RefusedLimit, "the records that one answer within %s must show would take more than %d bytes: make %s smaller, or delete others around it", CoveringPrefix(op.Name.Range), MaxPath, op.Name)
	}
	before := describedRuns(op.Name, was)
	for _, extent := range describedRuns(op.Name, is) {
		if slices.Contains(before, extent) {
			continue
		}
		if err := m.nests(op.Name, extent, before); err != nil {
			return err
		}
	}
	return nil
}

// nests refuses a new extent of a record that overlaps another record of its kind,
// unless both are assignments and one contains the other. An order or the import may leave two that
// overlap. Either may then be cut down, since often no single cut parts them.
func (m admission) nests(own entry.Name, extent number.Range, before []number.Range) error {
	assignment := own.Kind == entry.KindAssignment
	clash := func(a, b number.Range) bool {
		nested := assignment && (a.Contains(b) || b.Contains(a))
		return a.Overlaps(b) && !nested
	}
	cutFrom := slices.IndexFunc(before, func(was number.Range) bool { return was.Contains(extent) })
	others := m.d.Records(extent)
	if assignment {
		others = recordsAtEnds(m.d, extent)
	}
	for name, rec := range others {
		if name == own || name.Kind != own.Kind || assignment && extent.Contains(name.Range) {
			continue
		}
		for _, run := range describedRuns(name, rec) {
			if clash(run, extent) && (cutFrom < 0 || !clash(run, before[cutFrom])) {
				return refuse(RefusedOverlap, "%s would overlap %s at %s", own, name, run)
			}
		}
	}
	return nil
}

// recordsAtEnds yields, perhaps twice, the records whose name has the first or the last
// number of r. Any other that overlaps r lies within it.
func recordsAtEnds(d Reader, r number.Range) iter.Seq2[entry.Name, Record] {
	return func(yield func(entry.Name, Record) bool) {
		for _, end := range [...]number.Number{r.First, r.Last} {
			for name, rec := range d.Records(number.Single(r.Family, end)) {
				if !yield(name, rec) {
					return
				}
			}
		}
	}
}

// describedRuns are the parts of a record that have to nest.
func describedRuns(name entry.Name, rec Record) (runs []number.Range) {
	for p := range rec.Pieces(name) {
		if p.Cell.Describes(name.Kind) {
			runs = number.Extend(runs, p.Range)
		}
	}
	return runs
}

func liveRuns(name entry.Name, rec Record) (runs []number.Range) {
	for p := range rec.Pieces(name) {
		if p.Cell.Live() {
			runs = number.Extend(runs, p.Range)
		}
	}
	return runs
}
