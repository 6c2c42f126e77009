package mirror

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/node/mirror/proof"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A mirror cannot tell by itself whether what it took in an earlier epoch is in
// this epoch's head, and the log key's word for that is worth nothing. So a rewind
// takes two steps. The call only lets the sender upload again from some size. The
// log is cut where that upload first differs from it. Each package is proven to be
// in a checkpoint that extends the head, so no entry of the head can be cut.

// rivalParameter of a rewind has the root of a round that may replace another before it has its votes.
const rivalParameter = "rival"

func decodeRoot(root *checkpoint.Hash, text string) error {
	b, err := hex.DecodeString(text)
	if err == nil && len(b) != len(root) {
		err = fmt.Errorf("it has %d bytes", len(b))
	}
	copy(root[:], b)
	return err
}

// A rewinding is the log key's leave for one cut. Uploads are unsigned, so
// the cut must be the whole one, whoever sends the package that brings it about.
type rewinding struct {
	from uint64 // where an upload may start to replace entries
	// rival is the root of a round that needs no votes for the cut, or zero.
	rival checkpoint.Hash
	// agreed is how far past from the log has been seen to match each pending checkpoint.
	agreed map[checkpoint.Tree]uint64
}

// rewind lets an upload replace the entries from size on, and returns where that
// upload must start.
func (m *Mirror) rewind(origin string, size uint64, rival checkpoint.Hash) (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.writable(origin); err != nil {
		return 0, err
	}
	if err := m.ready(); err != nil {
		return 0, err
	}
	log := m.archive.Log
	if size >= log.Size() {
		return log.Size(), nil
	}
	if err := m.checkCut(size); err != nil {
		return 0, err
	}
	// The cut needs the chunk's earlier entries, and the comparison needs the rest of the tile.
	chunkStart := size - size%segment.ChunkSize
	tileEnd := min(log.Size(), size-size%segment.TileSize+segment.TileSize)
	_, _, err := logstore.Hold(log, chunkStart, int(tileEnd-chunkStart))
	if errors.Is(err, logstore.ErrUnavailable) && m.mayDropDamaged(chunkStart) {
		m.config.Logger.Warn("rewinding further, to the start of a damaged chunk", "error", err)
		return chunkStart, m.cut(chunkStart, false)
	}
	if err != nil {
		return 0, err
	}
	m.rewinding = &rewinding{from: size, rival: rival, agreed: map[checkpoint.Tree]uint64{}}
	return size, nil
}

// checkCut refuses to cut the log below what is saved, or what this epoch has
// cosigned, seen witnessed or inherited.
func (m *Mirror) checkCut(size uint64) error {
	keep := m.saved.Load()
	if hole, lost := m.holes.Covering(keep); lost {
		keep = hole.First() // A hole is taken whole, in place of any part of it.
	}
	// An epoch's head counts only if it is held: a dead branch may part before its end.
	if g := m.store.State(); hasCosigned(g) || m.holds(g.Last) {
		keep = max(keep, g.Last.Size)
	}
	if m.holds(m.notes.Witnessed) {
		keep = max(keep, m.notes.Witnessed.Size)
	}
	if size < keep {
		return gate.Refuse(http.StatusForbidden, "the first %d entries are cosigned or in the epoch's head, and stay", keep)
	}
	return nil
}

// mayDropDamaged reports whether the log may be cut at the start of a chunk that no
// peer can repair. Until the mirror has joined a recovery's epoch it may, since the
// recovery's seed can be the only copy that has the chunk whole.
func (m *Mirror) mayDropDamaged(chunkStart uint64) bool {
	joining := m.epoch.Record.Kind == trust.Recovery && !hasCosigned(m.store.State())
	return joining || m.checkCut(chunkStart) == nil
}

// leaveDeadBranch cuts the log where a proven package of rival differs from it, if a rewind allows that.
func (m *Mirror) leaveDeadBranch(rival checkpoint.Tree, p *entryPackage) error {
	if m.rewinding == nil {
		return nil
	}
	// A package that starts later may lie far beyond the first difference.
	if agreed := max(m.rewinding.from, m.rewinding.agreed[rival]); p.start > agreed || p.end <= agreed {
		return nil
	}
	at, differs, err := m.firstDifference(p)
	if err != nil {
		return err
	}
	if !differs {
		m.rewinding.agreed[rival] = min(p.end, m.archive.Log.Size())
		return nil
	}
	if err := m.checkCut(at); err != nil {
		return err
	}
	last := m.store.State().Last
	if m.notes.ToReplace(last, rival, rival.Root == m.rewinding.rival) == proof.Votes {
		return gate.Refuse(statusNeedsVotes, "%s: %v", keepsAnother, needsVotes(rival))
	}
	err = m.cut(at, m.notes.Voted(last, rival))
	if errors.Is(err, errTooManyBranches) {
		return gate.Refuse(statusNeedsVotes, "%s: %v", keepsAnother, needsVotes(rival))
	}
	return err
}

// firstDifference finds the first entry of the log that cannot stay if p is true.
func (m *Mirror) firstDifference(p *entryPackage) (at uint64, differs bool, err error) {
	log := m.archive.Log
	end := min(p.end, log.Size())
	var held [][]byte
	if !p.lost {
		if held, err = log.Read(p.start, int(end-p.start), new(segment.Buffer)); err != nil {
			return 0, false, err
		}
	}
	for at = p.start; at < end; {
		hole, lost := m.holes.Covering(at)
		if !lost {
			if !bytes.Equal(held[at-p.start], p.entries[at-p.start]) {
				return at, true, nil
			}
			at++
			continue
		}
		if same, err := m.hasSubtree(hole); err != nil || !same {
			return hole.First(), !same, err
		}
		at = hole.End()
	}
	return 0, false, nil
}

// hasSubtree reports whether the log has all of a subtree, or its hash.
func (m *Mirror) hasSubtree(s merkle.Subtree) (bool, error) {
	if s.End() > m.archive.Log.Size() {
		return false, nil
	}
	hash, err := m.archive.Log.Hash(s.Level, s.N)
	return hash == s.Hash, err
}

// cut sets the log aside as a dead branch, and goes on from its first size entries. Entries
// that were outvoted can never be saved, so they go even if there is no room for another branch.
func (m *Mirror) cut(size uint64, outvoted bool) error {
	log := m.archive.Log
	before := log.Size()
	branch, err := m.setAside()
	if outvoted && errors.Is(err, errTooManyBranches) {
		err = nil
	}
	if err != nil {
		return err
	}
	err = log.Truncate(size)
	if err != nil && log.Size() == before {
		// The log still has all that the copy has, and each new try would leave another.
		return errors.Join(err, discardBranch(branch))
	}
	m.config.Logger.Warn("left a dead branch", "from", before, "to", log.Size(), "kept_in", branch)
	m.rewinding = nil
	m.notes.Cut(log.Size())
	m.saved.Store(min(m.saved.Load(), log.Size()))
	return err
}
