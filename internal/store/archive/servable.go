package archive

import (
	"errors"

	"meridian.example/cadastre/entry"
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
	// listed, if it has any keys, is the reader's own list, and takes the log's place.
	listed document.Matcher
	// unread is why some document was left out that should perhaps have been sent.
	unread error
}

func (a *Archive) servable(first, end uint64) *servable {
	return &servable{archive: a, first: first, end: min(end, a.Log.Size()), blocks: map[uint64]error{}, allowed: map[document.Key]bool{}}
}

func (a *Archive) hasState() bool { return a.erasures != nil && a.erasures.HasState() }

// takeList goes by the reader's list with this hash, if that is what the pack has. A node with a state needs the entries for its erasures.
func (s *servable) takeList(hash entry.Hash) {
	if !s.archive.hasState() {
		s.listed.Keys = s.archive.Documents.KeysIfListed(s.first, s.end, hash)
	}
}

// scan visits the documents that may be served, and has any damage mended.
func (s *servable) scan(visit func(document.Key, []byte)) error {
	damaged, err := s.archive.Documents.ScanWanted(s.first, s.end, s.allows, visit)
	for _, n := range damaged {
		s.archive.reportDamage(n)
	}
	return errors.Join(err, s.unread)
}

func (s *servable) allows(k document.Key) bool {
	if k.Index < s.first || k.Index >= s.end {
		return false
	}
	if len(s.listed.Keys) > 0 {
		_, isListed := s.listed.Find(k)
		return isListed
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
