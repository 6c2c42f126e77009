package rules

import "meridian.example/cadastre/entry"

// DropsUnseen reports whether a transfer destroys an assignment or routing that its drafter cannot have seen. The
// other arguments describe a live cell among its numbers: its kind, whether it has routing fields, and the entry that last wrote it.
func DropsUnseen(op *entry.Transfer, drafted entry.Stamp, kind entry.Kind, routed bool, written uint64) bool {
	return written >= drafted.Seen && Drops(op, kind) && (kind == entry.KindAssignment || routed)
}

// dropsOnlySeen closes the gap between a client's last look at the records and the transfer's place in the log.
func (m admission) dropsOnlySeen(op *entry.Transfer) error {
	if !m.a.AsSeen && !m.a.NoAssignments {
		return nil
	}
	for name, rec := range m.d.Records(op.Range) {
		for p := range rec.Pieces(name) {
			switch cell := p.Cell.Open(); {
			case !cell.Live || !p.Range.Overlaps(op.Range):
			case m.a.NoAssignments && name.Kind == entry.KindAssignment:
				return refuse(RefusedConflict, "the transfer was drafted for numbers with no assignments, and entry %d wrote %s: look again, and submit it again if that is meant", cell.Last.Index, name)
			case m.a.AsSeen && DropsUnseen(op, m.a.Stamp, name.Kind, cell.Fields.HasRouting(), cell.Last.Index):
				return refuse(RefusedConflict, "the transfer would drop %s, which entry %d wrote after it was drafted: look again, and submit it again if that is meant", name, cell.Last.Index)
			}
		}
	}
	return nil
}
