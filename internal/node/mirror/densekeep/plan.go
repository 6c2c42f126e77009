package densekeep

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/dense"
	"meridian.example/cadastre/internal/store/densewire"
)

const (
	// mostBack is how far before the head the cache reaches. A check that awaits its ruling fetches no more.
	mostBack = 1 << 26
	// chunkBytes is a little more than a chunk of changes takes in the dense form.
	chunkBytes = 100 * segment.ChunkSize
)

// A group is the chunks, or the pieces of a state, that share a prelude. Every mirror forms the same
// groups from the same log and bases, and so makes the same files.
type group struct {
	// name is that of its manifest. It changes with any of the items.
	name string
	list string
	// first is the entry from which on a check has use for it.
	first uint64
	items []item
	// bytes is about how much disk it will take.
	bytes uint64
}

// An item is a chunk or a piece.
type item struct {
	hash [sha256.Size]byte
	// read returns it, checked against its hash, and valid until buf is used again.
	read func(buf *segment.Buffer) (plain, error)
	// stored returns the bytes of its stored form.
	stored func() int
}

type plain interface {
	showTo(*dense.Survey)
	encode(*dense.Prelude) ([]byte, error)
}

type chunk struct {
	first   uint64
	entries [][]byte
}

func (c chunk) showTo(s *dense.Survey)                  { s.AddChunk(c.first, c.entries) }
func (c chunk) encode(p *dense.Prelude) ([]byte, error) { return p.EncodeChunk(c.first, c.entries) }

type piece []byte

func (b piece) showTo(s *dense.Survey)                  { s.AddPiece(b) }
func (b piece) encode(p *dense.Prelude) ([]byte, error) { return p.EncodePiece(b) }

// plan returns the groups that are worth having in a log of some size, the newest first. Checks start
// at a base, so those are the recent bases' states, and the log from the oldest base on.
func (m Mirror) plan(size uint64) (groups []*group) {
	whole := m.Bases()
	if len(whole) == 0 {
		return nil
	}
	slices.SortFunc(whole, func(a, b *bases.Base) int { return cmp.Compare(b.Tree.Size, a.Tree.Size) })
	reach := (size - min(size, mostBack)) / bases.Stride * bases.Stride
	first := max(reach, whole[len(whole)-1].Tree.Size)
	for _, run := range runsOf(first/segment.ChunkSize, size/segment.ChunkSize) {
		groups = append(groups, m.chunkGroup(run[0], run[1]))
	}
	for i, b := range whole {
		if i == 0 || b.Tree.Size >= reach {
			groups = append(groups, m.stateGroup(b))
		}
	}
	groups = slices.DeleteFunc(groups, func(g *group) bool { return len(g.items) == 0 || len(g.items) > densewire.MaxForms })
	slices.SortStableFunc(groups, func(a, b *group) int { return cmp.Compare(b.first, a.first) })
	return groups
}

// runsOf divides the chunks from first up to end by strides. The last stride still grows, so it is divided
// by segments. That costs 2% more bytes, and only the last segment is coded again for each new chunk.
func runsOf(first, end uint64) (runs [][2]uint64) {
	for first < end {
		next := (first/densewire.StrideChunks + 1) * densewire.StrideChunks
		if next > end {
			next = min(end, (first/segment.Chunks+1)*segment.Chunks)
		}
		runs, first = append(runs, [2]uint64{first, next}), next
	}
	return runs
}

// chunkGroup leaves out the chunks with holes, which no reader fetches whole.
func (m Mirror) chunkGroup(first, end uint64) *group {
	var items []item
	holes := m.Log.Holes()
	for n := first; n < end; n++ {
		root, err := m.Log.Hash(segment.ChunkLevel, n) // It fails if the log has just been cut.
		if err != nil || len(holes.Within(n*segment.ChunkSize, (n+1)*segment.ChunkSize)) > 0 {
			continue
		}
		read := func(buf *segment.Buffer) (plain, error) { return readChunk(m.Log, n, root, buf) }
		items = append(items, item{root, read, func() int { return m.ChunkBytes(n, root) }})
	}
	return newGroup(densewire.ListOfChunk(first), first*segment.ChunkSize, items, uint64(len(items))*chunkBytes)
}

func readChunk(log logstore.Source, n uint64, root merkle.Hash, buf *segment.Buffer) (plain, error) {
	first := n * segment.ChunkSize
	entries, err := log.Read(first, segment.ChunkSize, buf)
	switch {
	case buf.Full() || errors.Is(err, segment.ErrLimit):
		return nil, dense.ErrTooLarge
	case err != nil:
		return nil, err
	case slices.ContainsFunc(entries, func(e []byte) bool { return e == nil }) || merkle.RootOf(entries, 0, nil) != root:
		return nil, fmt.Errorf("the chunk from entry %d on is damaged, or has just been replaced", first)
	}
	return chunk{first, entries}, nil
}

func (m Mirror) stateGroup(b *bases.Base) *group {
	var items []item
	var bytes uint64
	for _, p := range b.PiecesOf(bases.State) {
		bytes += uint64(p.Length) / 3
		read := func(*segment.Buffer) (plain, error) {
			checked, err := m.Piece(p)
			return piece(checked), err
		}
		items = append(items, item{p.Hash, read, func() int { return m.PieceBytes(p) }})
	}
	return newGroup(densewire.ListOfBase(b.ID()), b.Tree.Size, items, bytes)
}

func newGroup(list string, first uint64, items []item, bytes uint64) *group {
	sum := sha256.New()
	for _, it := range items {
		sum.Write(it.hash[:])
	}
	return &group{name: fmt.Sprintf("%s-%.16x", list, sum.Sum(nil)), list: list, first: first, items: items, bytes: bytes}
}
