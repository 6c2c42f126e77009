package mirror

import (
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/signers"
)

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
	return index < m.saved.Load() && c.Context == epoch.Context && signers.Quorum(epoch, signers.Of(c))
}
