package mirror

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Documents come before their entries, so the log key can send any that no entry will ever name.
// None can be deleted, since it may be the last copy of a saved one. So past a bound the mirror takes
// no more, and says so. The count starts afresh at each start and each epoch, which that key cannot cause.

const (
	// unnamedRoom holds a whole package's documents twice over. A leader sends maxStep at a time.
	unnamedRoom = 2 << 30
	// documentOverhead is for the file that a document may begin, and its place in the count.
	documentOverhead = 4096
)

// unnamed counts the documents that were taken, and that no entry of the log has named since.
type unnamed struct {
	room  int64
	used  int64
	costs map[document.Key]int64
}

func (u *unnamed) reset() { u.used, u.costs = 0, map[document.Key]int64{} }

// release notes that entries name these documents.
func (u *unnamed) release(keys []document.Key) {
	for _, k := range keys {
		u.used -= u.costs[k]
		delete(u.costs, k)
	}
}

// addDocuments stores an upload that began in an epoch. The log key chooses how much
// work that is, so a fence ends it at once, and leaves the disk to the recovery.
func (m *Mirror) addDocuments(epoch uint64, docs []document.Document) error {
	// A lookup in another pack may read that whole, so each pack is visited once, and each document.
	packs, seen := map[uint64][]document.Document{}, map[document.Key]bool{}
	for _, d := range docs {
		if n := d.Index / segment.Size; !seen[d.Key] {
			packs[n], seen[d.Key] = append(packs[n], d), true
		}
	}
	var fresh []document.Document
	for _, d := range slices.Concat(slices.Collect(maps.Values(packs))...) { // Many reads, so without the lock.
		err := m.atPack(epoch, func() error {
			if !m.holdsOrNames(d.Key) {
				fresh = append(fresh, d)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	if err := m.admitDocuments(epoch, fresh); err != nil {
		return err
	}
	for _, pack := range packs {
		if err := m.atPack(epoch, func() error { return m.store.NoteWrite(m.archive.Documents.Put(pack...)) }); err != nil {
			return err
		}
	}
	return nil
}

// atPack takes one step of an upload, unless its epoch is closed. Uploads
// queue here and not at a pack's lock, where no fence could reach them.
func (m *Mirror) atPack(epoch uint64, step func() error) error {
	m.uploading.Lock()
	defer m.uploading.Unlock()
	if err := m.checkOpen(epoch); err != nil {
		return err
	}
	return step()
}

func (m *Mirror) checkOpen(epoch uint64) error {
	if g := m.store.State(); g.Fence != nil || g.Chain.Current().Number != epoch {
		return gate.Refuse(http.StatusGone, "epoch %d is fenced", epoch)
	}
	return nil
}

// admitDocuments finds room in an epoch for all the documents that no entry names yet, or refuses them all.
func (m *Mirror) admitDocuments(epoch uint64, fresh []document.Document) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := cmp.Or(m.followEpoch(), m.checkOpen(epoch)); err != nil {
		return err
	}
	u, cost := &m.unnamed, int64(0)
	costs := map[document.Key]int64{}
	for _, d := range fresh {
		if u.costs[d.Key] == 0 && costs[d.Key] == 0 {
			costs[d.Key] = int64(len(d.Data)) + documentOverhead
			cost += costs[d.Key]
		}
	}
	if u.used+cost > u.room {
		m.complain.Do(func() {
			m.config.Logger.Error("refusing documents, since too many wait for their entries: run cadastre audit", "bytes", u.used)
		})
		return gate.Refuse(http.StatusInsufficientStorage, "%d bytes of documents wait for entries that name them; send those first", u.used)
	}
	u.used += cost
	maps.Copy(u.costs, costs)
	return nil
}

// holdsOrNames reports whether a document is stored already, or is that of an entry in the log.
func (m *Mirror) holdsOrNames(k document.Key) bool {
	if _, err := m.archive.Documents.Get(k); err == nil {
		return true
	}
	if k.Index >= m.archive.Log.Size() {
		return false
	}
	e, err := m.archive.Log.Entry(k.Index)
	return err == nil && slices.Contains(document.Needed(nil, k.Index, e), k)
}
