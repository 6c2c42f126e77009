package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/tlog"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/client/internal/transport"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
)

const (
	// tilesAtOnce is how many tiles of the log are asked for together, at most.
	tilesAtOnce = 16
	// bytesAtOnce is about how much they may hold together, going by the tiles before them.
	bytesAtOnce = 4 << 20
	// stretchTime is how long one replica is read before its entries are proven, and count.
	stretchTime = readAttempt / 2
)

// A scan reads every entry of a part of the log. Only that shows that some change is not
// there: a replica can leave any entry out of a history, and its leader seals the state.
type scan struct {
	// Next is the first entry that has not been read.
	Next uint64 `json:"next"`
	// Found are the changes that were picked, in order.
	Found []scanned `json:"found"`
}

type scanned struct {
	Index uint64 `json:"index"`
	Entry []byte `json:"entry"`
}

// A picker says whether a change is sought. It keeps nothing of it, and may run several times at once.
type picker func(*entry.Change) bool

// scanOn reads some more of head's log, but no entry from end on. Entries that a recovery gave up are passed over.
func (c *Client) scanOn(ctx context.Context, head *Head, s *scan, end uint64, pick picker) error {
	first := s.Next
	more, err := read(ctx, c, func(ctx context.Context, e *endpoint, _ *Head) (scan, *Head, error) {
		more, err := readStretch(ctx, e, head, first, end, pick)
		return more, nil, err
	})
	if err != nil {
		return err
	}
	s.Next, s.Found = more.Next, append(s.Found, more.Found...)
	return nil
}

// readStretch reads from first on for about stretchTime, and proves what it has read.
// It ends before a tile that fails. The first tile is fetched alone, so that it shares
// the link with no other, and each stretch gains one.
func readStretch(ctx context.Context, e *endpoint, head *Head, first, end uint64, pick picker) (s scan, err error) {
	hole, lost := head.chain.UpTo(head.Number.Epoch).HoleFrom(first)
	if lost && hole.First <= first {
		return scan{Next: hole.End}, nil
	}
	if lost {
		end = min(end, hole.First)
	}
	edge, err := fetchEdge(ctx, e, first, head.Tree)
	if err != nil {
		return s, err
	}
	began, tiles := time.Now(), uint64(1)
	for edge.Size() < end {
		from, received := edge.Size(), e.TileBytes.Load()
		leaves, found, err := fetchEntries(ctx, e, from, min(end, from-from%torchwood.TileWidth+tiles*torchwood.TileWidth), from == first, pick)
		for _, leaf := range leaves {
			edge.Append(leaf)
		}
		s.Found = append(s.Found, found...)
		if err != nil && edge.Size() > first {
			break
		}
		if err != nil {
			return s, err
		}
		tileSize := uint64(e.TileBytes.Load()-received) / tiles
		tiles = min(max(bytesAtOnce/max(tileSize, 1), 1), tilesAtOnce)
		// A small first tile that took long shows a far replica, which is worth one wide request.
		if time.Since(began) >= stretchTime && (from > first || tiles == 1) {
			break
		}
	}
	s.Next = edge.Size()
	prefix, err := provePrefix(ctx, e.GetShownJSON, s.Next, head.Tree)
	if err == nil && edge.Root() != prefix.Root {
		err = errors.New("its entries do not hash to the cosigned checkpoint")
	}
	return s, err
}

// fetchEdge returns the edge of a tree's first size entries, which are not all of them. A consistency proof
// has its subtrees, lowest first: they are the hashes that RFC 9162, section 2.1.4.2, puts into the older root.
func fetchEdge(ctx context.Context, e *endpoint, size uint64, tree checkpoint.Tree) (edge merkle.Edge, err error) {
	if size == 0 {
		return edge, nil
	}
	prefix, err := provePrefix(ctx, e.GetJSON, size, tree)
	if err != nil {
		return edge, err
	}
	path, level := prefix.Proof, bits.TrailingZeros64(size)
	if size == 1<<level {
		edge.AppendSubtree(level, prefix.Root)
		return edge, nil
	}
	var subtrees [64]merkle.Hash
	subtrees[level], path = path[0], path[1:]
	// The proof has been checked, so it has a hash for each sibling on the way up.
	for older, newer := (size-1)>>level, (tree.Size-1)>>level; older > 0; older, newer, level = older>>1, newer>>1, level+1 {
		if older&1 == 1 {
			subtrees[level] = path[0]
		}
		if older&1 == 1 || older != newer {
			path = path[1:]
		}
	}
	for level, hash := range slices.Backward(subtrees[:]) {
		if size>>level&1 == 1 {
			edge.AppendSubtree(level, hash)
		}
	}
	return edge, nil
}

// fetchEntries returns the unchecked leaves from first up to end, and the changes among them that pick takes.
// With an error it returns those of the tiles before the one that failed.
//
// Many large tiles together may outlast the call, every time. So they get half the time that is left, and
// the rest is for the proof. If they are needed for the stretch to gain anything, they get it all.
func fetchEntries(ctx context.Context, e *endpoint, first, end uint64, needed bool, pick picker) ([]merkle.Hash, []scanned, error) {
	const width = torchwood.TileWidth
	leaves := make([]merkle.Hash, end-first)
	found := make([][]scanned, (end-1)/width-first/width+1)
	failures := make([]error, len(found))
	if !needed {
		half, cancel := context.WithTimeout(ctx, time.Until(transport.Deadline(ctx, 0))/2)
		defer cancel()
		ctx = half
	}
	var group sync.WaitGroup
	for i := range found {
		n := first/width + uint64(i)
		tileEnd := min(end, (n+1)*width)
		path := "/log/" + torchwood.TilePath(tlog.Tile{H: torchwood.TileHeight, L: -1, N: int64(n), W: int(tileEnd - n*width)})
		take := func(body []byte) error {
			var decoder entry.Decoder
			var change entry.Change
			for index := n * width; index < tileEnd; index++ {
				logged, rest, err := torchwood.ReadTileEntry(body)
				if err != nil {
					return fmt.Errorf("%s: %w", path, err)
				}
				body = rest
				if index < first {
					continue
				}
				leaves[index-first] = merkle.Leaf(logged)
				if entry.TypeOf(logged) != entry.TypeChange {
					continue
				}
				if _, err := decoder.Decode(logged, &change); err == nil && pick(&change) {
					found[i] = append(found[i], scanned{index, slices.Clone(logged)})
				}
			}
			return nil
		}
		group.Go(func() { failures[i] = e.GetShown(ctx, e.Tiles, path, take) })
	}
	group.Wait()
	for i, err := range failures {
		if err != nil {
			read := max(first, (first/width+uint64(i))*width) - first
			return leaves[:read], slices.Concat(found[:i]...), err
		}
	}
	return leaves, slices.Concat(found...), nil
}

// SearchLog returns the index of each copy of a change in head's log, below end. Unlike FindLogged
// it misses none, since it reads every entry that was logged since the change was drafted.
// After a failure, the next call with the same memory goes on where this one stopped.
func (c *Client) SearchLog(ctx context.Context, head *Head, change *entry.Change, end uint64) (indexes []uint64, err error) {
	id, stamp := change.ID(), change.Stamp
	name := entry.Sum("cadastre/change-scan/v1\n", fmt.Append(nil, head.context(), id))
	defer c.forgetOldSearches()
	copies, err := c.scanKept(ctx, head, filepath.Join(searchesDir, name.String()), stamp.Seen, min(end, head.Tree.Size), func(logged *entry.Change) bool {
		return logged.Stamp == stamp && logged.ID() == id
	})
	if err != nil {
		return nil, fmt.Errorf("reading the log since the change was drafted: %w", err)
	}
	for _, found := range copies {
		indexes = append(indexes, found.Index)
	}
	return indexes, nil
}
