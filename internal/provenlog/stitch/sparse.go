package stitch

import "slices"

// Sparse is a Source that holds scattered entries and hashes in memory, such as
// those in receipts and epoch records. Fill it before giving it to a Pool.
type Sparse struct {
	name    string
	size    uint64
	entries map[uint64]map[uint64][]byte // by chunk, then index
	hashes  map[Span]Hash
	above   map[Span]bool // complete subtrees of a chunk that have one of hashes inside
}

// NewSparse returns an empty source.
func NewSparse(name string) *Sparse {
	return &Sparse{name: name, entries: map[uint64]map[uint64][]byte{}, hashes: map[Span]Hash{}, above: map[Span]bool{}}
}

// AddEntries holds consecutive entries from index first on.
func (s *Sparse) AddEntries(first uint64, entries ...[]byte) {
	for i, e := range entries {
		index := first + uint64(i)
		if s.entries[index/ChunkSize] == nil {
			s.entries[index/ChunkSize] = map[uint64][]byte{}
		}
		s.entries[index/ChunkSize][index] = e
		s.size = max(s.size, index+1)
	}
}

// AddHash holds the hash of a tree node.
func (s *Sparse) AddHash(node Span, h Hash) {
	level, _, complete := node.complete()
	if !complete {
		return // it belongs to one size of the tree only
	}
	s.hashes[node] = h
	for level++; level <= ChunkLevel; level++ {
		first := node.First >> level << level
		s.above[Span{first, first + 1<<level}] = true
	}
	s.size = max(s.size, node.End)
}

// AddPath holds the hashes of an inclusion proof for index in a tree of size entries.
func (s *Sparse) AddPath(index, size uint64, path []Hash) {
	node := Span{0, size}
	for i := len(path) - 1; i >= 0 && node.Len() > 1; i-- {
		own, sibling := node.children()
		if index >= own.End {
			own, sibling = sibling, own
		}
		s.AddHash(sibling, path[i])
		node = own
	}
}

// AddEdge holds the hashes of the complete subtrees of a tree of size entries, given largest first.
func (s *Sparse) AddEdge(size uint64, edge []Hash) {
	for _, h := range slices.Backward(edge) {
		first := size & (size - 1)
		s.AddHash(Span{first, size}, h)
		size = first
	}
}

// Name implements Source.
func (s *Sparse) Name() string { return s.name }

// Size implements Source.
func (s *Sparse) Size() uint64 { return s.size }

// Hash implements Source.
func (s *Sparse) Hash(level int, index uint64) (Hash, bool) {
	h, ok := s.hashes[Span{index << level, (index + 1) << level}]
	return h, ok
}

// NewReader implements Source.
func (s *Sparse) NewReader() ReadFunc {
	return func(first uint64, n int) ([][]byte, bool) {
		held := s.entries[first/ChunkSize]
		if held == nil {
			return nil, false
		}
		entries := make([][]byte, n)
		for i := range entries {
			entries[i] = held[first+uint64(i)]
		}
		return entries, false
	}
}
