package spill

import (
	"fmt"
	"os"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/durable"
)

// Bytes keeps pieces of bytes, which are read again at random. Any number of goroutines may use it.
type Bytes struct {
	// Pieces go to the files in turn, since a system lets only one writer at a time into each.
	files [8]func() (*os.File, error)

	mu sync.RWMutex
	// room is how many more bytes may stay in memory.
	room    int64
	kept    [][]byte
	written [8]int64
	turn    int
}

// The offset of a byte in memory has keptFlag, and its piece's number above its place in that.
// Any other has its file's number above its place in the file.
const (
	keptFlag  = 1 << 62
	placeBits = 32
	fileBits  = 56
)

// NewBytes keeps up to room bytes in memory, and the rest in dir, as New does.
func NewBytes(dir string, room int64) *Bytes {
	s := &Bytes{room: room}
	for n := range s.files {
		s.files[n] = sync.OnceValues(func() (*os.File, error) { return durable.CreateUnnamed(dir) })
	}
	return s
}

// Append copies a piece of under 4 GiB, and returns the offset of its first byte.
func (s *Bytes) Append(piece []byte) (offset int64, err error) {
	s.mu.Lock()
	n := s.turn
	size, offset := int64(len(piece)), s.written[n]
	fits := size <= s.room
	if fits {
		s.room -= size
	} else {
		s.written[n], s.turn = offset+size, (n+1)%len(s.files)
	}
	s.mu.Unlock()
	if fits {
		return s.keep(slices.Clone(piece)), nil
	}
	file, err := s.files[n]()
	if err == nil {
		_, err = file.WriteAt(piece, offset)
	}
	if err != nil {
		return 0, fmt.Errorf("keeping on disk what does not fit in memory: %w", err)
	}
	return int64(n)<<fileBits | offset, nil
}

func (s *Bytes) keep(piece []byte) (offset int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = append(s.kept, piece)
	return keptFlag | int64(len(s.kept)-1)<<placeBits
}

// ReadAt reads bytes of one piece.
func (s *Bytes) ReadAt(b []byte, offset int64) (int, error) {
	if offset&keptFlag == 0 {
		file, err := s.files[offset>>fileBits]()
		if err != nil {
			return 0, err
		}
		return file.ReadAt(b, offset&(1<<fileBits-1))
	}
	s.mu.RLock()
	piece := s.kept[offset&^keptFlag>>placeBits]
	s.mu.RUnlock()
	return copy(b, piece[offset&(1<<placeBits-1):][:len(b)]), nil
}
