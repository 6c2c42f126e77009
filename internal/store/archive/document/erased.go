package document

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// The list of erasures keeps documents out of reach from the moment that a store
// opens. Anyone with the disk can write it, so it never causes one to be deleted:
// package erasure compares it with the log.

const (
	erasedName = "erased"
	// maxErasedBytes is how much of a list is read. The log gives any others again.
	maxErasedBytes = 256 << 20
)

var erasedHeader = durable.Stamp("cadastre erased 1")

// ReadErased returns the documents that the store in dir says were erased.
func ReadErased(dir string) ([]Key, error) {
	path := filepath.Join(dir, erasedName)
	f, _, err := segment.OpenRegular(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r := bufio.NewReader(io.LimitReader(f, maxErasedBytes))
	header, _ := r.Peek(len(erasedHeader)) // A failure repeats below.
	if durable.OtherStamp(header, erasedHeader) {
		return nil, fmt.Errorf("%s has an unknown version; use the release that wrote it", path)
	}
	_, _ = r.Discard(len(header))
	var keys []Key
	for item := make([]byte, keyLen+4); ; {
		_, err := io.ReadFull(r, item)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return keys, nil
		}
		if err != nil {
			return nil, err
		}
		if sumHolds(item) {
			keys = append(keys, parseKey(item))
		}
	}
}

// Erased reports whether a document is on the list of erasures.
func (s *Store) Erased(k Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.erased[k]
}

// OnDisk reports whether a pack may hold a document, withheld or not.
func (s *Store) OnDisk(k Key) bool {
	_, err := s.dir.Get(k)
	return !errors.Is(err, ErrNotHeld)
}

// Listed returns the list of erasures.
func (s *Store) Listed() []Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Keys(s.erased))
}

// Erase lists documents and removes them from this directory, whether or not they
// have arrived yet. Other copies that shared their packs keep them.
func (s *Store) Erase(keys ...Key) error {
	s.list(keys, true) // first, so that no Put brings one back
	return errors.Join(s.Remove(keys...), s.saveList())
}

// Withhold lists documents, so that they are not stored or served, and deletes nothing.
func (s *Store) Withhold(keys ...Key) error {
	s.list(keys, true)
	return s.saveList()
}

// Release takes documents off the list.
func (s *Store) Release(keys ...Key) error {
	s.list(keys, false)
	return s.saveList()
}

func (s *Store) list(keys []Key, erased bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, k := range keys {
		s.unsaved = s.unsaved || s.erased[k] != erased
		if erased {
			s.erased[k] = true
		} else {
			delete(s.erased, k)
		}
	}
}

func (s *Store) saveList() error {
	s.listing.Lock()
	defer s.listing.Unlock()
	if !s.swapUnsaved(false) {
		return nil
	}
	b := []byte(erasedHeader)
	for _, k := range Sorted(s.Listed()) {
		b = appendSum(appendKey(b, k), keyLen)
	}
	err := durable.WriteFile(filepath.Join(s.dir.path, erasedName), b, 0o600)
	if err != nil {
		s.swapUnsaved(true)
	}
	return err
}

func (s *Store) swapUnsaved(unsaved bool) (was bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, s.unsaved = s.unsaved, unsaved
	return was
}
