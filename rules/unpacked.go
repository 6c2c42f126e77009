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
	// room is how much its values may grow before it could pass MaxTable.
	room int
}

// Unpack starts from rec. It reports false unless rec is live and not split.
func (u *Unpacked) Unpack(rec Record) bool {
	u.content = rec.whole().Open()
	u.rows = slices.AppendSeq(u.rows[:0], u.content.Fields.Rows())
	const rowGrowth = 20 // of its stamp and of its value's length, at most
	u.room = MaxTable - len(u.content.Fields) - rowGrowth*len(u.rows)
	return u.content.Live
}

// A Permit stands for the checks that an edit passed, but for those of its stamp.
// It holds for edits with the same context, holder, addresses and signers, that
// no ruling or recovery touches, while the upper layers stay as they are.
type Permit struct{ write Write }

// Amend is Write for an edit that succeeds on all of the record, and is no order.
// For any other change it does nothing, and reports false.
func (e *Editor) Amend(up Upper, a *Act, op *entry.RecordOp, u *Unpacked) (Permit, bool) {
	var out Outcome
	if op.Action != entry.CodeEditRecord || !e.permit(up, a, op, &out) || out.Order || !e.covers(a, op) {
		return Permit{}, false
	}
	p := Permit{a.write(out.Order)}
	return p, u.Repeat(p, a.Index, a.Stamp, op.Fields)
}

// Repeat is Amend for an edit for which p holds.
func (u *Unpacked) Repeat(p Permit, index uint64, stamp entry.Stamp, edits entry.Fields) bool {
	if early(index, stamp) || late(index, stamp) || !u.content.Floor.Less(stamp) || !u.put(edits, stamp) {
		return false
	}
	u.content.Last = Write{index, p.write.Signer, p.write.Order}
	return true
}

// put writes all of the edits, if each has a row with a lower stamp and there is
// room for them, or else none.
func (u *Unpacked) put(edits entry.Fields, stamp entry.Stamp) bool {
	type write struct {
		row   *Field
		value []byte
	}
	writes, rows, room := make([]write, 0, 4), u.rows, u.room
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
		room -= len(value) - len(rows[0].Value)
	}
	if room < 0 {
		return false
	}
	u.room = room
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
