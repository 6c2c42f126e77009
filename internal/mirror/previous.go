package mirror

import (
	"net/http"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/mirror/proof"
	"meridian.example/cadastre/internal/witness/gate"
)

// checkWitnessed checks that a quorum of this epoch's witnesses cosigned s.
func (m *Mirror) checkWitnessed(s *checkpoint.Signed) (proof.Note, error) {
	tally, err := m.epoch.Tally(s)
	if err != nil {
		return proof.Note{}, gate.Refuse(http.StatusForbidden, "%v", err)
	}
	if !tally.Witnessed {
		return proof.Note{}, gate.Refuse(http.StatusForbidden, "%d witnesses cosigned the checkpoint, and %d must", len(tally.Witnesses), m.epoch.Config.Witnesses.Quorum)
	}
	return proof.Note{Signed: tally.Note, Full: tally.Full}, nil
}

// keep makes a note durable, after the entries that it covers.
func (m *Mirror) keep(n proof.Note) error {
	if n.Full {
		return m.archive.PutCheckpoint(n.Bytes())
	}
	return m.archive.PutWitnessed(n.Bytes())
}

// loadNotes starts an epoch's proofs from those on disk. The leader sends again
// any that is lost.
func (m *Mirror) loadNotes() {
	m.notes = proof.New(m.epoch.Record.Head)
	m.spared = 0
	for _, file := range [][]byte{m.archive.Checkpoint(), archive.ReadWitnessed(m.config.Dir)} {
		s, err := checkpoint.Parse(file)
		if err != nil {
			continue
		}
		if n, err := m.checkWitnessed(s); err == nil {
			_ = m.notes.Show(n, m.holds, func(proof.Note) error { return nil }) // It is kept already.
		}
	}
	m.saved.Store(0)
	m.markSaved()
}

// addCosigned stores a checkpoint that the witnesses cosigned, if it is news.
func (m *Mirror) addCosigned(s *checkpoint.Signed) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
		return err
	}
	if _, err := m.store.Chain().EpochOf(s.Origin); err != nil {
		return gate.Refuse(http.StatusNotFound, "%v", err)
	}
	if s.Origin != m.epoch.Origin || s.Size < m.notes.Full.Size {
		return nil
	}
	if s.Size == m.notes.Full.Size {
		m.freshen(s)
		return nil
	}
	n, err := m.checkWitnessed(s)
	if err != nil {
		return err
	}
	if s.Size <= m.archive.Log.Size() && !m.holds(s.Tree) {
		return gate.Refuse(http.StatusUnprocessableEntity, "the checkpoint of size %d is of another branch than the entries held", s.Size)
	}
	if err := m.notes.Show(n, m.holds, m.keep); err != nil {
		return err
	}
	m.markSaved()
	return m.eraseSaved()
}

// checkProof refuses to go more than one round beyond the witnesses, or without
// documents that were spared on the word of another branch's checkpoint.
func (m *Mirror) checkProof(last, next checkpoint.Tree) error {
	if err := m.notes.Review(m.holds, m.keep); err != nil {
		return err
	}
	if !m.notes.Allow(last, next, m.holds) {
		return gate.Refuse(statusNeedsPrevious, "send the witnesses' cosignatures for size %d or later to %s first", last.Size, addCosignedPath)
	}
	if m.spared > m.notes.Full.Size {
		return gate.Refuse(statusNeedsPrevious, "documents up to entry %d did not come: send a fully cosigned checkpoint that holds it to %s first", m.spared-1, addCosignedPath)
	}
	return nil
}

// freshen shows s if it is the stored checkpoint, fully cosigned at a later time.
func (m *Mirror) freshen(s *checkpoint.Signed) {
	held, err := checkpoint.Parse(m.archive.Checkpoint())
	if err != nil || held.Checkpoint != s.Checkpoint || !m.epoch.ClaimedTime(s).After(m.epoch.ClaimedTime(held)) {
		return
	}
	if _, err := m.epoch.Verify(s); err == nil {
		m.archive.Freshen(s.Bytes())
	}
}

// markSaved raises m.saved to the newest fully cosigned checkpoint, once the log holds that.
func (m *Mirror) markSaved() {
	if m.notes.Full.Size > m.saved.Load() && m.holds(m.notes.Full) {
		m.saved.Store(m.notes.Full.Size)
	}
}
