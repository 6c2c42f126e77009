package logstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/merkle"
)

// A Skeleton is the least that a log needs in order to grow and to check
// every older entry when it arrives.
type Skeleton struct {
	// Chunks holds the hash of each whole chunk. Any value will do inside a hole.
	Chunks []merkle.Hash
	// Tail holds the entries after those chunks, nil in holes.
	Tail  [][]byte
	Holes merkle.Holes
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
	s.Tail, err = src.Read(size-size%segment.ChunkSize, int(size%segment.ChunkSize), new(segment.Buffer))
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
	if index, ok := firstMissing(s.Tail, s.tailStart(), s.Holes); ok {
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
	tail := merkle.NewPyramid(0, s.tailStart(), leaves(s.Tail), s.Holes)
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
	entries := slices.Clone(s.Tail)
	s.Holes.Clear(entries, s.tailStart())
	if err := writeTail(dir, chunk, before.Root(), entries); err != nil {
		return err
	}
	if err := writeTree(dir, s.Chunks, s.Holes); err != nil {
		return err
	}
	return removeTails(dir, func(c uint64) bool { return c < chunk })
}

const (
	treeName  = "tree"
	treeMagic = "cadastre tree 1\n"
	holeLen   = 1 + 8 + 32
	maxTree   = 64 << 20
)

var errVersion = errors.New("has an unknown version; use the release that wrote it")

// AppendHoles appends the binary form of holes.
func AppendHoles(b []byte, holes merkle.Holes) []byte {
	for _, h := range holes {
		b = append(binary.BigEndian.AppendUint64(append(b, byte(h.Level)), h.N), h.Hash[:]...)
	}
	return b
}

// ParseHoles is the inverse of AppendHoles.
func ParseHoles(b []byte) (merkle.Holes, error) {
	var holes merkle.Holes
	for ; len(b) >= holeLen; b = b[holeLen:] {
		holes = append(holes, merkle.Subtree{Level: int(b[0]), N: binary.BigEndian.Uint64(b[1:]), Hash: merkle.Hash(b[9:])})
	}
	if len(b) != 0 || !holes.Valid(MaxSize) {
		return nil, errors.New("the list of holes is malformed")
	}
	return holes, nil
}

func writeTree(dir string, chunks []merkle.Hash, holes merkle.Holes) error {
	b := binary.BigEndian.AppendUint64([]byte(treeMagic), uint64(len(chunks)))
	for _, h := range chunks {
		b = append(b, h[:]...)
	}
	return durable.WriteFile(filepath.Join(dir, treeName), appendSum(AppendHoles(b, holes)), 0o644)
}

func appendSum(b []byte) []byte {
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

func readTree(dir string) ([]merkle.Hash, merkle.Holes, error) {
	f, _, err := segment.OpenRegular(filepath.Join(dir, treeName))
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxTree))
	if err != nil {
		return nil, nil, err
	}
	chunks, holes, err := parseTree(b)
	if err != nil {
		return nil, nil, fmt.Errorf("%s %w", f.Name(), err)
	}
	return chunks, holes, nil
}

var errDamaged = errors.New("is damaged")

func parseTree(b []byte) ([]merkle.Hash, merkle.Holes, error) {
	end := len(b) - sha256.Size
	if end < len(treeMagic)+8 || sha256.Sum256(b[:end]) != [32]byte(b[end:]) {
		return nil, nil, errDamaged
	}
	b, ok := bytes.CutPrefix(b[:end], []byte(treeMagic))
	if !ok {
		return nil, nil, errVersion
	}
	count := binary.BigEndian.Uint64(b)
	b = b[8:]
	if count > min(uint64(len(b)/32), MaxSize/segment.ChunkSize) {
		return nil, nil, errDamaged
	}
	chunks := make([]merkle.Hash, count)
	for i := range chunks {
		chunks[i], b = merkle.Hash(b), b[32:]
	}
	holes, err := ParseHoles(b)
	if err != nil {
		return nil, nil, errDamaged
	}
	return chunks, holes, nil
}
