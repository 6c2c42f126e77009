package model

import "maps"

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

// Whole measures the cells under n, less those that are left out at index.
func (s *State) Whole(n Name, index uint64) (w Whole) {
	type piece struct {
		Range
		Cell
	}
	var pieces []piece
	var live Atoms
	for _, atom := range s.Atoms.In(n.Range) {
		c, exists := s.Cells[Place{n, atom}]
		if !exists || c.leftOut(index) {
			continue
		}
		if c.Live {
			live = append(live, atom)
		}
		if last := len(pieces) - 1; last >= 0 && pieces[last].precedes(atom) && pieces[last].same(c) {
			pieces[last].Last = atom.Last
		} else {
			pieces = append(pieces, piece{atom, c})
		}
	}
	for _, p := range pieces {
		w.Size += 1 + width(uint64(p.length())) + p.length()
		if p.Range != n.Range {
			w.Size += len(p.append(nil))
		}
		if !p.Live && p.Write != (Write{}) {
			w.Deleted++
		}
	}
	w.Pieces, w.Extents = len(pieces), len(live.Runs())
	return w
}

// same reports whether two cells have the same bytes.
func (c Cell) same(d Cell) bool {
	return c.Live == d.Live && c.Imported == d.Imported && c.Write == d.Write && c.Floor == d.Floor && maps.Equal(c.Fields, d.Fields)
}

// length is that of the value cell in docs/state.md.
func (c Cell) length() int {
	n := 1 + width(c.Floor.Seen) + width(c.Floor.Seq)
	if c.Live || c.Write != (Write{}) {
		n += width(c.Write.Index) + 4
	}
	return n + c.size()
}
