package mirror

import (
	"maps"
	"net/http"
	"slices"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/witness/gate"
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

// admitDocuments finds room for all of docs, or refuses them all.
func (m *Mirror) admitDocuments(docs []document.Document) error {
	// Many reads, so without the lock.
	fresh := slices.DeleteFunc(slices.Clone(docs), func(d document.Document) bool { return m.holdsOrNames(d.Key) })
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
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
