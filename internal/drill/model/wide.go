package model

// This is a trial of a rule that the manual does not have. A change whose numbers meet
// over Wide holdings, or pieces of its record, or that would leave its record in more, fails whole.

const tooWide = limitedKey + 1

func (s *State) tooWide(a Act) bool {
	if s.Wide == 0 || a.Numbers.Family == 0 {
		return false
	}
	holdings := map[int]bool{}
	for _, atom := range s.Atoms.In(a.Numbers) {
		if h, held := s.Holdings[atom]; held {
			holdings[h.Piece] = true
		}
	}
	if len(holdings) > s.Wide || a.Op < CreateRecord {
		return len(holdings) > s.Wide
	}
	unbounded := *s
	unbounded.Wide = 0
	after, _ := unbounded.Trial(a)
	meets := func(p recordPiece) bool { return len(s.Atoms.In(p.Range).In(a.Numbers)) > 0 }
	return Count(s.recordPieces(a.Name, a.At), meets) > s.Wide || len(after.recordPieces(a.Name, a.At)) > s.Wide
}
