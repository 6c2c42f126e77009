package audit

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// A reading feeds a replay with proven entries, and notes where they came from.
type reading struct {
	tree *stitch.Tree
	// lost is what the trustees gave up. It stays out even if a copy turns up,
	// or the same record would stand for two states.
	lost merkle.Holes
	// scanTo, for each source, is how far to check it even where another will do.
	scanTo []uint64

	mu       sync.Mutex
	holes    merkle.Holes
	repaired map[uint64]bool
	used     map[int]uint64
	damaged  map[int][]stitch.Span
}

func newReading(tree *stitch.Tree, lost merkle.Holes) *reading {
	return &reading{tree: tree, lost: lost, repaired: map[uint64]bool{}, used: map[int]uint64{}, damaged: map[int][]stitch.Span{}}
}

// newReader gives one of replay's workers its reader. The chunk is hashed here,
// in the memory that the worker then parses, and is not read again.
func (r *reading) newReader() replay.Reader {
	reader := r.tree.NewReader()
	return func(ctx context.Context, first, count uint64) ([][]byte, error) {
		n := first / stitch.ChunkSize
		var failed []int
		for source, end := range r.scanTo {
			if r.tree.ChunkSpan(n).End <= end && !reader.Holds(source, n) {
				failed = append(failed, source)
			}
		}
		reader.BeforePatience = func() { replay.AwaitTurn(ctx) }
		c := reader.Chunk(n)
		if err := ctx.Err(); err != nil {
			return nil, err // a search that was cut short must not pass for a hole
		}
		r.note(n, c, failed)
		r.lost.Clear(c.Entries, c.First)
		return c.Entries[:count], nil
	}
}

func (r *reading) note(n uint64, c stitch.Chunk, failed []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, source := range slices.Concat(c.Failed, failed) {
		r.damaged[source] = append(r.damaged[source], c.Span)
	}
	if c.Source >= 0 {
		r.used[c.Source] += c.Len()
	} else if slices.ContainsFunc(c.Entries, func(e []byte) bool { return e != nil }) {
		r.repaired[n] = true
	}
	r.holes = append(r.holes, c.Holes...)
}

// probe looks for both ends of each segment of a prefix that will not be read again,
// and notes the holes where one is gone. It finds files that were lost or cut short
// since an earlier audit. Other damage takes a scan.
func (r *reading) probe(size uint64) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for first := uint64(0); first < size; first += segment.Size {
		group.Go(func() error {
			reader, end := r.tree.NewReader(), min(first+segment.Size, size)
			lastSealed := max(first+1, end-end%stitch.ChunkSize) - 1
			for _, index := range []uint64{first, lastSealed, end - 1} {
				if reader.Entry(index) == nil {
					n := index / stitch.ChunkSize
					r.note(n, reader.Chunk(n), nil)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // no probe fails
}

// newHoles returns the holes met so far that were not given up before.
func (r *reading) newHoles() merkle.Holes {
	return slices.DeleteFunc(merkle.Outermost(r.holes), func(h merkle.Subtree) bool {
		old, ok := r.lost.Covering(h.First())
		return ok && old.Level >= h.Level
	})
}

// Lost returns the subtrees that these records give up.
func Lost(records ...*trust.Record) merkle.Holes {
	var holes merkle.Holes
	for _, r := range records {
		for _, h := range r.Lost {
			hole, _ := merkle.SubtreeOf(h.First, h.End, h.Hash)
			holes = append(holes, hole)
		}
	}
	return merkle.Outermost(holes)
}

// SpansOf returns the entries in holes as the fewest spans.
func SpansOf(holes merkle.Holes) []stitch.Span {
	var spans []stitch.Span
	for _, h := range holes {
		spans = append(spans, stitch.SpanOf(h))
	}
	return stitch.Join(spans)
}
