package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/fields"
	"meridian.example/cadastre/rules"
)

// Fields' values are over half of a batch, and all but a few in a hundred are overwritten.
// Unless it is a fact's, the rules read only a value's length. So values stay on the machine that scanned them,
// and a shard works with placeholders of the same length, which say where they are. Only
// those in its skips and its final records are ever fetched. See journal/shuffle.md.

// A placeholder is a byte that no UTF-8 text has, and a Location. Any bytes may follow.
// A value that is too short for one is sent as it is.
const (
	placeholderMark = 0xff
	placeholderSize = 8
)

// A Location is a span's number in 24 bits, and an offset in one shard's values of it. Locations sort in that order.
type Location uint64

func locationOf(span int, offset uint32) Location { return Location(span)<<32 | Location(offset) }

// Span is the number of l's span.
func (l Location) Span() int { return int(l >> 32) }

// Offset is where the value begins.
func (l Location) Offset() int { return int(uint32(l)) }

// A Blank is a placeholder in some record or change, to be overwritten with the value.
type Blank struct {
	Location
	Bytes []byte
}

func isPlaceholder(value []byte) bool {
	return len(value) >= placeholderSize && value[0] == placeholderMark
}

func appendBlank(blanks []Blank, value []byte) []Blank {
	if !isPlaceholder(value) {
		return blanks
	}
	return append(blanks, Blank{Location(le.Uint64(value) >> 8), value})
}

// AppendFieldBlanks appends the blanks among a change's fields.
func AppendFieldBlanks(blanks []Blank, fields entry.Fields) []Blank {
	for name, value, rest := fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		blanks = appendBlank(blanks, value)
	}
	return blanks
}

// AppendRecordBlanks appends the blanks in a record.
func AppendRecordBlanks(blanks []Blank, name entry.Name, record rules.Record) []Blank {
	for piece := range record.Pieces(name) {
		for field := range piece.Cell.Open().Fields.Rows() {
			blanks = appendBlank(blanks, field.Value)
		}
	}
	return blanks
}

// MayJoin reports whether a record has neighbouring pieces that could be alike if they had their values.
func MayJoin(name entry.Name, record rules.Record) bool {
	var before rules.Piece
	for piece := range record.Pieces(name) {
		if len(before.Cell) == len(piece.Cell) && before.Range.Abuts(piece.Range) && before.Cell.Open().Last == piece.Cell.Open().Last {
			a, blanksInA := masked(before.Cell)
			b, blanksInB := masked(piece.Cell)
			if (blanksInA || blanksInB) && bytes.Equal(a, b) {
				return true
			}
		}
		before = piece
	}
	return false
}

// masked returns a copy of a cell with zeros for each value that a placeholder could stand for, and whether any does.
func masked(cell rules.Cell) (_ rules.Cell, hasBlanks bool) {
	cell = slices.Clone(cell)
	for field := range cell.Open().Fields.Rows() {
		if hasBlanks = hasBlanks || isPlaceholder(field.Value); len(field.Value) >= placeholderSize {
			clear(field.Value)
		}
	}
	return cell, hasBlanks
}

// An outline stands for some fields. It has, for each, a slot for its name, the name if
// spelledOut is added to that, and the value's length. A short value follows, and so does a fact's.
const (
	nameSlots  = 128
	spelledOut = nameSlots
)

// names has the name that each slot last stood for, with its length.
type names [nameSlots]slotName

type slotName struct {
	name   []byte
	isFact bool
}

func newSlotName(name []byte) slotName { return slotName{name, fields.FactNamed(name[1:]) != 0} }

// carries reports whether an outline has the value itself.
func (n *slotName) carries(length uint64) bool { return length < placeholderSize || n.isFact }

func slotOf(name []byte) byte {
	mixed := uint32(name[0]) | uint32(name[1])<<8 | uint32(name[len(name)/2])<<16 | uint32(name[len(name)-1])<<24
	return byte(mixed * 0x9e3779b1 >> 25)
}

// outline returns that of some fields, and adds their long values to p.values.
func (p *Packer) outline(fields []byte) []byte {
	out, values := p.outlined[:0], p.values
	for len(fields) > 0 {
		name := fields[:1+int(fields[0])]
		start, end := codec.BytesAt(fields, len(name))
		slot := slotOf(name)
		if string(p.names[slot].name) == string(name) {
			out = append(out, slot)
		} else {
			p.names[slot] = newSlotName(name)
			out = append(append(out, slot+spelledOut), name...)
		}
		out = binary.AppendUvarint(out, uint64(end-start))
		if p.names[slot].carries(uint64(end - start)) {
			out = append(out, fields[start:end]...)
		} else {
			values = append(values, fields[start:end]...)
		}
		fields = fields[end:]
	}
	p.outlined, p.values = out, values
	return out
}

var errOutline = errors.New("the outline of some fields is cut short")

// expand returns the fields of an outline, with placeholders from s.next on.
func (s *Batches) expand(outline []byte) ([]byte, error) {
	fields, first := s.fields, len(s.fields)
	for at := 0; at < len(outline); {
		slot := outline[at]
		at++
		if slot >= spelledOut {
			_, end := codec.BytesAt(outline, at)
			if end > len(outline) {
				return nil, errOutline
			}
			s.names[slot-spelledOut], at = newSlotName(outline[at:end]), end
		}
		length, end := codec.UintAt(outline, at)
		name := &s.names[slot%nameSlots]
		if name.carries(length) {
			end += int(length)
		}
		if end > len(outline) || length > entry.MaxFieldValue {
			return nil, errOutline
		}
		fields, at = append(append(fields, name.name...), outline[at:end]...), end
		if !name.carries(length) {
			start := len(fields)
			fields = slices.Grow(fields, int(length))[:start+int(length)]
			le.PutUint64(fields[start:], uint64(s.next)<<8|placeholderMark)
			s.next += Location(length)
		}
	}
	s.fields = fields
	return fields[first:], nil
}
