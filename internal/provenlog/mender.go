package provenlog

import (
	"context"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// storedSources returns the copies among a pool's sources, at the same positions.
func storedSources(pool []stitch.Source) (sources []*stored.Source) {
	for _, src := range pool {
		if src, ok := src.(interface{ Stored() *stored.Source }); ok { // these come first
			sources = append(sources, src.Stored())
		}
	}
	return sources
}

// newRescue lets a pool's readers have the tiles of a chunk that cannot be mended whole.
func newRescue(ctx context.Context, pool []stitch.Source, givenUp merkle.Holes) func(stitch.Span, stitch.Hash) [][]byte {
	sources := sync.OnceValue(func() []*stored.Source { return storedSources(pool) })
	return func(s stitch.Span, want stitch.Hash) [][]byte {
		return stored.Rescue(ctx, sources(), s.First/stitch.ChunkSize, want, givenUp)
	}
}

// newMenders lets a pool's readers mend a chunk from its stored bytes, as a scan does.
func newMenders(ctx context.Context, pool []stitch.Source) func(*stitch.Tree) stitch.MendFunc {
	// wanted has the hash that each chunk was last asked for with.
	var wanted sync.Map
	fetcher := sync.OnceValue(func() *stored.Fetcher {
		return stored.NewFetcher(storedSources(pool), func(n uint64) (merkle.Hash, bool) {
			h, _ := wanted.Load(n)
			root, ok := h.(merkle.Hash)
			return root, ok
		})
	})
	return func(tree *stitch.Tree) stitch.MendFunc {
		buf := &segment.Buffer{Limit: cappedBytes}
		return func(s stitch.Span, want stitch.Hash) (stitch.Chunk, bool) {
			c := stitch.Chunk{Span: s}
			n := s.First / stitch.ChunkSize
			wanted.Store(n, want)
			prove := func(p *segment.Packed, _ entry.Hash) bool {
				var err error
				c.Entries, err = p.Decode(buf)
				return err == nil && merkle.RootOf(c.Entries, s.First, nil) == want
			}
			ok := fetcher().Find(ctx, n, prove, func(found stored.Found) {
				c.Source, c.Failed = found.Source, found.Damaged
				keeperAmong(pool).keepFound(tree, n, want, found)
			})
			if buf.Full() {
				buf = &segment.Buffer{Limit: buf.Limit} // or every worker would keep one this large
			}
			return c, ok
		}
	}
}
