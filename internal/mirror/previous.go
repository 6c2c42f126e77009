package mirror

import (
	"net/http"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/signers"
	"meridian.example/cadastre/internal/witness/gate"
	"meridian.example/cadastre/trust"
)

// judge checks that a quorum of this epoch's witnesses cosigned s, and reports
// whether a quorum of mirrors did too.
func (m *Mirror) judge(s *checkpoint.Signed) (full bool, err error) {
	if _, err := m.epoch.CheckLog(s); err != nil {
		return false, gate.Refuse(http.StatusForbidden, "%v", err)
	}
	count := map[trust.Role]int{}
	for _, line := range m.epoch.Cosignatures(s) {
		_, role := m.epoch.Cosigner(line.Name)
		count[role]++
	}
	if need := m.epoch.Config.Witnesses.Quorum; count[trust.Witness] < need {
		return false, gate.Refuse(http.StatusForbidden, "%d witnesses cosigned the checkpoint, and %d must", count[trust.Witness], need)
	}
	return count[trust.Mirror] >= m.epoch.Config.Mirrors.Quorum, nil
}

func (m *Mirror) remember(s *checkpoint.Signed, full bool) {
	m.witnessed = max(m.witnessed, s.Size)
	if full && s.Size > m.full.Size {
		m.full = s.Tree
		m.markSaved()
	}
}

// addCosigned stores a checkpoint that the witnesses cosigned, if it is news.
func (m *Mirror) addCosigned(s *checkpoint.Signed) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.follow(); err != nil {
		return err
	}
	if _, err := m.store.Chain().EpochOf(s.Origin); err != nil {
		return gate.Refuse(http.StatusNotFound, "%v", err)
	}
	if s.Origin != m.epoch.Origin || s.Size < m.full.Size {
		return nil
	}
	if s.Size == m.full.Size {
		m.freshen(s)
		return nil
	}
	full, err := m.judge(s)
	switch {
	case err != nil:
		return err
	case full:
		err = m.archive.PutCheckpoint(s.Bytes())
	case s.Size > m.witnessed:
		err = durable.WriteFile(filepath.Join(m.config.Dir, witnessedFile), s.Bytes(), 0o644)
	}
	if err != nil {
		return err
	}
	m.remember(s, full)
	return m.eraseSaved()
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

// markSaved raises m.saved to m.full, once the log holds that.
func (m *Mirror) markSaved() {
	if m.full.Size > m.saved.Load() && m.holds(m.full) {
		m.saved.Store(m.full.Size)
	}
}

// An erasure is an entry that asks for a document to be erased.
type erasure struct {
	index  uint64
	change *entry.Change
	key    document.Key
}

// eraseSaved carries out the trustees' orders among the erasures now saved.
func (m *Mirror) eraseSaved() error {
	var keys []document.Key
	done := 0
	for ; done < len(m.erasures) && m.erasures[done].index < m.saved.Load(); done++ {
		if e := m.erasures[done]; m.erases(e.index, e.change) {
			keys = append(keys, e.key)
		}
	}
	err := m.archive.Documents.Erase(keys...)
	if err == nil {
		m.erasures = slices.Delete(m.erasures, 0, done)
	}
	return err
}

// erases reports whether the erasure at index is a saved order of the trustees.
// A holder's word is not enough here: its key may be the one that was stolen.
func (m *Mirror) erases(index uint64, c *entry.Change) bool {
	epoch := signers.EpochAt(m.store.Chain(), index)
	return index < m.saved.Load() && c.Context == epoch.Context && signers.Order(epoch, signers.Of(c))
}
