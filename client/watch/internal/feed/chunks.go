package feed

import (
	"context"
	"runtime"
	"sync"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

const (
	// mostChunks is how many are decoded at once. Each usually takes 25 MB.
	mostChunks = 8
	// largestChunk is the most bytes of entries in one. A larger one is read in tiles.
	largestChunk = 64 << 20
)

// A chunkReader gives a watch that is far behind whole chunks, as a mirror stores them.
// They take half the bytes of tiles and a fraction of the requests, and several are
// decoded at once. Their hashes are only the mirror's word, until the watch reaches a root.
type chunkReader struct {
	fetcher *stored.Fetcher
	sieve   *filter.Sieve
	// held has the chunks from first on. None from end on is wanted.
	held       []chunk
	first, end uint64
}

// A chunk is some entries, and what each is about. It has no entries if it did not come.
type chunk struct {
	hash    merkle.Hash
	entries [][]byte
	about   []filter.About
	buffer  segment.Buffer
}

// newChunkReader reads those of a log of this size that have no hole.
func (r *reader) newChunkReader(ctx context.Context, mirror string, log *tiles.Client, sieve *filter.Sieve, size uint64) *chunkReader {
	// Reads that are under way may outlast the reader's present records.
	chain := r.chain
	claimed := func(n uint64) (merkle.Hash, bool) {
		if hole, lost := chain.HoleFrom(n * segment.ChunkSize); lost && hole.First < (n+1)*segment.ChunkSize {
			return merkle.Hash{}, false
		}
		hash, err := log.Hash(segment.ChunkLevel, n)
		return hash, err == nil
	}
	// Unless the link is measured, a few chunks at once run out of time on a narrow one, and come again as tiles.
	fetcher := stored.NewFetcher([]*stored.Source{stored.Node(mirror, fetch.NewRoute(fetch.Share(ctx), r.http))}, claimed)
	fetcher.NoHints = true
	return &chunkReader{fetcher: fetcher, sieve: sieve, end: size / segment.ChunkSize}
}

// get returns the nth chunk, valid until the next call, or nil. Ask in ascending order.
func (r *chunkReader) get(ctx context.Context, n uint64) *chunk {
	if r.held == nil || n >= r.first+uint64(len(r.held)) {
		r.fill(ctx, n)
	}
	if c := &r.held[n-r.first]; c.entries != nil {
		return c
	}
	return nil
}

func (r *chunkReader) fill(ctx context.Context, first uint64) {
	if r.held == nil {
		r.held = make([]chunk, min(mostChunks, runtime.GOMAXPROCS(0)))
	}
	r.first = first
	r.fetcher.Expect(ctx, first, min(r.end, first+2*uint64(len(r.held))))
	var wait sync.WaitGroup
	for n := first; n < min(r.end, first+uint64(len(r.held))); n++ {
		c := &r.held[n-first]
		wait.Go(func() {
			if r.fetcher.Offer(ctx, n, c.decode) {
				c.describe(r.sieve.Describer())
			} else {
				c.entries = nil
			}
		})
	}
	wait.Wait()
}

// decode reports whether p holds entries with this hash.
func (c *chunk) decode(p *segment.Packed, want entry.Hash) bool {
	c.buffer.Limit = largestChunk
	entries, err := p.Decode(&c.buffer)
	c.entries, c.hash = entries, merkle.Hash(want)
	return err == nil && merkle.RootOf(entries, 0, nil) == c.hash
}

func (c *chunk) describe(d *filter.Describer) {
	c.about = c.about[:0]
	for _, logged := range c.entries {
		c.about = append(c.about, d.Describe(logged))
	}
}
