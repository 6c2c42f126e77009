package provenlog

import (
	"context"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/merkle"
)

// Extension returns one source's entries after edge, if they hash to target.
func Extension(ctx context.Context, location string, edge merkle.Edge, target checkpoint.Tree) [][]byte {
	if ctx.Err() != nil {
		return nil
	}
	c, err := archive.OpenCopy(ctx, location, nil)
	if err != nil || c.Log.Size() < target.Size {
		return nil
	}
	entries, _ := c.Log.Read(edge.Size(), int(target.Size-edge.Size()), new(segment.Buffer))
	for _, e := range entries {
		if e == nil {
			return nil
		}
		edge.Append(merkle.Leaf(e))
	}
	if edge.Size() != target.Size || edge.Root() != target.Root {
		return nil
	}
	return entries
}
