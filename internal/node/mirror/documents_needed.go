package mirror

import (
	"errors"

	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// checkDocuments refuses entries whose documents have not come. It spares those
// that are saved already: a holder may have erased theirs since, and other
// mirrors have them.
func (m *Mirror) checkDocuments(keys []document.Key) error {
	for _, k := range keys {
		_, err := m.archive.Documents.Get(k)
		switch {
		case err == nil:
		case !errors.Is(err, document.ErrNotHeld):
			return err
		case !m.notes.Spare(k.Index): // The list of erasures is no excuse, since a seed's may name anything.
			return gate.Refuse(statusNeedsDocument, "%v; send it to %s first", err, addDocumentsPath)
		case m.fetchSpared == nil || k.Index < m.firstSpared:
			earlier := m.fetchSpared
			m.fetchSpared, m.firstSpared = m.archive.ExpectEntriesFrom(k.Index), k.Index
			if earlier != nil {
				earlier()
			}
		}
	}
	return nil
}

// checkInherited is checkDocuments for the entries, up to size, that the log had at the start and that are not
// known to be saved or cosigned here. A seed may run on past its checkpoint, on nobody's word. It needs m.mu.
func (m *Mirror) checkInherited(size uint64) error {
	if err := m.notes.Review(m.holds, m.keep); err != nil {
		return err
	}
	first := m.notes.Full.Size
	if g := m.store.State(); hasCosigned(g) {
		first = max(first, g.Last.Size)
	}
	return eachNamed(m.archive.Log, first, min(size, m.inherited), m.checkDocuments)
}

// eachNamed shows use the documents that the entries [first, end) name, in order, a tile at a time.
func eachNamed(log logstore.Source, first, end uint64, use func([]document.Key) error) error {
	var buf segment.Buffer
	for first < end {
		count := min(end-first, segment.TileSize-first%segment.TileSize)
		entries, err := log.Read(first, int(count), &buf)
		if err != nil {
			return err
		}
		var keys []document.Key
		for i, e := range entries {
			keys = document.Needed(keys, first+uint64(i), e)
		}
		if err := use(keys); err != nil {
			return err
		}
		first += count
	}
	return nil
}
