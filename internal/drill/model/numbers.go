package model

import "slices"

func (s *State) applyByNumber(a act) outcome {
	withdrew := func(party Hash) bool { return s.withdrew(a, party, a.id) }
	if a.op == move && (withdrew(a.holder) || withdrew(a.buyer)) {
		return outcome{fault: withdrawn}
	}
	misses, renamed := map[Range]Fault{}, map[int]int{}
	for _, atom := range s.Atoms.in(a.numbers) {
		if slices.Contains(a.barred, atom) {
			continue
		}
		if f := s.faultAt(a, atom); f != none {
			misses[atom] = f
		} else {
			s.effectAt(a, atom, renamed)
			s.writeSubjects(a)
		}
	}
	return outcome{misses: misses}
}

func (s *State) faultAt(a act, atom Range) Fault {
	h, held := s.Holdings[atom]
	cell := s.Cells[Place{a.name, atom}]
	var fresh bool
	switch a.op {
	case addNumbers:
		fresh = !held
	case move:
		fresh = !held || a.rank.judged.exceeds(h.Stamp)
	case addEvidence:
		fresh = !held || a.rank.judged.exceeds(h.Stamp) && !slices.Contains(h.Evidence, a.hash)
	case editRecord:
		fresh = cell.freshFor(a.rank.judged, a.fields)
	case createRecord, deleteRecord:
		fresh = a.rank.judged.exceeds(cell.highest())
	}
	switch {
	case !fresh:
		return superseded
	case a.op != addNumbers && (!held || h.Holder != a.holder):
		return notHeld
	case a.op == editRecord && !cell.Live:
		return noRecord
	}
	return none
}

// piece returns the new piece for what one change takes from an old one.
func (s *State) piece(renamed map[int]int, old int) int {
	if renamed[old] == 0 {
		s.pieces++
		renamed[old] = s.pieces
	}
	return renamed[old]
}

func (s *State) effectAt(a act, atom Range, renamed map[int]int) {
	place := Place{a.name, atom}
	switch a.op {
	case addNumbers:
		s.Holdings[atom] = Holding{pool, a.rank.judged, nil, s.piece(renamed, 0)}
	case move:
		s.Holdings[atom] = Holding{a.buyer, a.rank.judged, a.evidence, s.piece(renamed, 0)}
		for p, cell := range s.Cells {
			if kept := p.Name.Assignment && a.flag; p.Atom == atom && cell.Live && !kept {
				s.Cells[p] = Cell{Object: Object{Floor: cell.highest()}}
			}
		}
	case addEvidence:
		h := s.Holdings[atom]
		h.Evidence, h.Piece = append(slices.Clone(h.Evidence), a.hash), s.piece(renamed, h.Piece)
		s.Holdings[atom] = h
	case createRecord:
		s.Cells[place] = Cell{newObject(a.rank.judged, a.fields), true}
	case editRecord:
		s.Cells[place] = Cell{s.Cells[place].with(a.rank.judged, a.fields), true}
	case deleteRecord:
		s.Cells[place] = Cell{Object: Object{Floor: a.rank.judged}}
	}
}

// prune leaves out the tombstones that cannot matter after the change at index.
func (s *State) prune(index uint64) {
	for p, cell := range s.Cells {
		if !cell.Live && cell.Floor.Seen>>16+65 <= index>>16 {
			delete(s.Cells, p)
			s.Expired++
		}
	}
}
