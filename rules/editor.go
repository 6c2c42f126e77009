package rules

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math/bits"
	"sort"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// Editor is the record layer. Each method maps one record to its next value,
// so different records can be replayed side by side. A result is valid until
// the Editor's next call, and must not be passed to it. The zero Editor is ready.
type Editor struct {
	pieces []Piece
	cells  []byte
	held   []number.Range
	out    []byte
	// meta is that of the change in hand.
	meta *Meta
}

// Write applies a record change to old, the record that op names.
func (e *Editor) Write(up Upper, a *Act, op *entry.RecordOp, old Record) (Record, Outcome) {
	var out Outcome
	if !e.permit(up, a, op, &out) {
		return old, out
	}
	var rank rank
	if out.Order {
		rank, a = rankOf(up, up, a)
	}
	e.meta = up.Meta()
	rec := e.writePermitted(a, op, old, &out)
	if out.Effect {
		rank.remember(up)
	}
	return rec, out
}

func (e *Editor) writePermitted(a *Act, op *entry.RecordOp, old Record, out *Outcome) Record {
	if rec, ok := e.writeWhole(a, op, old, out.Order); ok {
		out.Effect = true
		return rec
	}
	var one [1]number.Range
	return e.rewrite(op.Name, old, a.addresses(op.Addresses, one[:0]), a.Index, func(p Piece) {
		used := len(e.cells)
		cell, fresh := e.written(op.Action, op.Name.Kind, op.Fields, a.Stamp, a.write(out.Order), p.Cell)
		for part, held := range partition(p.Range, e.held) {
			switch {
			case !fresh:
				out.miss(part, Superseded)
			case !held:
				out.miss(part, NotHeld)
			case cell == nil:
				out.miss(part, NoRecord)
			default:
				out.Effect, used = true, len(e.cells)
				e.keep(Piece{part, cell})
				continue
			}
			e.keep(Piece{part, p.Cell})
		}
		// Any holder can name a record with many pieces, so a cell that none of them takes is let go.
		e.cells = e.cells[:used]
	})
}

// permit makes the checks that do not read the record, and sets e.held.
func (e *Editor) permit(up Upper, a *Act, op *entry.RecordOp, out *Outcome) bool {
	if !out.screenRecordChange(up, a, op) {
		return false
	}
	e.held = up.Held(op.Holder, op.Addresses, e.held[:0])
	return true
}

func (o *Outcome) screenRecordChange(up Upper, a *Act, op *entry.RecordOp) bool {
	o.Fault = a.screen(up.Meta())
	if o.Fault == None && late(a.Index, a.Stamp) {
		o.Fault = Expired
	}
	return o.Fault == None && o.authorize(up, a, op.Holder, op)
}

// IsJudgedByNumber reports whether Write will read the record and the holdings. If not, the
// change fails as a whole, and a caller need not fetch them.
func IsJudgedByNumber(up Upper, a *Act, op *entry.RecordOp) bool {
	return new(Outcome).screenRecordChange(up, a, op)
}

// covers reports whether a permitted change may write all of its record.
func (e *Editor) covers(a *Act, op *entry.RecordOp) bool {
	return op.Addresses == op.Name.Range && len(a.Barred) == 0 && len(e.held) == 1 && e.held[0].Contains(op.Addresses)
}

// writeWhole is a shortcut through rewrite for nearly every change: one that
// succeeds on all of a record that was never split.
func (e *Editor) writeWhole(a *Act, op *entry.RecordOp, old Record, order bool) (Record, bool) {
	if !e.covers(a, op) {
		return nil, false
	}
	return e.WriteWhole(old, op.Action, op.Name.Kind, op.Fields, a.Stamp, a.write(order), e.meta)
}

// WriteWhole is Write for a change that is known to be permitted at every number of its record's
// name. It reports false if the record is split, or if the change does not succeed.
func (e *Editor) WriteWhole(old Record, action entry.Code, kind entry.Kind, fields entry.Fields, stamp entry.Stamp, w Write, meta *Meta) (Record, bool) {
	was := old.whole()
	if len(was) == 0 && len(old) > 0 || meta.bars(kind, fields) {
		return nil, false
	}
	e.meta = meta
	e.beginWhole()
	if action == entry.CodeEditRecord && !MayEmpty(kind, fields) && !MayDisplace(kind, fields) && e.editQuickly(was, fields, stamp, w) {
		return e.endWhole(), true
	}
	cell, fresh := e.written(action, kind, fields, stamp, w, was)
	if !fresh || cell == nil {
		return nil, false
	}
	return e.endWhole(), true
}

// wholeHead is the room for what precedes the cell of a record that is not split. That
// is written once the cell's length is known, to save a copy.
const wholeHead = 1 + binary.MaxVarintLen64

func (e *Editor) beginWhole() {
	var room [wholeHead]byte
	e.cells = append(e.cells[:0], room[:]...)
}

func (e *Editor) endWhole() Record {
	size := uint64(len(e.cells) - wholeHead)
	rec := e.cells[wholeHead-1-(bits.Len64(size)+6)/7:]
	binary.PutUvarint(rec[1:], size)
	return rec
}

// written is the cell that a change makes of old, or nil if it edits what is not
// there. fresh is false if its stamp is too low.
func (e *Editor) written(action entry.Code, kind entry.Kind, fields entry.Fields, stamp entry.Stamp, w Write, old Cell) (cell Cell, fresh bool) {
	if e.meta.bars(kind, fields) {
		return nil, false
	}
	if MayDisplace(kind, fields) && old.Live() && e.meta.movesAside() {
		old = movedAside(old, fields, action == entry.CodeCreateRecord) // a change that replaces the cell drops the copies too
	}
	switch {
	case action == entry.CodeEditRecord && kind == entry.KindHolding && e.meta.since5():
		return e.editedHolding(old, fields, stamp, w)
	case action == entry.CodeEditRecord:
		return e.edited(old, fields, stamp, w)
	case fields.HasMergeFlag() && e.meta.since5():
		return e.merged(kind, fields, stamp, w, old)
	}
	return e.replaced(action, fields, stamp, w, old)
}

// replaced is written for a creation or a deletion.
func (e *Editor) replaced(action entry.Code, fields entry.Fields, stamp entry.Stamp, w Write, old Cell) (cell Cell, fresh bool) {
	start := len(e.cells)
	if action == entry.CodeCreateRecord {
		e.cells = appendTable(appendLive(e.cells, stamp, false, w), fields)
	} else {
		e.cells = appendTombstone(e.cells, stamp)
		if e.meta.since4() { // which names the deleter
			e.cells = appendWriter(e.cells, w)
		}
	}
	floor, _, table := old.parts()
	return e.cells[start:], table.highest(floor).Less(stamp)
}

// edited is written for an edit.
func (e *Editor) edited(old Cell, edits entry.Fields, stamp entry.Stamp, w Write) (cell Cell, fresh bool) {
	floor, _, fields := old.parts()
	fresh = floor.Less(stamp)
	if !fresh || !old.Live() {
		return nil, fresh
	}
	start := len(e.cells)
	e.cells, fresh = fields.appendEdited(appendLive(e.cells, floor, old.imported(), w), edits, stamp)
	return e.cells[start:], fresh
}

// Drop removes a record from the addresses that the transfer at index moved.
// The tombstone has the record's own highest stamp, and cells written since
// index stay, so the result is the same however late Drop is called.
func (e *Editor) Drop(name entry.Name, old Record, moved []number.Range, index uint64) Record {
	return e.rewrite(name, old, moved, index, func(p Piece) {
		if was, start := p.Cell.Open(), len(e.cells); was.Live && was.Last.Index < index {
			e.cells = appendTombstone(e.cells, was.highest())
			p.Cell = e.cells[start:]
		}
		e.keep(p)
	})
}

// Import creates a record from the import chunk at index, where it has no cell.
func (e *Editor) Import(item entry.Imported, old Record, index uint64) Record {
	appendCell := func() {
		e.cells = appendTable(appendLive(e.cells, entry.Stamp{Seen: index}, true, Write{Index: index}), item.Fields)
	}
	if len(old) == 0 {
		e.beginWhole()
		appendCell()
		return e.endWhole()
	}
	return e.rewrite(item.Name, old, []number.Range{item.Name.Range}, 0, func(p Piece) {
		if start := len(e.cells); len(p.Cell) == 0 {
			appendCell()
			p.Cell = e.cells[start:]
		}
		e.keep(p)
	})
}

// Prune drops the tombstones that have expired by the change at index.
func (e *Editor) Prune(name entry.Name, old Record, index uint64) Record {
	return e.rewrite(name, old, nil, index, nil)
}

// rewrite copies old, handing the parts within addresses, cell or no cell, to
// change, which must keep what they become. It drops expired tombstones.
func (e *Editor) rewrite(name entry.Name, old Record, addresses []number.Range, index uint64, change func(Piece)) Record {
	e.pieces = e.pieces[:0]
	e.cells = e.cells[:0]
	e.out = e.out[:0]
	visit := func(p Piece) {
		for part, inside := range partition(p.Range, addresses) {
			if inside {
				change(Piece{part, p.Cell})
			} else {
				e.keep(Piece{part, p.Cell})
			}
		}
	}
	rest, more := name.Range, true
	for p := range old.Pieces(name) {
		if gap, ok := rest.Below(p.Range); ok {
			visit(Piece{Range: gap})
		}
		visit(p)
		rest, more = rest.Above(p.Range)
	}
	if more {
		visit(Piece{Range: rest})
	}
	for _, p := range e.pieces {
		if !p.Cell.Live() && p.Cell.expiry() <= Period(index) {
			continue
		}
		e.out = codec.AppendBool(e.out, p.Range != name.Range)
		if p.Range != name.Range {
			e.out = p.Range.Append(e.out)
		}
		e.out = codec.AppendBytes(e.out, p.Cell)
	}
	return e.out
}

// keep adds the next piece of the result, joined to the last if they are alike.
func (e *Editor) keep(p Piece) {
	if n := len(e.pieces) - 1; n >= 0 && e.pieces[n].Range.Abuts(p.Range) && bytes.Equal(e.pieces[n].Cell, p.Cell) {
		e.pieces[n].Range.Last = p.Range.Last
	} else if len(p.Cell) > 0 {
		e.pieces = append(e.pieces, p)
	}
}

// partition yields the parts of r in order, and whether each lies within set,
// whose ranges are of its family, sorted and disjoint. It passes over those that r does not meet, since
// a caller may ask about each of as many pieces as set has ranges.
func partition(r number.Range, set []number.Range) iter.Seq2[number.Range, bool] {
	return func(yield func(number.Range, bool) bool) {
		rest := r
		first := sort.Search(len(set), func(i int) bool { return !set[i].Last.Less(r.First) })
		for _, s := range set[first:] {
			if s.Contains(rest) {
				yield(rest, true)
				return
			}
			inside, ok := rest.Intersect(s)
			if !ok {
				break
			}
			if below, ok := rest.Below(s); ok && !yield(below, false) {
				return
			}
			rest, ok = rest.Above(s)
			if !yield(inside, true) || !ok {
				return
			}
		}
		yield(rest, false)
	}
}
