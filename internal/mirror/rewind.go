package mirror

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/witness/gate"
)

// rewind sets the log aside as a dead branch and goes on from its first size
// entries, or fewer. The log key asks for it, so it must cost nothing that this
// epoch has cosigned or inherited.
func (m *Mirror) rewind(origin string, size uint64) (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(origin); err != nil {
		return 0, err
	}
	if err := m.ready(); err != nil {
		return 0, err
	}
	log, g := m.archive.Log, m.store.State()
	if size >= log.Size() {
		return log.Size(), nil
	}
	// An epoch's head counts only if it is held: a dead branch may part before its end.
	keep := m.saved.Load()
	if hasCosigned(g) || m.holds(g.Last) {
		keep = max(keep, g.Last.Size)
	}
	if m.holds(m.notes.Witnessed) {
		keep = max(keep, m.notes.Witnessed.Size)
	}
	if size < keep {
		return 0, gate.Refuse(http.StatusForbidden, "the first %d entries are cosigned or in the epoch's head, and stay", keep)
	}
	branch, err := m.setAside()
	if err != nil {
		return 0, fmt.Errorf("keeping the dead branch: %w", err)
	}
	m.config.Logger.Warn("leaving a dead branch, which is kept as evidence", "from", log.Size(), "to", size, "branch", branch)
	if err = log.Truncate(size); err != nil { // Damage may have spoiled the chunk that the cut falls in.
		m.config.Logger.Warn("rewinding further, to the start of a chunk", "error", err)
		err = log.Truncate(size - size%segment.ChunkSize)
	}
	m.spared = min(m.spared, log.Size())
	m.erasures = slices.DeleteFunc(m.erasures, func(e erasure) bool { return e.index >= log.Size() })
	return log.Size(), err
}

// setAside clones the archive into the next free directory under branches.
func (m *Mirror) setAside() (string, error) {
	dir := filepath.Join(m.config.Dir, branchesDir)
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	unfinished := filepath.Join(dir, ".new")
	if err := os.RemoveAll(unfinished); err != nil {
		return "", err
	}
	others, err := os.ReadDir(dir)
	if err != nil {
		return "", err
	}
	if err := m.archive.Log.Seal(); err != nil { // Now the log's files hold still.
		return "", err
	}
	if err := archive.Clone(m.config.Dir, unfinished); err != nil {
		return "", err
	}
	// Its documents are the mirror's own. A second link would outlive an order to erase one.
	if err := os.RemoveAll(archive.DocumentDir(unfinished)); err != nil {
		return "", err
	}
	branch := filepath.Join(dir, fmt.Sprintf("%03d-before-epoch-%d", len(others)+1, m.epoch.Number))
	return branch, durable.Rename(unfinished, branch)
}
