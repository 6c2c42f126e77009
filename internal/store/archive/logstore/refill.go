package logstore

import (
	"context"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// StoredHash returns the hash of a sealed chunk that has no hole.
func (l *Log) StoredHash(chunk uint64) (merkle.Hash, bool) {
	_, sealed := l.sealedIn(chunk / segment.Chunks)
	if chunk >= sealed || len(l.Holes().Within(chunk*segment.ChunkSize, (chunk+1)*segment.ChunkSize)) > 0 {
		return merkle.Hash{}, false
	}
	h, err := l.Hash(segment.ChunkLevel, chunk)
	return h, err == nil
}

// chunkBuffers keeps a serving node from making garbage for each segment.
var chunkBuffers = sync.Pool{New: func() any { return &segment.Buffer{Limit: maxHeld} }}

// refill writes segment n anew with chunks [first, end) from any copies, and shows
// them to visit. It copies them as they are stored where it can, and proves each on
// its way. It holds no lock meanwhile, so many can run beside sealing.
//
// It gives up at the first difficulty, for a slower repair to meet and explain, and
// then returns the index up to which it has visited.
func (l *Log) refill(ctx context.Context, n, first, end uint64, visit func(uint64, [][]byte)) (visited uint64, done bool) {
	holes := l.Holes()
	roots, err := l.Hashes(segment.ChunkLevel, first, int(end-first))
	if err != nil {
		return 0, false
	}
	w, err := segment.NewWriter(l.dir, n)
	if err != nil {
		return 0, false
	}
	defer w.Abort()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var fetcher *stored.Fetcher
	if l.opts.Stored != nil {
		fetcher = l.opts.Stored()
		fetcher.Expect(ctx, first, end)
	}
	buf := chunkBuffers.Get().(*segment.Buffer)
	defer chunkBuffers.Put(buf)
	for chunk := first; chunk < end; chunk++ {
		at := chunk * segment.ChunkSize
		if givenUp(holes, segment.ChunkLevel, chunk) {
			continue
		}
		entries, err := copyStored(ctx, fetcher, w, chunk, roots[chunk-first], buf)
		if entries == nil && err == nil && ctx.Err() == nil {
			entries, err = l.Read(at, segment.ChunkSize, buf) // no copy stores it whole, so it comes by tiles
			if err == nil {
				err = l.addChunk(w, chunk, entries)
			}
		}
		if err != nil || ctx.Err() != nil {
			return at, false
		}
		visit(at, entries)
	}

	l.files.Lock()
	defer l.files.Unlock()
	// The log may have been sealed further, or replaced, while no lock was held.
	_, sealed := l.sealedIn(n)
	unchanged := sealed == end && l.stillHas(first, roots, holes)
	return end * segment.ChunkSize, unchanged && w.Commit() == nil
}

// copyStored adds a chunk as some copy stores it, and returns its entries, or nil if
// none has it so. Its hints are not checked: MendHints does that later.
func copyStored(ctx context.Context, from *stored.Fetcher, w *segment.Writer, chunk uint64, root merkle.Hash, buf *segment.Buffer) (entries [][]byte, err error) {
	prove := func(p *segment.Packed, _ entry.Hash) bool {
		var bad error
		entries, bad = p.Decode(buf)
		return bad == nil && p.ProveTiles(entries, root)
	}
	found := from != nil && from.Find(ctx, chunk, prove, func(found stored.Found) { err = w.AddPacked(chunk, root, found.Packed) })
	if !found {
		return nil, nil
	}
	return entries, err
}
