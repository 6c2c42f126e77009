package archive

import (
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A servable says which documents may go into one reply: those that the log names, and that the saved state, on a node
// which has one, does not erase. The log key can fill a pack with others, and a reader gives up on a node that sends
// much and nothing that is wanted. The store's own list of erasures lags after a catch-up.
type servable struct {
	archive *Archive
	// The reply is about the entries [first, end).
	first, end uint64
	// blocks has the outcome of reading each block, which is done once, in whatever order the documents come.
	blocks  map[uint64]error
	allowed map[document.Key]bool
	buf     segment.Buffer
	// unread is why some document was left out that should perhaps have been sent.
	unread error
}

func (a *Archive) servable(first, end uint64) *servable {
	return &servable{archive: a, first: first, end: min(end, a.Log.Size()), blocks: map[uint64]error{}, allowed: map[document.Key]bool{}}
}

func (a *Archive) hasState() bool { return a.erasures != nil && a.erasures.HasState() }

func (s *servable) allows(k document.Key) bool {
	if k.Index < s.first || k.Index >= s.end {
		return false
	}
	block := k.Index / segment.BlockSize
	err, read := s.blocks[block]
	if !read {
		err = s.read(max(s.first, block*segment.BlockSize), min(s.end, (block+1)*segment.BlockSize))
		s.blocks[block] = err
	}
	if err != nil && !s.archive.hasState() {
		return true // Damage to a mirror's log must not hide its documents.
	}
	if err != nil {
		s.unread = err
	}
	return s.allowed[k]
}

func (s *servable) read(first, end uint64) error {
	a := s.archive
	read, erases := a.Log.Local().Read, func(document.Key, []byte) bool { return false }
	if a.hasState() {
		read, erases = a.Log.Read, a.erasures.Withholds
	}
	entries, err := read(first, int(end-first), &s.buf)
	if err != nil {
		return err
	}
	for i, e := range entries {
		for _, k := range document.Needed(nil, first+uint64(i), e) {
			s.allowed[k] = !erases(k, e)
		}
	}
	return nil
}
