package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
)

// Before version 5, an order on a record left its stamp under the subjects of the record's holder at the time.
// The state does not say who that was, so validity cannot rank an order for another holder against it, even after
// an upkeep to version 5. The log has both orders' stamps, so an audit can. Admission has only the record, and errs towards refusing.

// RanksOrders reports whether an order can prevail over a higher stamp, and so be late.
func (m *Meta) RanksOrders() bool { return m.ranked() }

// IsLateOrder reports whether one order on a record undoes another, which was logged before it
// for another holder, although the trustees drafted that one later.
func IsLateOrder(order, logged *entry.Change) bool {
	op, other := order.Op.(*entry.RecordOp), logged.Op.(*entry.RecordOp)
	if op.Holder == other.Holder || logged.Stamp.Less(order.Stamp) || !op.Addresses.Overlaps(other.Addresses) {
		return false
	}
	newest := &Meta{Version: Version}
	rivals := recordScope(newest, entry.Pool, op).rivals
	return slices.ContainsFunc(recordScope(newest, entry.Pool, other).writes, func(s Subject) bool { return slices.Contains(rivals, s) })
}

// lateOrder refuses an order that would overwrite one which its signers had not seen, if the
// numbers have changed hands since. Nothing in the state tells which of the two was drafted first.
func (m admission) lateOrder(op *entry.RecordOp, was Record) error {
	for p := range was.Pieces(op.Name) {
		at, overlaps := p.Range.Intersect(op.Addresses)
		if !overlaps {
			continue
		}
		for _, index := range m.unrankedOrders(op, p) {
			if slices.ContainsFunc(m.d.Holdings(at, nil), func(h Holding) bool { return h.Since.Index > index }) {
				return refuse(RefusedConflict, "the order in entry %d changed %s after this one was drafted, and its numbers have changed hands since: look again and sign afresh", index, op.Name)
			}
		}
	}
	return nil
}

// unrankedOrders lists the entries of the orders that op would overwrite in a piece, that its signers
// had not seen, and that may have left no stamp under the subjects which all holders share.
func (m admission) unrankedOrders(op *entry.RecordOp, p Piece) (indexes []uint64) {
	name := op.Name.Append(nil)
	// An order that wrote a shared subject has passed this check itself, and op has outranked it.
	// In a split record it may have written other numbers than this piece's.
	isShared := func(kind byte, field []byte) bool {
		return m.d.Meta().since5() && p.Range == op.Name.Range && m.d.Ordered(subject(kind, entry.Pool, slices.Concat(name, field)...)) != entry.Stamp{}
	}
	isUnseenOrder := func(s entry.Stamp) bool { return s == highestAt(s.Seen) && s.Seen >= m.a.Stamp.Seen }
	if isShared(subjectRecord, nil) {
		return nil
	}
	cell := p.Cell.Open()
	if isUnseenOrder(cell.Floor) && !isShared(subjectRecordEdits, nil) {
		indexes = append(indexes, cell.Floor.Seen)
	}
	for f := range cell.Fields.Rows() {
		if !isUnseenOrder(f.Stamp) || isShared(subjectRecordField, f.Name) {
			continue
		}
		if _, named := fieldIn(op.Fields, string(f.Name)); named || op.Action != entry.CodeEditRecord {
			indexes = append(indexes, f.Stamp.Seen)
		}
	}
	return indexes
}
