package fartest

import (
	"math/rand/v2"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A memoryLog can serve one bubble after another, which a stored log's channels cannot.
type memoryLog struct {
	merkle.Tree
	entries [][]byte
}

func newMemoryLog(size int) memoryLog {
	entries, leaves, random := make([][]byte, size), make([]merkle.Hash, size), rand.NewChaCha8([32]byte{})
	for i := range entries {
		entries[i] = make([]byte, entryBytes)
		_, _ = random.Read(entries[i]) // It never fails.
		leaves[i] = merkle.Leaf(entries[i])
	}
	return memoryLog{merkle.NewPyramid(0, 0, leaves, nil), entries}
}

func (l memoryLog) Size() uint64        { return uint64(len(l.entries)) }
func (l memoryLog) Holes() merkle.Holes { return nil }

func (l memoryLog) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return logstore.HashesOf(l, level, first, count)
}

func (l memoryLog) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	if copy(out, l.entries[min(first, l.Size()):]) < count {
		return out, merkle.ErrBeyond
	}
	return out, nil
}
