package provenlog

import (
	"bytes"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// An Extension gathers the entries that lead from an edge to a target. It keeps each tile that a source
// proves, so a read that breaks off loses only what was in flight. It is safe for concurrent use.
type Extension struct {
	target checkpoint.Tree

	mu sync.Mutex
	// entries are those so far, and lead to edge. room is the bytes that the rest may take.
	entries [][]byte
	edge    merkle.Edge
	room    int
}

// NewExtension returns an Extension whose entries may take about limit bytes.
func NewExtension(edge merkle.Edge, target checkpoint.Tree, limit int) *Extension {
	return &Extension{target: target, edge: edge, room: limit}
}

// Entries returns those that are proven so far, and whether that is all.
func (x *Extension) Entries() (entries [][]byte, whole bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.entries, x.edge.Size() == x.target.Size
}

// Read adds what one source proves, and reports whether its entries passed the limit.
func (x *Extension) Read(src logstore.Source) (tooLarge bool) {
	if node, isNode := src.(*tiles.Client); isNode {
		src = node.Learning(new(retry.Limit))
	}
	if src.Size() < x.target.Size {
		return false
	}
	x.mu.Lock()
	edge, buf := x.edge, &segment.Buffer{Limit: max(1, x.room)}
	x.mu.Unlock()
	first, count := edge.Size(), int(x.target.Size-edge.Size())
	// The hashes are fetched beside the entries, since a source that breaks off would not give them afterwards.
	roots := make(chan map[uint64]merkle.Hash, 1)
	if count > tiles.Parallel*segment.TileSize { // fewer all arrive together
		go func() { roots <- tileRoots(src, edge, x.target) }()
	} else {
		roots <- nil
	}
	entries, _ := src.Read(first, count, buf) // The hashes decide.
	if !Extends(edge, entries, x.target) {
		entries = provenPart(edge, entries, <-roots)
	}
	x.add(first, entries)
	return len(entries) < count && buf.Full()
}

// add takes proven entries from an index on. Another source may have brought some of them meanwhile.
func (x *Extension) add(first uint64, entries [][]byte) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range entries[min(x.edge.Size()-first, uint64(len(entries))):] {
		x.edge.Append(merkle.Leaf(e))
		x.entries, x.room = append(x.entries, e), x.room-len(e)
	}
}

// tileRoots returns the root at the end of each whole tile between edge and target, by size. It returns nil unless the source's hashes lead to target.
func tileRoots(src logstore.Source, edge merkle.Edge, target checkpoint.Tree) map[uint64]merkle.Hash {
	first := (edge.Size() + segment.TileSize - 1) / segment.TileSize
	hashes, err := src.Hashes(segment.TileLevel, first, int(target.Size/segment.TileSize-first))
	if err != nil || edge.Skip(src, first*segment.TileSize) != nil {
		return nil
	}
	roots := map[uint64]merkle.Hash{}
	for _, h := range hashes {
		edge.AppendSubtree(segment.TileLevel, h)
		roots[edge.Size()] = edge.Root()
	}
	if edge.Skip(src, target.Size) != nil || edge.Root() != target.Root {
		return nil
	}
	return roots
}

// provenPart returns the most entries that lead from edge to one of some true roots. They are copies, which do not keep the rest in memory.
func provenPart(edge merkle.Edge, entries [][]byte, roots map[uint64]merkle.Hash) (proven [][]byte) {
	for i, e := range entries {
		edge.Append(merkle.Leaf(e))
		root, known := roots[edge.Size()]
		if e == nil || roots == nil || known && root != edge.Root() {
			break
		}
		if known {
			for _, e := range entries[len(proven) : i+1] {
				proven = append(proven, bytes.Clone(e))
			}
		}
	}
	return proven
}

// Extends reports whether entries lead from edge to target.
func Extends(edge merkle.Edge, entries [][]byte, target checkpoint.Tree) bool {
	for _, e := range entries {
		if e == nil {
			return false
		}
		edge.Append(merkle.Leaf(e))
	}
	return edge.Size() == target.Size && edge.Root() == target.Root
}
