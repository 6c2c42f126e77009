package stitch

import (
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
)

// Each byte of a distant source crosses a link that may be narrow. So such a source is read
// last, and for no more than is needed. That changes only the cost: all is still hashed into the root.

// A Place says what it costs to read a source. Sources are read in this order.
type Place int

// The places.
const (
	Near Place = iota
	// Own is the reader's copy of what it has proven before.
	Own
	Distant
	scattered
)

// A Placed source says where it is. Any other is Near.
type Placed interface{ Place() Place }

func placeOf(src Source) Place {
	if placed, ok := src.(Placed); ok {
		return placed.Place()
	}
	return Near
}

// Place implements Placed.
func (s *Sparse) Place() Place { return scattered }

// byPlace returns the positions of the sources, in the order in which to read them.
func byPlace(sources []Source) []int {
	order := make([]int, len(sources))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return int(placeOf(sources[a]) - placeOf(sources[b])) })
	return order
}

// hasHoleIn reports whether any of a chunk was given up. The cheap ways leave such a chunk to the others.
func (p *Pool) hasHoleIn(chunk uint64) bool {
	span := Span{chunk * ChunkSize, (chunk + 1) * ChunkSize}
	return slices.ContainsFunc(p.GivenUp, func(h merkle.Subtree) bool { return span.Overlaps(SpanOf(h)) })
}

type tileKey struct {
	source int
	tile   Span
}

// fetchEdge asks a distant source at once for the three things that its root at a size is made of: the hashes of
// its chunks, those of the last chunk's tiles, and the last tile. The source keeps each, and claim would ask in turn.
func (p *Pool) fetchEdge(source int, size uint64) {
	chunk, tile := size-size%ChunkSize, tileOf(size).First
	if placeOf(p.sources[source]) != Distant || p.hasHoleIn(size/ChunkSize) {
		return
	}
	var asking sync.WaitGroup
	for _, part := range []Span{{0, min(chunk, ChunkSize)}, {chunk, tile}, {tile, size}} {
		if part.Len() > 0 {
			asking.Go(func() { p.claim(source, part) })
		}
	}
	asking.Wait()
}

// distantClaim is claim inside a chunk. It goes by the hashes of tiles, and reads the entries of at most one.
func (p *Pool) distantClaim(source int, s Span) Hash {
	src, tile := p.sources[source], tileOf(s.First)
	if s.Len() >= tile.Len() {
		if _, _, complete := s.complete(); complete {
			return stored(src, s)
		}
		left, right := s.children()
		return parent(stored(src, left), p.distantClaim(source, right))
	}
	entries := p.distantTiles.get(tileKey{source, tile}, func() [][]byte {
		entries, _ := src.NewReader()(tile.First, int(min(tile.End, src.Size())-tile.First))
		return entries
	})
	if uint64(len(entries)) < s.End-tile.First {
		return Hash{}
	}
	if entries = entries[s.First-tile.First:][:s.Len()]; !lacksOnly(nil, entries, s.First) {
		return Hash{}
	}
	return merkle.RootOf(entries, s.First, nil)
}

// fromAfar tries the cheap ways to get a chunk of which a distant source is the next to be asked.
func (r *Reader) fromAfar(s Span, want Hash) (Chunk, bool) {
	if r.tree.pool.hasHoleIn(s.First / ChunkSize) {
		return Chunk{}, false
	}
	if c, ok := r.afterOwnStart(s, want); ok {
		return c, true
	}
	return r.mended(s, want) // As it is stored, a chunk is smaller than its tiles, and takes one request.
}

// afterOwnStart fetches only what the own copy lacks of a chunk. It asks every distant source for
// that much before any is asked for more, or one liar would have each turn of a follower fetch all of it.
func (r *Reader) afterOwnStart(s Span, want Hash) (Chunk, bool) {
	pool := r.tree.pool
	own, end := pool.ownStart(s)
	if own == nil {
		return Chunk{}, false
	}
	start, _ := own.NewReader()(s.First, int(end-s.First))
	for _, i := range pool.order {
		src := pool.sources[i]
		if placeOf(src) != Distant || src.Size() < s.End || !mayHold(src, s, want) {
			continue
		}
		rest, unread := src.NewReader()(end, int(s.End-end))
		if entries, outcome := r.compare(slices.Concat(start, rest), unread, s, want); outcome == True {
			return Chunk{Span: s, Entries: entries, Source: i}, true
		}
	}
	return Chunk{}, false
}

// ownStart returns the reader's own copy, and up to where to read it, if that
// ends inside a chunk and spares more bytes than tiles cost over stored chunks.
func (p *Pool) ownStart(chunk Span) (own Source, end uint64) {
	for _, src := range p.sources {
		if placeOf(src) != Own || src.Size() >= chunk.End {
			continue
		}
		if end = tileOf(src.Size()).First; end > chunk.First && (chunk.Len() < ChunkSize || end >= chunk.First+ChunkSize/4) {
			return src, end
		}
	}
	return nil, 0
}

// OwnsStartOf reports whether a Reader would fetch only the end of the nth chunk.
func (t *Tree) OwnsStartOf(n uint64) bool {
	own, _ := t.pool.ownStart(t.ChunkSpan(n))
	return own != nil
}
