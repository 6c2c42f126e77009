package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
)

// A Shelf keeps pieces of bytes on disk until they are taken back, and then uses their space
// again. Any number of goroutines may use it.
type Shelf struct {
	file func() (*os.File, error)

	mu  sync.Mutex
	end int64
	// free has the offsets of the empty slots, by their size in blocks.
	free map[int][]int64
}

// A Slot is where a Shelf has a piece.
type Slot struct {
	offset   int64
	size     int
	checksum uint32
}

const shelfBlock = 4 << 10

func (s Slot) blocks() int { return (s.size + shelfBlock - 1) / shelfBlock }

// Size is that of the piece.
func (s Slot) Size() int { return s.size }

// NewShelf returns one that makes its file in dir when it is first needed, as New does.
func NewShelf(dir string) *Shelf {
	return &Shelf{file: sync.OnceValues(func() (*os.File, error) { return durable.CreateUnnamed(dir) }), free: map[int][]int64{}}
}

// Put writes a piece.
func (s *Shelf) Put(piece []byte) (Slot, error) {
	slot := Slot{size: len(piece), checksum: crc32.ChecksumIEEE(piece)}
	s.mu.Lock()
	if free := s.free[slot.blocks()]; len(free) > 0 {
		slot.offset, s.free[slot.blocks()] = free[len(free)-1], free[:len(free)-1]
	} else {
		slot.offset, s.end = s.end, s.end+int64(slot.blocks())*shelfBlock
	}
	s.mu.Unlock()
	file, err := s.file()
	if err == nil {
		_, err = file.WriteAt(piece, slot.offset)
	}
	if err != nil {
		return Slot{}, fmt.Errorf("keeping on disk what does not fit in memory: %w", err)
	}
	return slot, nil
}

// Take reads a piece into b, which has its size. The slot may not be used again.
func (s *Shelf) Take(slot Slot, b []byte) error {
	file, err := s.file()
	if err == nil {
		_, err = file.ReadAt(b, slot.offset)
	}
	if err == nil && crc32.ChecksumIEEE(b) != slot.checksum {
		err = errors.New("it is damaged")
	}
	if err != nil {
		return fmt.Errorf("reading back what did not fit in memory: %w", err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free[slot.blocks()] = append(s.free[slot.blocks()], slot.offset)
	return nil
}
