package replica

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// maxEarlierReads bounds how long one change to a record of many parts keeps the lock while the disk is read.
const maxEarlierReads = 64

// earlierChanges is rules.Act.Logged for one admission, during which the caller holds m.mu.
// It asks no peer, and reads the disk only in a wide change's turn.
type earlierChanges struct {
	m                 *admitter
	inTurn, needsTurn bool
	read              map[uint64]*entry.Change
}

func (e *earlierChanges) at(index uint64) *entry.Change {
	if b := e.m.unsavedAt(index); b != nil {
		c, _ := entry.ParseChange(b) // nil for any other entry
		return c
	}
	e.needsTurn = !e.inTurn
	if c, known := e.read[index]; known || e.needsTurn || len(e.read) == maxEarlierReads {
		return c
	}
	if e.read == nil {
		e.read = map[uint64]*entry.Change{}
	}
	entries, _ := e.m.entries.Local().Read(index, 1, new(segment.Buffer)) // one that is not at hand is nil
	e.read[index], _ = entry.ParseChange(entries[0])
	return e.read[index]
}

// unsavedAt returns an entry of the draft or of an open round, or nil. The caller holds m.mu.
func (m *admitter) unsavedAt(index uint64) []byte {
	if first := m.sealed.size(); index >= first && index-first < uint64(len(m.next.entries)) {
		return m.next.entries[index-first]
	}
	for _, p := range m.openRounds() {
		if p.round != nil && index >= p.round.from.Size && index < p.size() {
			return p.round.entries[index-p.round.from.Size]
		}
	}
	return nil
}
