package model

import "slices"

func (s *State) applyByNumber(a Act) Outcome {
	withdrew := func(party Hash) bool { return s.withdrew(a, party, a.ID) }
	if a.Op == Move && (withdrew(a.Holder) || withdrew(a.Buyer)) {
		return Outcome{Fault: withdrawn}
	}
	misses, renamed, applied := map[Range]Fault{}, map[int]int{}, false
	for _, atom := range s.Atoms.In(a.Numbers) {
		if slices.Contains(a.barred, atom) {
			continue
		}
		d := s.displace(a.Change, s.Cells[Place{a.Name, atom}])
		f := s.faultAt(a, atom, d.now)
		s.meetDisplacement(a, d, f)
		if f != none {
			misses[atom] = f
		} else {
			s.effectAt(a, atom, d.now, renamed)
			s.dropSets(a, atom)
			applied = true
		}
	}
	s.writeSubjects(a, applied)
	return Outcome{Misses: misses}
}

func (s *State) faultAt(a Act, atom Range, cell Cell) Fault {
	h, held := s.Holdings[atom]
	var fresh bool
	switch a.Op {
	case AddNumbers:
		fresh = !held
	case Move:
		fresh = !held || a.rank.judged.exceeds(h.Stamp)
	case AddEvidence:
		fresh = !held || a.rank.judged.exceeds(h.Stamp) && !h.HasEvidence(a.Hash)
	case EditRecord:
		fresh = cell.freshFor(a.rank.judged, a.Fields)
	case CreateRecord, DeleteRecord:
		fresh = a.rank.judged.exceeds(cell.highest())
		if s.mergesInto(a.Change, cell) {
			fresh = cell.freshFor(a.rank.judged, a.Fields)
		}
	}
	switch {
	case !fresh, s.writesOldSets(a.Change):
		return superseded
	case a.Op != AddNumbers && (!held || h.Holder != a.Holder):
		return notHeld
	case a.Op == EditRecord && !cell.Live && !s.editsHolding(a.Change):
		return noRecord
	}
	return none
}

// HasEvidence reports whether the holding has this document.
func (h Holding) HasEvidence(hash Hash) bool {
	return slices.ContainsFunc(h.Evidence, func(d Document) bool { return d.Hash == hash })
}

// piece returns the new piece for what one change takes from an old one.
func (s *State) piece(renamed map[int]int, old int) int {
	if renamed[old] == 0 {
		s.pieces++
		renamed[old] = s.pieces
	}
	return renamed[old]
}

func (s *State) effectAt(a Act, atom Range, old Cell, renamed map[int]int) {
	switch a.Op {
	case AddNumbers:
		s.Holdings[atom] = Holding{Holder: Pool, Stamp: a.rank.judged, Piece: s.piece(renamed, 0), Write: s.write(a)}
	case Move:
		var evidence []Document
		for _, hash := range a.evidence {
			evidence = append(evidence, Document{a.At, hash})
		}
		s.Holdings[atom] = Holding{Holder: a.Buyer, Stamp: a.rank.moved, Evidence: evidence, Piece: s.piece(renamed, 0), Write: s.write(a)}
		for p, cell := range s.Cells {
			if kept := p.Name.Assignment && a.Flag; p.Atom == atom && cell.Live && !kept {
				s.Cells[p] = Cell{Object: Object{Floor: cell.highest()}}
			}
		}
	case AddEvidence:
		h := s.Holdings[atom]
		h.Evidence, h.Piece = append(slices.Clone(h.Evidence), Document{a.At, a.Hash}), s.piece(renamed, h.Piece)
		s.Holdings[atom] = h
	default:
		s.Cells[Place{a.Name, atom}] = s.written(a, old)
	}
}

// period is the first in which a tombstone with this floor is left out.
func (s Stamp) period() uint64 { return s.Seen>>16 + 65 }

func (s Stamp) leftOut(index uint64) bool { return s.period() <= index>>16 }
func (c Cell) leftOut(index uint64) bool  { return !c.Live && c.Floor.leftOut(index) }

// prune leaves out the tombstones, heads and waiting pages that cannot matter after the change at index.
func (s *State) prune(index uint64) {
	s.pruneSets(index)
	for p, cell := range s.Cells {
		if cell.leftOut(index) {
			delete(s.Cells, p)
			s.Expired++
		}
	}
}
