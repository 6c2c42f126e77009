package mirror

import (
	"bytes"
	"errors"
	"maps"
	"net/http"
	"slices"

	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/witness/gate"
)

// Documents come before their entries, so on arrival nothing shows that one belongs to
// the log. They wait in memory, and are stored with the entry that names them.

const (
	// waitingRoom is the memory for those documents: over twice the largest round.
	waitingRoom = 128 << 20
	// waitingOverhead is charged for each besides its bytes.
	waitingOverhead = 256
)

// waiting holds the documents whose entries have yet to come.
type waiting struct {
	documents map[document.Key][]byte
	bytes     int
	// overflowed says that some were dropped for want of room.
	overflowed bool
}

func (w *waiting) add(d document.Document) {
	if w.documents == nil {
		w.documents = map[document.Key][]byte{}
	}
	w.drop(d.Key)
	w.documents[d.Key] = d.Data
	w.bytes += waitingOverhead + len(d.Data)
}

func (w *waiting) drop(k document.Key) {
	if data, ok := w.documents[k]; ok {
		w.bytes -= waitingOverhead + len(data)
		delete(w.documents, k)
	}
}

func (w *waiting) dropBelow(index uint64) {
	for k := range w.documents {
		if k.Index < index {
			w.drop(k)
		}
	}
}

// trim keeps the documents that the next entries will need, so that an upload which
// names more than there is room for still gets further with each try.
func (w *waiting) trim() {
	if w.bytes <= waitingRoom {
		return
	}
	w.overflowed = true
	keys := slices.SortedFunc(maps.Keys(w.documents), document.Compare)
	for i := len(keys) - 1; w.bytes > waitingRoom; i-- {
		w.drop(keys[i])
	}
}

func (m *Mirror) serveAddDocuments(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	if g := m.store.State(); g.Fence != nil {
		return nil, gate.Refuse(http.StatusGone, "epoch %d is fenced", g.Fence.Epoch)
	}
	var docs []document.Document // The guard has bounded the body.
	err := document.ReadPack(r.Body, func(k document.Key, data []byte) {
		docs = append(docs, document.Document{Key: k, Data: bytes.Clone(data)})
	})
	if err != nil {
		return nil, gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if err := m.followEpoch(); err != nil {
		return nil, err
	}
	for _, d := range docs {
		m.waiting.add(d)
	}
	next := m.archive.Log.Size()
	if m.rewindFrom != nil {
		next = min(next, *m.rewindFrom)
	}
	m.waiting.dropBelow(next)
	m.waiting.trim()
	return nil, nil
}

// takeDocuments stores the documents of new entries, which start at index first. It
// returns how many of the entries may now be appended, and why the next may not.
func (m *Mirror) takeDocuments(first uint64, entries [][]byte) (ready int, refused error) {
	var docs []document.Document
	for ; ready < len(entries); ready++ {
		some, err := m.documentsOf(first+uint64(ready), entries[ready])
		if err != nil {
			refused = err
			break
		}
		docs = append(docs, some...)
	}
	if err := m.archive.Documents.Put(docs...); err != nil {
		return 0, err
	}
	for _, d := range docs {
		m.waiting.drop(d.Key)
	}
	// What took the room may be of rounds that were dropped. The sender's next try brings all
	// that it needs. Anyone can upload entries, so a room that did not overflow is left as it is.
	if refused != nil && m.waiting.overflowed {
		m.waiting = waiting{}
	}
	return ready, refused
}

// documentsOf returns the waiting documents that an entry names, and refuses it if one has
// not come. It spares an entry that is saved already: a holder may have erased its
// documents since, and other mirrors have them.
func (m *Mirror) documentsOf(index uint64, e []byte) (docs []document.Document, err error) {
	for _, k := range document.Needed(nil, index, e) {
		if data, ok := m.waiting.documents[k]; ok {
			docs = append(docs, document.Document{Key: k, Data: data})
			continue
		}
		_, err := m.archive.Documents.Get(k)
		switch {
		case err == nil || m.archive.Documents.Erased(k):
		case !errors.Is(err, document.ErrNotHeld):
			return nil, err
		case k.Index < m.notes.Claimed():
			m.lacking = true
			m.spared = max(m.spared, k.Index+1)
		default:
			return nil, gate.Refuse(statusNeedsDocument, "%v; send it to %s first", err, addDocumentsPath)
		}
	}
	return docs, nil
}
