package logstore

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// MaxSize is the most entries that a log can hold.
const MaxSize = 1 << 34

// A Source is some copy of the log. Everything that it returns is only a
// claim. It is safe for concurrent use.
type Source interface {
	// Size returns the number of entries.
	Size() uint64
	// Hash returns any complete node, without reading entries at level 8 or above.
	merkle.Tree
	// Hashes returns count nodes of one level. Those hidden by holes are zero.
	Hashes(level int, first uint64, count int) ([]merkle.Hash, error)
	// Read returns count entries, valid until buf is used again. Those that it
	// cannot supply are nil, and the error gives the first reason; the others
	// are usable even then. Entries in holes are nil with no error.
	Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error)
	// Holes returns the ranges that recoveries gave up.
	Holes() merkle.Holes
}

// An OnDisk is a Source that this machine stores.
type OnDisk interface {
	// Segments returns a reader of what is on the disk now. The log's own keeps dictionaries in memory, which would hide their damage.
	Segments() *segment.Dir
}

// HashesOf implements Source.Hashes one node at a time.
func HashesOf(t merkle.Tree, level int, first uint64, count int) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, count)
	for i := range hashes {
		var err error
		hashes[i], err = t.Hash(level, first+uint64(i))
		if err != nil && !errors.Is(err, merkle.ErrHole) {
			return nil, err
		}
	}
	return hashes, nil
}

// CheckNode returns an error if a log with that size and those holes has no such node.
func CheckNode(level int, n, size uint64, holes merkle.Holes) error {
	switch {
	case level < 0 || level > 62 || n >= size>>level:
		return fmt.Errorf("node %d of level %d %w, at size %d", n, level, merkle.ErrBeyond, size)
	case holes.Hides(level, n):
		return fmt.Errorf("node %d of level %d %w", n, level, merkle.ErrHole)
	}
	return nil
}

// eachChunk calls read with each part of out that lies in one chunk, and
// returns the first error.
func eachChunk(first uint64, out [][]byte, read func(first uint64, out [][]byte) error) error {
	var fault error
	for len(out) > 0 {
		n := min(len(out), segment.ChunkSize-int(first%segment.ChunkSize))
		if err := read(first, out[:n]); fault == nil {
			fault = err
		}
		first, out = first+uint64(n), out[n:]
	}
	return fault
}

// maxHeld is segment.MaxHeld, but in tests.
var maxHeld = segment.MaxHeld

// Hold reads count entries from the start of a chunk, as [segment.Hold] does.
func Hold(src Source, first uint64, count int) ([][]byte, *segment.Unheld, error) {
	return segment.Hold(src.Read, first, count, maxHeld)
}

// firstMissing returns the index of the first nil entry outside the holes.
func firstMissing(entries [][]byte, first uint64, holes merkle.Holes) (uint64, bool) {
	return firstLacking(entries, nil, first, holes)
}

// firstLacking is firstMissing for entries that go with an Unheld.
func firstLacking(entries [][]byte, u *segment.Unheld, first uint64, holes merkle.Holes) (uint64, bool) {
	for i, e := range entries {
		if e != nil {
			continue
		}
		if _, unheld := u.Leaf(first + uint64(i)); !unheld {
			if _, lost := holes.Covering(first + uint64(i)); !lost {
				return first + uint64(i), true
			}
		}
	}
	return 0, false
}

// givenUp reports whether a single hole covers the node.
func givenUp(holes merkle.Holes, level int, n uint64) bool {
	s, ok := holes.Covering(n << level)
	return ok && s.Level >= level
}

// leaves hashes entries.
func leaves(entries [][]byte) []merkle.Hash {
	hashes := make([]merkle.Hash, len(entries))
	for i, e := range entries {
		hashes[i] = merkle.Leaf(e)
	}
	return hashes
}
