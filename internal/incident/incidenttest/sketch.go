package incidenttest

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Sketch is a log of any length in which only the chunks that a bisection reads
// have entries: the one where it is rewritten, and the last. The others are just hashes.
type Sketch struct {
	logstore.Source
	*merkle.Pyramid
	Entries, rewritten uint64
}

// NewSketch has size entries, which are false from rewritten on. The chunk at around and the one before can be read.
func NewSketch(size, rewritten, around uint64) *Sketch {
	s := &Sketch{Entries: size, rewritten: rewritten}
	chunks := make([]merkle.Hash, size/segment.ChunkSize)
	for n := range uint64(len(chunks)) {
		chunks[n] = merkle.Leaf(s.entry(n * segment.ChunkSize))
	}
	for _, n := range []uint64{around/segment.ChunkSize - 1, around / segment.ChunkSize} {
		entries, _ := s.Read(n*segment.ChunkSize, segment.ChunkSize, nil)
		chunks[n] = merkle.RootOf(entries, 0, nil)
	}
	s.Pyramid = merkle.NewPyramid(segment.ChunkLevel, 0, chunks, nil)
	return s
}

func (s *Sketch) entry(index uint64) []byte {
	e := binary.BigEndian.AppendUint64(make([]byte, 190, 198), index)
	if index >= s.rewritten {
		e[0] = 0xff
	}
	return e
}

// Size implements logstore.Source.
func (s *Sketch) Size() uint64 { return s.Entries }

// Hash implements logstore.Source.
func (s *Sketch) Hash(level int, n uint64) (merkle.Hash, error) { return s.Pyramid.Hash(level, n) }

// Hashes implements logstore.Source.
func (s *Sketch) Hashes(level int, _ uint64, _ int) ([]merkle.Hash, error) { return s.Row(level), nil }

// Read implements logstore.Source.
func (s *Sketch) Read(first uint64, count int, _ *segment.Buffer) ([][]byte, error) {
	entries := make([][]byte, count)
	for i := range entries {
		entries[i] = s.entry(first + uint64(i))
	}
	return entries, nil
}

// Head is its whole tree.
func (s *Sketch) Head() checkpoint.Tree {
	skeleton, _ := logstore.SkeletonOf(s, s.Entries, nil)
	return checkpoint.Tree{Size: s.Entries, Root: skeleton.Root()}
}

// A DeadCopy has told its size, and answers nothing more.
type DeadCopy struct{ *Sketch }

// ErrDead is how a copy that has died fails.
var ErrDead = errors.New("connection refused")

// Hash implements logstore.Source.
func (DeadCopy) Hash(int, uint64) (merkle.Hash, error) { return merkle.Hash{}, ErrDead }

// Hashes implements logstore.Source.
func (DeadCopy) Hashes(int, uint64, int) ([]merkle.Hash, error) { return nil, ErrDead }

// Read implements logstore.Source.
func (DeadCopy) Read(uint64, int, *segment.Buffer) ([][]byte, error) { return nil, ErrDead }
