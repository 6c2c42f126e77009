package provenlog

import (
	"context"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Extension returns one source's entries after edge, if they hash to target, and the size that it claims.
// It returns none if they take more than buf may.
func Extension(ctx context.Context, location string, edge merkle.Edge, target checkpoint.Tree, buf *segment.Buffer) (entries [][]byte, size uint64) {
	if ctx.Err() != nil {
		return nil, 0
	}
	c, err := archive.OpenCopy(ctx, location, nil)
	if err != nil {
		return nil, 0
	}
	size = c.Log.Size()
	if size < target.Size {
		return nil, size
	}
	entries, _ = c.Log.Read(edge.Size(), int(target.Size-edge.Size()), buf)
	if !Extends(edge, entries, target) {
		return nil, size
	}
	return entries, size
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
