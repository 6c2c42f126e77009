package rules

import (
	"encoding/binary"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

const (
	// Window is how many entries after its stamp's Seen a record change stays valid.
	Window = 1 << 22

	periodBits = 16
)

// Period is the unit of log length in which tombstones expire.
func Period(index uint64) uint64 { return index >> periodBits }

// Record is everything under one name: a Cell for each of its addresses, as the
// fewest pieces, in ascending order. A piece is 0 if it is the name's whole
// range, or else 1 and its range; then the cell's length and the cell.
// Addresses that have no cell are left out.
type Record []byte

// Piece is a run of a record's addresses that have the same cell.
type Piece struct {
	Range number.Range
	Cell  Cell
}

// Pieces yields the record's pieces, tombstones included. It stops early, and
// never panics, on bytes that are not a record.
func (rec Record) Pieces(name entry.Name) iter.Seq[Piece] {
	return func(yield func(Piece) bool) {
		for r := codec.NewReader(rec); r.Len() > 0; {
			p := Piece{Range: name.Range}
			if r.Bool() {
				p.Range = r.Range()
			}
			p.Cell = r.Bytes()
			if len(p.Cell) == 0 || !name.Range.Contains(p.Range) || !yield(p) {
				return
			}
		}
	}
}

// whole is the one cell of a record that is not split, or else empty.
func (rec Record) whole() Cell {
	if start, end := codec.BytesAt(rec, 1); end <= len(rec) && rec[0] == 0 {
		return Cell(rec[start:end])
	}
	return nil
}

// LastWrite reports whether the record is live and not split, and then its last write.
func (rec Record) LastWrite() (last Write, ok bool) {
	cell := rec.whole()
	_, last, _ = cell.parts()
	return last, cell.Live()
}

// Expiry is the first period in which one of the record's tombstones is
// dropped. It reports false if the record has none.
func (rec Record) Expiry(name entry.Name) (period uint64, ok bool) {
	if rec.whole().Live() {
		return 0, false
	}
	for p := range rec.Pieces(name) {
		if !p.Cell.Live() && (!ok || p.Cell.expiry() < period) {
			period, ok = p.Cell.expiry(), true
		}
	}
	return period, ok
}

// Cell is a record at one address: a byte of flags, the floor stamp, the index and
// four signer bytes of its last write, and a Table. A tombstone has no Table, and
// a write only if a delete-record of version 4 left it. The empty Cell is an address where the record never was.
type Cell []byte

const (
	cellLive     = 1
	cellImported = 2
	cellOrder    = 4
)

// Content is a decoded Cell.
type Content struct {
	Live bool
	// Imported stays set until the holder creates the record afresh.
	Imported bool
	// Floor is the stamp of the creation or removal.
	Floor  entry.Stamp
	Last   Write
	Fields Table
}

// Live reports whether the record exists at the address.
func (c Cell) Live() bool { return len(c) > 0 && c[0]&cellLive != 0 }

// Open decodes c. Fields aliases it.
func (c Cell) Open() Content {
	floor, last, fields := c.parts()
	return Content{Live: c.Live(), Imported: c.imported(), Floor: floor, Last: last, Fields: fields}
}

func (c Cell) imported() bool { return len(c) > 0 && c[0]&cellImported != 0 }

// parts is Open with results that fit in registers.
func (c Cell) parts() (floor entry.Stamp, last Write, fields Table) {
	floor, at := readStamp(c, 1)
	if at < len(c) {
		last.Order = c[0]&cellOrder != 0
		last.Index, at = codec.UintAt(c, at)
		if at+4 <= len(c) {
			last.Signer = binary.BigEndian.Uint32(c[at:])
			fields = Table(c[at+4:])
		}
	}
	return floor, last, fields
}

// expiryOf is the first period in which every valid stamp of a record change exceeds this one.
func expiryOf(stamp entry.Stamp) uint64 { return Period(stamp.Seen) + Period(Window) + 1 }

func (c Cell) expiry() uint64 { return expiryOf(c.Open().Floor) }

func (c Content) highest() entry.Stamp { return c.Fields.highest(c.Floor) }

func appendTombstone(b []byte, floor entry.Stamp) []byte { return floor.Append(append(b, 0)) }

// appendLive appends the part of a live cell that precedes its table.
func appendLive(b []byte, floor entry.Stamp, imported bool, last Write) []byte {
	flags := byte(cellLive)
	if imported {
		flags |= cellImported
	}
	if last.Order {
		flags |= cellOrder
	}
	return appendWriter(floor.Append(append(b, flags)), last)
}

func appendWriter(b []byte, last Write) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(b, last.Index), last.Signer)
}
