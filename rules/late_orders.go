package rules

import (
	"slices"

	"meridian.example/cadastre/entry"
)

// Before version 5, an order on a record left its stamp under the subjects of the record's holder at the time.
// The state does not say who that was, so validity cannot rank an order for another holder against it, even after
// an upkeep to version 5. The log has both orders' stamps, so an audit can. Admission has only the state, and errs towards refusing.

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

// lateOrder refuses an order that was drafted before version 5, if its numbers have changed hands since. An order for
// the holder in between may have been saved, and the record keeps no trace of that once a key has written over it.
func (m admission) lateOrder(op *entry.RecordOp) error {
	meta, seen := m.d.Meta(), m.a.Stamp.Seen
	if !meta.ranked() || meta.since5() && seen >= m.a.RanksSharedFrom {
		return nil
	}
	for _, h := range m.d.Holdings(op.Addresses, nil) {
		if h.Since.Index > seen {
			return refuse(RefusedConflict, "%s has changed hands since this order was drafted (entry %d), so it could undo a later order: look again and sign afresh", h.Range, h.Since.Index)
		}
	}
	return nil
}
