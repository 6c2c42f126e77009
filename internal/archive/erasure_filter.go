package archive

import (
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/archive/segment"
)

// An erasureFilter asks the saved state, on a node that has one, about the documents of one
// reply. The store's own list lags after a catch-up, until Maintain has read the new entries.
type erasureFilter struct {
	archive *Archive
	// entries are those from index first. Documents come nearly in order, so most are in the last block read.
	first   uint64
	entries [][]byte
	buf     segment.Buffer
}

// allows reports whether a document may be served. One whose entry cannot be read may not.
func (f *erasureFilter) allows(k document.Key) bool {
	if f.archive.erasures == nil || !f.archive.erasures.HasState() {
		return true
	}
	saved, log := f.archive.opts.Saved(), f.archive.Log
	if k.Index < f.first || k.Index-f.first >= uint64(len(f.entries)) {
		end := min(log.Size(), k.Index-k.Index%segment.BlockSize+segment.BlockSize)
		if k.Index >= end {
			return false
		}
		entries, err := log.Read(k.Index, int(end-k.Index), &f.buf)
		if err != nil {
			f.entries = nil
			return false
		}
		f.first, f.entries = k.Index, entries
	}
	return !saved.Erases(k, f.entries[k.Index-f.first])
}
