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

// RanksSharedFrom returns the first entry from which orders on a record are ranked whoever holds it, or 0 if there is none yet.
func RanksSharedFrom(epochs []Epoch) uint64 {
	for _, e := range epochs {
		if (&Meta{Version: e.Version}).since5() {
			return e.Index
		}
	}
	return 0
}

// IsLateOrder reports whether one order on a record undoes another, which was logged before it
// for another holder, although the trustees drafted that one later.
func IsLateOrder(order, logged *entry.Change) bool {
	op, other := order.Op.(*entry.RecordOp), logged.Op.(*entry.RecordOp)
	if op.Holder == other.Holder || logged.Stamp.Less(order.Stamp) || !op.Addresses.Overlaps(other.Addresses) {
		return false
	}
	newest := &Meta{Version: SetsVersion}
	if IsSetChange(newest, op) || IsSetChange(newest, other) { // sets were always ranked whoever held them
		return false
	}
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
// had not seen, and that left no stamp under the subjects which all holders share.
func (m admission) unrankedOrders(op *entry.RecordOp, p Piece) (indexes []uint64) {
	isUnranked := func(s entry.Stamp) bool {
		isShared := m.d.Meta().since5() && s.Seen >= m.a.RanksSharedFrom
		return s == highestAt(s.Seen) && s.Seen >= m.a.Stamp.Seen && !isShared
	}
	cell := p.Cell.Open()
	if isUnranked(cell.Floor) {
		indexes = append(indexes, cell.Floor.Seen)
	}
	for f := range cell.Fields.Rows() {
		if !isUnranked(f.Stamp) {
			continue
		}
		if _, named := fieldIn(op.Fields, string(f.Name)); named || op.Action != entry.CodeEditRecord {
			indexes = append(indexes, f.Stamp.Seen)
		}
	}
	return indexes
}
