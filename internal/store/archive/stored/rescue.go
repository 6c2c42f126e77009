package stored

import (
	"bytes"
	"context"
	"slices"

	"meridian.example/cadastre/internal/base/uncached"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	// mostBases is how many copies a rescue builds on in turn. A mender tries words only
	// with the blocks of its first copy, which may be the worst.
	mostBases = 3
	// mostBorrowed is how many other headers, and how many other tables, are tried on each copy.
	mostBorrowed = 3
)

// A rescue is the last search for a chunk. One goroutine uses it.
type rescue struct {
	ctx     context.Context
	chunk   uint64
	want    merkle.Hash
	sources []*Source
	// indexes has each source's own, or nil if that does not locate the chunk.
	indexes []*segment.Index
	// layouts are the indexes that differ, and tables the block tables met so far.
	layouts []*segment.Index
	tables  [][]byte
}

// Rescue returns the tiles that can be proven of a chunk that no Fetcher finds whole, with
// nil for the other entries, or nil if there are none. It takes far longer than a fetch: it
// reads every copy several times, under the headers and block tables of the others too.
func Rescue(ctx context.Context, sources []*Source, chunk uint64, want merkle.Hash, givenUp merkle.Holes) [][]byte {
	r := &rescue{ctx: ctx, chunk: chunk, want: want, sources: sources, indexes: make([]*segment.Index, len(sources))}
	var bases, others []int
	for i := range sources {
		if r.readIndex(i) {
			bases = append(bases, i)
		} else {
			others = append(others, i)
		}
	}
	order := slices.Concat(bases, others)
	tiles := segment.NewRescue(chunk, want, givenUp)
	for first := 0; first < min(len(order), mostBases) && len(bases) > 0 && !tiles.Done(); first++ {
		mender := tiles.NewMender()
		for _, source := range slices.Concat(order[first:], order[:first]) {
			r.show(source, mender)
		}
		tiles.Take(mender)
	}
	return tiles.Entries()
}

// readIndex reports whether a source's own header locates the chunk.
func (r *rescue) readIndex(source int) bool {
	x, err := r.sources[source].index(r.ctx, r.chunk/segment.Chunks)
	if err != nil {
		return false
	}
	if _, ok := x.Locate(r.chunk, r.want); !ok {
		return false
	}
	r.indexes[source] = x
	known := slices.ContainsFunc(r.layouts, func(other *segment.Index) bool { return other.SameLayout(x, r.chunk) })
	if !known && len(r.layouts) < mostBorrowed {
		r.layouts = append(r.layouts, x)
	}
	return true
}

// show gives the mender each way to read one source's chunk, its own first.
func (r *rescue) show(source int, mender *segment.Mender) {
	read := func(at segment.Extent) ([]byte, error) {
		return r.sources[source].readInTurn(r.ctx, r.chunk/segment.Chunks, at, uncached.Buffer(at.Length+2*align))
	}
	own := r.indexes[source]
	if own != nil {
		r.showUnder(own, read, mender)
	}
	for _, layout := range r.layouts {
		if own != nil && own.SameLayout(layout, r.chunk) {
			continue
		}
		if x, err := layout.Over(r.chunk, read); err == nil {
			r.showUnder(x, read, mender)
		}
	}
}

func (r *rescue) showUnder(x *segment.Index, read func(segment.Extent) ([]byte, error), mender *segment.Mender) {
	at, _ := x.Locate(r.chunk, r.want) // only those that locate it are kept
	b, err := read(at)
	if err != nil {
		return
	}
	p := x.Packed(r.chunk, b)
	mender.Add(&p)
	own, measured := p.Table(), p.MeasuredTable()
	if !bytes.Equal(measured, own) {
		mender.Add(p.WithTable(measured))
	}
	for _, table := range r.tables {
		if !bytes.Equal(table, own) && !bytes.Equal(table, measured) {
			mender.Add(p.WithTable(table))
		}
	}
	known := slices.ContainsFunc(r.tables, func(table []byte) bool { return bytes.Equal(table, own) })
	if !known && len(r.tables) < mostBorrowed {
		r.tables = append(r.tables, own)
	}
}
