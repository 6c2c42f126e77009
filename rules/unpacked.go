package rules

import (
	"bytes"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
)

// Unpacked is a record held decoded through a run of edits, which spares
// encoding it after each. It refuses nothing: what Amend declines is for Write.
// It aliases the record and the edits until it is packed.
type Unpacked struct {
	content Content
	rows    []Field
}

// Unpack starts from rec. It reports false unless rec is live and not split.
func (u *Unpacked) Unpack(rec Record) bool {
	u.content = rec.whole().Open()
	u.rows = slices.AppendSeq(u.rows[:0], u.content.Fields.Rows())
	return u.content.Live
}

// Amend is Write for an edit that succeeds on all of the record. For any other
// change it does nothing, and reports false.
func (e *Editor) Amend(up Upper, a *Act, op *entry.RecordOp, u *Unpacked) bool {
	var out Outcome
	if op.Action != entry.CodeEditRecord || !e.permit(up, a, op, &out) || !e.covers(a, op) || !u.content.Floor.Less(a.Stamp) || !u.put(op.Fields, a.Stamp) {
		return false
	}
	u.content.Last = a.write(out.Order)
	return true
}

// put writes all of the edits, if each has a row with a lower stamp, or else none.
func (u *Unpacked) put(edits entry.Fields, stamp entry.Stamp) bool {
	type write struct {
		row   *Field
		value []byte
	}
	writes, rows := make([]write, 0, 4), u.rows
	for len(edits) > 0 {
		var name, value []byte
		name, value, edits = edits.Cut()
		for len(rows) > 0 && (rows[0].Name[0] != name[0] || !bytes.Equal(rows[0].Name, name)) {
			rows = rows[1:]
		}
		if len(rows) == 0 || !rows[0].Stamp.Less(stamp) {
			return false
		}
		writes = append(writes, write{&rows[0], value})
	}
	for _, w := range writes {
		w.row.Value, w.row.Stamp = w.value, stamp
	}
	return true
}

// Pack returns the record that u has become.
func (e *Editor) Pack(u *Unpacked) Record {
	e.cells = appendLive(e.cells[:0], u.content.Floor, u.content.Imported, u.content.Last)
	for _, row := range u.rows {
		e.cells = appendRow(e.cells, row.Name, row.Value, row.Stamp)
	}
	clear(u.rows)
	e.out = codec.AppendBytes(append(e.out[:0], 0), e.cells)
	return e.out
}
