package feed

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/sig"
)

const (
	// mostShelved is how many entries a shelf takes. Each needs 16 bytes of memory.
	mostShelved = 1 << 24
	// mostInMemory and mostOnDisk bound their bytes. In a browser there is no disk, and mostInBrowser does.
	mostInMemory, mostOnDisk, mostInBrowser = 8 << 20, 8 << 30, 256 << 20
)

var errTooMany = errors.New("so many entries concern the holders that the log itself is the better way to them")

// A shelf keeps entries that come in any order, until all are there and can be reported. A busy holder has millions, so they go to a file.
type shelf struct {
	dir string
	// file has the first flushed bytes, and pending the rest. It has no name, so nothing is left behind.
	file    *os.File
	flushed uint64
	pending []byte
	// The first sorted of places are in order, and have no entry twice.
	places []place
	sorted int
	// carried has the signers of each change that came from a base's carry.
	carried map[uint64][]sig.PublicKey
}

// A place has an entry's offset, and its length in the low lengthBits.
type place struct{ index, where uint64 }

const lengthBits = 24

func (s *shelf) put(e Entry) error {
	offset, most := s.flushed+uint64(len(s.pending)), uint64(mostOnDisk)
	if runtime.GOOS == "js" {
		most = mostInBrowser
	}
	if len(s.places) == mostShelved || offset > most {
		return errTooMany
	}
	s.places, s.pending = append(s.places, place{e.Index, offset<<lengthBits | uint64(len(e.Bytes))}), append(s.pending, e.Bytes...)
	if e.carried {
		s.carried[e.Index] = e.signers
	}
	if len(s.pending) < mostInMemory || runtime.GOOS == "js" {
		return nil
	}
	if err := s.flush(); err != nil {
		return fmt.Errorf("keeping the holder's entries in %s until they are complete: %w", s.dir, err)
	}
	return nil
}

func (s *shelf) flush() (err error) {
	if s.file == nil {
		if s.file, err = durable.CreateUnnamed(s.dir); err != nil {
			return err
		}
	}
	_, err = s.file.Write(s.pending)
	s.flushed, s.pending = s.flushed+uint64(len(s.pending)), s.pending[:0]
	return err
}

// sort must come between a put and the next get, or has.
func (s *shelf) sort() {
	slices.SortFunc(s.places, func(a, b place) int { return cmp.Compare(a.index, b.index) })
	s.places = slices.CompactFunc(s.places, func(a, b place) bool { return a.index == b.index })
	s.sorted = len(s.places)
}

// find returns the place of the first entry from an index on, among those that are sorted, and whether it has that index.
func (s *shelf) find(index uint64) (int, bool) {
	return slices.BinarySearchFunc(s.places[:s.sorted], index, func(p place, index uint64) int { return cmp.Compare(p.index, index) })
}

func (s *shelf) has(index uint64) bool {
	_, found := s.find(index)
	return found
}

// get returns the ith entry.
func (s *shelf) get(i int) (Entry, error) {
	p := s.places[i]
	e, offset := Entry{Index: p.index, Bytes: make([]byte, p.where%(1<<lengthBits))}, p.where>>lengthBits
	if e.signers, e.carried = s.carried[p.index]; offset >= s.flushed {
		copy(e.Bytes, s.pending[offset-s.flushed:])
	} else if _, err := s.file.ReadAt(e.Bytes, int64(offset)); err != nil {
		return e, fmt.Errorf("reading entry %d back from %s: %w", p.index, s.dir, err)
	}
	return e, nil
}

func (s *shelf) close() {
	if s.file != nil {
		_ = s.file.Close() // Nothing in it is needed.
	}
}
