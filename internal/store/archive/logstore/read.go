package logstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// ErrUnavailable reports entries or hashes that are absent or damaged here,
// and in every copy at hand.
var ErrUnavailable = errors.New("no true copy is at hand; restore a peer or a backup")

// Lacks reports whether an error of a Log says that its disk was read, and does not hold what was asked for.
func Lacks(err error) bool { return errors.Is(err, ErrUnavailable) && !segment.Unread(err) }

// withUnread adds to err the fault of a read, if that says nothing of the bytes on the disk.
func withUnread(err, fault error) error {
	if segment.Unread(fault) {
		return fmt.Errorf("%w: %w", err, fault)
	}
	return err
}

// A view reads a Log, with or without the help of its peers.
type view struct {
	l     *Log
	peers bool
}

// Local returns the log as a Source that never uses the network. Serve peers
// from it, or two logs that lack a segment would ask each other for ever.
func (l *Log) Local() Source { return view{l, false} }

// Size returns the number of entries.
func (v view) Size() uint64 {
	v.l.mu.RLock()
	defer v.l.mu.RUnlock()
	return v.l.size()
}

// Holes returns the ranges that recoveries gave up.
func (v view) Holes() merkle.Holes {
	v.l.mu.RLock()
	defer v.l.mu.RUnlock()
	return slices.Clip(v.l.holes)
}

// Segments implements OnDisk.
func (v view) Segments() *segment.Dir { return segment.NewDir(v.l.dir) }

// askCopies is ask for the copies that v may use.
func askCopies[T any](v view, tiles int, question func(Source) T) iter.Seq[T] {
	var others Copies
	for _, c := range v.l.directories() {
		others.Near = append(others.Near, c)
	}
	if v.peers && v.l.opts.Peers != nil {
		others.Peers = v.l.opts.Peers()
	}
	// A Source's methods take no context. Each request has a limit of its own.
	return ask(context.Background(), v.l, others, tiles, question)
}

func (l *Log) directories() []*Copy {
	if l.opts.Directories == nil {
		return nil
	}
	return l.opts.Directories()
}

// Hashes returns count nodes of one level. Those hidden by holes are zero.
func (v view) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return HashesOf(v, level, first, count)
}

// Hash returns a complete node.
func (v view) Hash(level int, n uint64) (merkle.Hash, error) {
	h, inMemory, err := v.l.memoryHash(level, n)
	if inMemory || err != nil {
		return h, err
	}
	var p *merkle.Pyramid
	if level >= segment.TileLevel {
		p, err = v.chunkNodes(n << level / segment.ChunkSize)
	} else {
		p, err = v.tileNodes(n << level / segment.TileSize)
	}
	if err != nil {
		return merkle.Hash{}, err
	}
	return p.Hash(level, n)
}

func (l *Log) memoryHash(level int, n uint64) (h merkle.Hash, ok bool, err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if err := CheckNode(level, n, l.size(), l.holes); err != nil {
		return h, false, err
	}
	if hole, lost := l.holes.Covering(n << level); lost && hole.Level == level {
		return hole.Hash, true, nil
	}
	if level >= segment.ChunkLevel {
		h, err = l.upper.Hash(level, n)
		return h, true, err
	}
	if chunk := n << level / segment.ChunkSize; chunk >= l.sealed {
		h, err = l.tails[chunk-l.sealed].nodes.Hash(level, n)
		return h, true, err
	}
	return h, false, nil
}

// chunkNodes returns a sealed chunk's nodes, from its tiles up.
func (v view) chunkNodes(chunk uint64) (*merkle.Pyramid, error) {
	const tiles = segment.ChunkSize / segment.TileSize
	want, err := v.Hash(segment.ChunkLevel, chunk)
	if err != nil {
		return nil, err
	}
	top := merkle.Subtree{Level: segment.ChunkLevel, N: chunk, Hash: want}
	return v.l.cache.get(top, func() (*merkle.Pyramid, error) {
		holes := v.Holes()
		var p *merkle.Pyramid
		proven := func(hashes []merkle.Hash, _ error) bool {
			p = merkle.NewPyramid(segment.TileLevel, chunk*tiles, hashes, holes)
			return len(hashes) == tiles && p.Row(segment.ChunkLevel)[0] == want
		}
		stored, fault := v.l.segments.Tiles(chunk)
		if proven(stored, fault) {
			return p, nil
		}
		v.l.report(chunk)
		for hashes := range askCopies(v, 1, func(src Source) []merkle.Hash {
			hashes, _ := src.Hashes(segment.TileLevel, chunk*tiles, tiles) // they are checked
			return hashes
		}) {
			if proven(hashes, nil) {
				return p, nil
			}
		}
		if proven(v.l.rehash(top), nil) {
			return p, nil
		}
		return nil, withUnread(fmt.Errorf("hashes of entries [%d, %d): %w", top.First(), top.End(), ErrUnavailable), fault)
	})
}

// tileNodes returns a sealed tile's nodes, from its leaves up.
func (v view) tileNodes(tile uint64) (*merkle.Pyramid, error) {
	want, err := v.Hash(segment.TileLevel, tile)
	if err != nil {
		return nil, err
	}
	top := merkle.Subtree{Level: segment.TileLevel, N: tile, Hash: want}
	p, err := view{v.l, false}.hashTile(top, &v.l.cache.fromDisk)
	if v.peers && errors.Is(err, ErrUnavailable) {
		return v.hashTile(top, &v.l.cache.fromPeers)
	}
	return p, err
}

// hashTile returns the nodes under top. Unless they are cached, it reads the tile in one of the turns.
func (v view) hashTile(top merkle.Subtree, turns *tileTurns) (*merkle.Pyramid, error) {
	return v.l.cache.getInTurn(top, turns, func() (*merkle.Pyramid, error) {
		entries, err := v.Read(top.First(), segment.TileSize, new(segment.Buffer))
		if err != nil {
			return nil, err
		}
		p := merkle.NewPyramid(0, top.First(), leaves(entries), v.Holes())
		if p.Row(segment.TileLevel)[0] != top.Hash {
			return nil, fmt.Errorf("the log was replaced while reading entry %d; try again", top.First())
		}
		return p, nil
	})
}

// Read returns count entries, valid until buf is used again, each checked
// against the tree. Those in holes are nil. So are those of which no true copy
// is at hand, or that take more than buf may, and then it also returns an error.
func (v view) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	if size := v.Size(); first > size || uint64(count) > size-first {
		return out, fmt.Errorf("the range of %d entries from %d %w, at size %d", count, first, merkle.ErrBeyond, size)
	}
	return out, eachChunk(first, out, func(first uint64, out [][]byte) error {
		_, err := v.readChunk(first, out, buf)
		return err
	})
}

// readChunk fills out, which lies in one chunk. It also returns how many
// entries had to come from another copy.
func (v view) readChunk(first uint64, out [][]byte, buf *segment.Buffer) (borrowed int, err error) {
	if givenUp(v.Holes(), segment.ChunkLevel, first/segment.ChunkSize) {
		return 0, nil
	}
	inTail, err := v.l.readTail(first, out, buf)
	if err != nil {
		return 0, err
	}
	if inTail {
		return v.prove(0, first, out, buf.Limit)
	}
	// A segment's entries can be checked only as whole tiles.
	skip := int(first % segment.TileSize)
	whole := out
	if skip != 0 || len(out)%segment.TileSize != 0 {
		whole = make([][]byte, (skip+len(out)+segment.TileSize-1)/segment.TileSize*segment.TileSize)
	}
	fault := v.l.segments.Read(first-uint64(skip), whole, buf) // The hashes decide.
	if buf.Full() {
		clear(out)
		return 0, segment.ErrLimit
	}
	borrowed, err = v.prove(segment.TileLevel, first-uint64(skip), whole, buf.Limit)
	copy(out, whole[skip:])
	if err != nil {
		err = withUnread(err, fault)
	}
	return borrowed, err
}

// readTail fills out, unchecked, if those entries are in a tail.
func (l *Log) readTail(first uint64, out [][]byte, buf *segment.Buffer) (inTail bool, err error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	chunk := first / segment.ChunkSize
	if chunk < l.sealed || first+uint64(len(out)) > l.size() {
		return false, nil
	}
	return true, l.tails[chunk-l.sealed].read(first, out, buf)
}

// prove checks entries against the nodes of one level, and replaces each
// group that fails with a true one from another copy, or else with nils.
// Each copy is read under the limit, as a Buffer has it.
func (v view) prove(level int, first uint64, entries [][]byte, limit int) (borrowed int, err error) {
	width := 1 << level
	holes := v.Holes().Within(first, first+uint64(len(entries)))
	defer holes.Clear(entries, first)
	want, err := v.Hashes(level, first>>level, len(entries)/width)
	if err != nil {
		clear(entries)
		return 0, err
	}
	good := func(group [][]byte, i int) bool {
		at := first + uint64(i*width)
		if _, missing := firstMissing(group, at, holes); missing {
			return false
		}
		if level == 0 {
			return givenUp(holes, 0, at) || merkle.Leaf(group[0]) == want[i]
		}
		return merkle.RootOf(group, at, holes) == want[i]
	}
	var bad []int
	for i := range want {
		if group := entries[i*width:][:width]; !good(group, i) {
			bad = append(bad, i)
			clear(group)
		}
	}
	if len(bad) == 0 {
		return 0, nil
	}
	v.l.report(first / segment.ChunkSize)
	from, count := bad[0], (bad[len(bad)-1]+1-bad[0])*width
	for theirs := range askCopies(v, 1+count/segment.TileSize, func(src Source) borrowing {
		buf := &segment.Buffer{Limit: limit}
		entries, err := src.Read(first+uint64(from*width), count, buf) // they are checked
		return borrowing{entries, buf.Full() || limit > 0 && errors.Is(err, segment.ErrLimit)}
	}) {
		bad = slices.DeleteFunc(bad, func(i int) bool {
			group := theirs.entries[(i-from)*width:][:width]
			if !good(group, i) {
				return false
			}
			borrowed += copy(entries[i*width:], group)
			return true
		})
		if len(bad) == 0 {
			return borrowed, nil
		}
		// If that copy is true, no other fits either. Reading by blocks is right whether it is or not.
		if theirs.tooLarge {
			return borrowed, fmt.Errorf("entry %d: %w", first+uint64(bad[0]*width), segment.ErrLimit)
		}
	}
	return borrowed, fmt.Errorf("entry %d: %w", first+uint64(bad[0]*width), ErrUnavailable)
}

// A borrowing is what another copy gave.
type borrowing struct {
	entries  [][]byte
	tooLarge bool
}

// Entry returns one entry.
func (l *Log) Entry(index uint64) ([]byte, error) {
	entries, err := l.Read(index, 1, new(segment.Buffer))
	if err == nil && entries[0] == nil {
		err = fmt.Errorf("entry %d %w", index, merkle.ErrHole)
	}
	return slices.Clone(entries[0]), err
}

// Root returns the tree hash of the first size entries.
func (l *Log) Root(size uint64) (merkle.Hash, error) { return merkle.Root(l, size) }

// Edge returns the right edge, for computing roots ahead of Append.
func (l *Log) Edge() (merkle.Edge, error) { return merkle.EdgeOf(l, 0, l.Size()) }

// ProveInclusion proves that an entry is in the tree of that size.
func (l *Log) ProveInclusion(index, size uint64) ([]merkle.Hash, error) {
	return merkle.ProveInclusion(l, index, size)
}

// ProveConsistency proves that the tree of that size extends the old one.
func (l *Log) ProveConsistency(old, size uint64) ([]merkle.Hash, error) {
	return merkle.ProveConsistency(l, old, size)
}

// ReadHashes implements tlog.HashReader.
func (l *Log) ReadHashes(indexes []int64) ([]merkle.Hash, error) {
	hashes := make([]merkle.Hash, len(indexes))
	for i, index := range indexes {
		level, n := tlog.SplitStoredHashIndex(index)
		var err error
		if hashes[i], err = l.Hash(level, uint64(n)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}
