package replay_test

import (
	"context"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/batch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

// A randomLog is a log in memory. A chunk that is nil is one long hole, so a log
// of millions of entries costs little.
type randomLog struct {
	chunks [][][]byte
	size   uint64
	// spoiled has the signatures that do not hold.
	spoiled map[sig.Signature]bool
	// sealsTruly has a plain replay give every seal its root. sealed lists those that follow another kind of entry.
	sealsTruly bool
	sealed     []uint64
}

var (
	filler    = entry.Seal(entry.Hash{})
	lostChunk = make([][]byte, replay.ChunkSize)
)

func (l *randomLog) at(index uint64) []byte {
	if chunk := l.chunks[index/replay.ChunkSize]; chunk != nil {
		return chunk[index%replay.ChunkSize]
	}
	return nil
}

func (l *randomLog) set(index uint64, b []byte) {
	n := index / replay.ChunkSize
	for uint64(len(l.chunks)) <= n {
		l.chunks = append(l.chunks, nil)
	}
	if l.chunks[n] == nil {
		l.chunks[n] = slices.Repeat([][]byte{filler}, replay.ChunkSize)
	}
	l.chunks[n][index%replay.ChunkSize] = b
}

func (l *randomLog) seal(index uint64, root entry.Hash) {
	l.set(index, entry.Seal(root))
	if _, repeats := entry.ParseSeal(l.at(index - 1)); !repeats {
		l.sealed = append(l.sealed, index)
	}
}

func (l *randomLog) append(b []byte) {
	l.set(l.size, b)
	l.size++
}

func (l *randomLog) newReader() replay.Reader {
	return func(_ context.Context, first, count uint64) ([][]byte, error) {
		if chunk := l.chunks[first/replay.ChunkSize]; chunk != nil {
			return chunk[:count], nil
		}
		return lostChunk[:count], nil
	}
}

// storedLog offers the chunks of a log as a source stores them.
type storedLog struct {
	t      *testing.T
	packed map[uint64]*segment.Packed
	roots  map[uint64]merkle.Hash
}

// store writes real segments of the whole chunks that have no hole. One chunk in
// three gets no hints, and one in three false ones.
func (l *randomLog) store(t *testing.T) *storedLog {
	s := &storedLog{t, map[uint64]*segment.Packed{}, map[uint64]merkle.Hash{}}
	dir, whole := t.TempDir(), l.size/replay.ChunkSize
	for n := uint64(0); n*segment.Chunks < whole; n++ {
		w := must(segment.NewWriter(dir, n))
		for chunk := n * segment.Chunks; chunk < min(whole, (n+1)*segment.Chunks); chunk++ {
			entries := l.chunks[chunk]
			if entries != nil && !slices.ContainsFunc(entries, func(b []byte) bool { return b == nil }) {
				s.roots[chunk] = must(w.Add(chunk, entries, nil))
			}
		}
		if err := w.Commit(); err != nil {
			t.Fatal(err)
		}
	}
	segments := segment.NewDir(dir)
	var hinter batch.Hinter
	for chunk, root := range s.roots {
		p := new(segment.Packed)
		if err := segments.Pack(chunk, root, p); err != nil {
			t.Fatal(err)
		}
		if kind := (chunk + l.size) % 3; kind > 0 {
			p.Hints = hinter.Append(nil, l.chunks[chunk])
			for i := 0; kind == 2 && i < len(p.Hints); i += 100 {
				p.Hints[i] ^= 1
			}
		}
		s.packed[chunk] = p
	}
	return s
}

func (*storedLog) Expect(context.Context, uint64, uint64) {}

// Offer first shows the wrong chunk, as a damaged source would, and then the right one.
func (s *storedLog) Offer(ctx context.Context, chunk uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	p, want := s.packed[chunk], entry.Hash(s.roots[chunk])
	if p == nil {
		return false
	}
	if other := s.packed[chunk+1]; other != nil && chunk%2 == 0 && prove(other, want) {
		s.t.Errorf("chunk %d passed for chunk %d", chunk+1, chunk)
	}
	if !prove(p, want) {
		if ctx.Err() == nil { // a replay that has ended gives up the chunk in hand
			s.t.Errorf("the true chunk %d was refused", chunk)
		}
		return false
	}
	return true
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
