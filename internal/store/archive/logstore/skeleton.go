package logstore

import (
	"errors"
	"fmt"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Skeleton is the least that a log needs in order to grow and to check
// every older entry when it arrives.
type Skeleton struct {
	// Chunks holds the hash of each whole chunk. Any value will do inside a hole.
	Chunks []merkle.Hash
	// Tail holds the entries after those chunks, nil in holes.
	Tail [][]byte
	// Unheld goes with a Tail that is too large for memory. Its copies must last until Write.
	Unheld *segment.Unheld
	Holes  merkle.Holes
}

// SkeletonOf returns what src claims as the skeleton of its first size
// entries. Compare its Root with one that you trust.
func SkeletonOf(src Source, size uint64, holes merkle.Holes) (Skeleton, error) {
	s := Skeleton{Holes: holes.Within(0, size)}
	if size > MaxSize {
		return s, fmt.Errorf("a log of %d entries is over the limit of %d", size, uint64(MaxSize))
	}
	var err error
	if s.Chunks, err = src.Hashes(segment.ChunkLevel, 0, int(size/segment.ChunkSize)); err != nil {
		return s, err
	}
	s.Tail, s.Unheld, err = Hold(src, size-size%segment.ChunkSize, int(size%segment.ChunkSize))
	if invalid := s.check(); invalid != nil {
		return s, errors.Join(invalid, err)
	}
	return s, nil
}

// Size returns the number of entries.
func (s Skeleton) Size() uint64 { return s.tailStart() + uint64(len(s.Tail)) }

func (s Skeleton) tailStart() uint64 { return uint64(len(s.Chunks)) * segment.ChunkSize }

func (s Skeleton) check() error {
	if len(s.Tail) > segment.ChunkSize || s.Size() > MaxSize || !s.Holes.Valid(s.Size()) {
		return fmt.Errorf("%d chunks, %d more entries and %d holes do not make a log", len(s.Chunks), len(s.Tail), len(s.Holes))
	}
	if index, ok := firstLacking(s.Tail, s.Unheld, s.tailStart(), s.Holes); ok {
		return fmt.Errorf("entry %d is missing from the tail", index)
	}
	return checkLengths(s.Tail, s.tailStart())
}

// edge returns the right edge of the whole chunks.
func (s Skeleton) edge() merkle.Edge {
	e, _ := merkle.EdgeOf(merkle.NewPyramid(segment.ChunkLevel, 0, s.Chunks, s.Holes), 0, s.tailStart()) // The pyramid has every node.
	return e
}

// Root returns the tree hash.
func (s Skeleton) Root() merkle.Hash {
	e := s.edge()
	tail := merkle.NewPyramid(0, s.tailStart(), s.Unheld.LeavesOf(s.Tail, s.tailStart()), s.Holes)
	for level := segment.ChunkLevel; level >= 0; level-- {
		if row := tail.Row(level); len(row)%2 == 1 {
			e.AppendSubtree(level, row[len(row)-1])
		}
	}
	return e.Root()
}

// Write makes s the log in dir, which no Log may have open. It leaves the
// segment files as they are.
func (s Skeleton) Write(dir string) error {
	if err := s.check(); err != nil {
		return err
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	// A crash between these steps leaves a prefix of the old log or the new
	// log: a tail counts only after the very tree that it names.
	chunk := uint64(len(s.Chunks))
	if err := removeTails(dir, func(c uint64) bool { return c > chunk }); err != nil {
		return err
	}
	before := s.edge()
	if err := writeTail(dir, chunk, before.Root(), s); err != nil {
		return err
	}
	if err := writeTree(dir, s.Chunks, s.Holes); err != nil {
		return err
	}
	return removeTails(dir, func(c uint64) bool { return c < chunk })
}
