package model

import (
	"fmt"
	"maps"
)

// A Whole is the measure of a whole record.
type Whole struct {
	Size, Pieces int
	Extents      int
	Deleted      int // the pieces that are tombstones which name the entry that wrote them
}

func tooManyParts(before, after Whole) bool {
	return after.Size > 131072 && after.Size > before.Size && (after.Pieces > before.Pieces || after.Size > after.Allowance())
}

// Allowance is the size up to which the record may grow without gaining a piece.
func (w Whole) Allowance() int { return min(131072+2048*(w.Extents-1-w.Deleted), 2097152) }

type recordPiece struct {
	Range
	Cell
}

// recordPieces returns the pieces under n, less those that are left out at index.
func (s *State) recordPieces(n Name, index uint64) (pieces []recordPiece) {
	for _, atom := range s.Atoms.In(n.Range) {
		c, exists := s.Cells[Place{n, atom}]
		if !exists || c.leftOut(index) {
			continue
		}
		if last := len(pieces) - 1; last >= 0 && pieces[last].precedes(atom) && pieces[last].same(c) {
			pieces[last].Last = atom.Last
		} else {
			pieces = append(pieces, recordPiece{atom, c})
		}
	}
	return pieces
}

// Whole measures the cells under n, less those that are left out at index.
func (s *State) Whole(n Name, index uint64) (w Whole) {
	pieces := s.recordPieces(n, index)
	var live Atoms
	for _, p := range pieces {
		w.Size += 1 + width(uint64(p.length())) + p.length()
		if p.Range != n.Range {
			w.Size += len(p.append(nil))
		}
		if p.Live {
			live = append(live, p.Range)
		} else if p.Write != (Write{}) {
			w.Deleted++
		}
	}
	w.Pieces, w.Extents = len(pieces), len(live.Runs())
	return w
}

// MarkerField returns the field that a marker must name in this object.
func (o Object) MarkerField() string {
	field := "sync-marker"
	for n := 2; o.Fields[field].Value != ""; n++ {
		field = fmt.Sprint("sync-marker-", n)
	}
	return field
}

func (s *State) isMarker(c *Change) bool {
	if s.Version < 7 || c.Op != EditRecord {
		return false
	}
	for _, atom := range s.Atoms.In(c.Numbers) {
		cell := s.Cells[Place{c.Name, atom}]
		if !cell.Live || !maps.Equal(c.Fields, map[string]string{cell.MarkerField(): ""}) {
			return false
		}
		for _, other := range s.Atoms.In(c.Name.Range) {
			beside := !c.Numbers.Contains(other) && (other.precedes(atom) || atom.precedes(other))
			if beside && cell.same(s.Cells[Place{c.Name, other}]) {
				return false // the change cuts a piece
			}
		}
	}
	s.Met[Case{What: "a marker"}]++
	return true
}

// same reports whether two cells have the same bytes.
func (c Cell) same(d Cell) bool {
	return c.Live == d.Live && c.Imported == d.Imported && c.Write == d.Write && c.Floor == d.Floor && maps.Equal(c.Fields, d.Fields)
}

// length is that of the value cell in docs/spec/state.md.
func (c Cell) length() int {
	n := 1 + width(c.Floor.Seen) + width(c.Floor.Seq)
	if c.Live || c.Write != (Write{}) {
		n += width(c.Write.Index) + 4
	}
	return n + c.size()
}
