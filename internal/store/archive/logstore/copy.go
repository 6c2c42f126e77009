package logstore

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A Copy is a Source that reads a log directory as it was when opened. It
// never writes or locks, so the directory may be suspect, damaged or in use.
type Copy struct {
	dir      string
	segments *segment.Dir
	size     uint64
	holes    merkle.Holes
	upper    *merkle.Pyramid
	tails    map[uint64]*copiedTail
	cache    cache
	// The tree file counts sealed chunks. From chunk dead on, the segments hold a branch that the log has left.
	sealed, dead uint64
	// unread is why some tails were not read to their ends.
	unread []error
}

// OpenCopy reads all that dir holds, with the tails that its node set aside. It fails only if dir cannot be listed.
func OpenCopy(dir string) (*Copy, error) { return openCopyOf(dir, true) }

// OpenCurrent is OpenCopy without the tails that were set aside, which may hold entries that the node has since dropped.
func OpenCurrent(dir string) (*Copy, error) { return openCopyOf(dir, false) }

func openCopyOf(dir string, withSetAside bool) (*Copy, error) {
	c := &Copy{dir: dir, segments: segment.NewDir(dir), tails: map[uint64]*copiedTail{}}
	// Tails come first: one that a live log removes meanwhile is in a segment by then.
	left := &tailLimits{files: maxTails, gaps: maxGaps, bytes: maxTailBytes}
	if err := c.openTails(left); err != nil {
		return nil, err
	}
	if withSetAside {
		if err := c.addSetAside(left); err != nil {
			return nil, err
		}
	}
	chunks, holes, _ := readTree(dir) // The segments make the same claims.
	c.holes, c.sealed, c.dead = holes, uint64(len(chunks)), MaxSize/segment.ChunkSize
	chunks = extendFromSegments(dir, chunks)
	tails := slices.Sorted(maps.Keys(c.tails))
	for _, chunk := range tails {
		if c.sealed <= chunk && chunk < uint64(len(chunks)) && c.contradicts(c.tails[chunk]) {
			chunks, c.dead = chunks[:chunk], chunk
		}
	}
	c.size = uint64(len(chunks)) * segment.ChunkSize
	for _, t := range c.tails {
		t.skipHoles(holes)
		if len(t.entries) > 0 {
			c.size = max(c.size, t.end())
		}
	}
	inSegments := uint64(len(chunks))
	for _, chunk := range tails {
		if chunk < inSegments || len(c.tails[chunk].entries) < segment.ChunkSize {
			continue
		}
		p, err := c.tailNodes(chunk)
		if err != nil {
			c.unread = append(c.unread, err)
			continue
		}
		chunks = setChunk(chunks, chunk, p.Row(segment.ChunkLevel)[0])
	}
	chunks = append(chunks, make([]merkle.Hash, int(c.size/segment.ChunkSize)-len(chunks))...)
	c.upper = merkle.NewPyramid(segment.ChunkLevel, 0, chunks, holes)
	return c, nil
}

// contradicts reports whether a segment has, undamaged, another entry than an intact one of t.
// The log was then rewound, and its node died before it could remove the old branch.
func (c *Copy) contradicts(t *copiedTail) bool {
	tiles, err := c.segments.Tiles(t.first / segment.ChunkSize)
	if err != nil {
		return false
	}
	var buf segment.Buffer
	for first := t.first; first < t.end(); first += segment.BlockSize {
		entries := buf.Reset(segment.BlockSize)
		_ = c.segments.Read(first, entries, &buf) // The hashes decide.
		before := segment.HashTiles(entries, first, c.holes)
		_ = t.read(first, entries, &buf, true) // What is not read contradicts nothing.
		for i, after := range segment.HashTiles(entries, first, c.holes) {
			if stored := tiles[int(first-t.first)/segment.TileSize+i]; before[i] == stored && after != stored {
				return true
			}
		}
	}
	return false
}

func setChunk(chunks []merkle.Hash, n uint64, h merkle.Hash) []merkle.Hash {
	chunks = append(chunks, make([]merkle.Hash, max(0, int(n)+1-len(chunks)))...)
	chunks[n] = h
	return chunks
}

// extendFromSegments adds the hashes of later chunks from the segments' headers.
func extendFromSegments(dir string, chunks []merkle.Hash) []merkle.Hash {
	known := uint64(len(chunks))
	files, _ := os.ReadDir(dir)
	for _, f := range files {
		n, ok := segment.Number(f.Name())
		if !ok || n < known/segment.Chunks || n >= MaxSize/segment.Size {
			continue
		}
		roots, held, _ := segment.NewDir(dir).Roots(n)
		for i, root := range roots {
			if chunk := n*segment.Chunks + uint64(i); held[i] && chunk >= known {
				chunks = setChunk(chunks, chunk, root)
			}
		}
	}
	return chunks
}

// Size implements Source.
func (c *Copy) Size() uint64 { return c.size }

// Holes implements Source.
func (c *Copy) Holes() merkle.Holes { return c.holes }

// Hashes implements Source.
func (c *Copy) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	return HashesOf(c, level, first, count)
}

// Hash implements Source. A node above damage may be wrong rather than missing.
func (c *Copy) Hash(level int, n uint64) (merkle.Hash, error) {
	if err := CheckNode(level, n, c.size, c.holes); err != nil {
		return merkle.Hash{}, err
	}
	if hole, ok := c.holes.Covering(n << level); ok && hole.Level == level {
		return hole.Hash, nil
	}
	if level >= segment.ChunkLevel {
		return c.upper.Hash(level, n)
	}
	top := merkle.Subtree{Level: segment.ChunkLevel, N: n << level / segment.ChunkSize}
	if level < segment.TileLevel {
		top = merkle.Subtree{Level: segment.TileLevel, N: n << level / segment.TileSize}
	}
	p, err := c.cache.get(top, func() (*merkle.Pyramid, error) {
		if top.Level == segment.ChunkLevel {
			return c.chunkNodes(top.N)
		}
		entries, err := c.readTile(top.First(), new(segment.Buffer))
		return merkle.NewPyramid(0, top.First(), leaves(entries), c.holes), err
	})
	if err != nil {
		return merkle.Hash{}, err
	}
	return p.Hash(level, n)
}

// chunkNodes returns a chunk's nodes from its tiles up: as its segment stores them, or else from its tail.
func (c *Copy) chunkNodes(chunk uint64) (*merkle.Pyramid, error) {
	tiles, err := c.segments.Tiles(chunk)
	if c.tails[chunk] != nil && (err != nil || chunk >= c.dead) {
		return c.tailNodes(chunk)
	}
	return merkle.NewPyramid(segment.TileLevel, chunk*segment.ChunkSize/segment.TileSize, tiles, c.holes), err
}

// tailNodes hashes the whole tiles of a tail, with one in memory at a time.
func (c *Copy) tailNodes(chunk uint64) (*merkle.Pyramid, error) {
	t := c.tails[chunk]
	var tiles []merkle.Hash
	var buf segment.Buffer
	for first := t.first; first+segment.TileSize <= t.end(); first += segment.TileSize {
		entries, err := c.readTile(first, &buf)
		if err != nil {
			return nil, err
		}
		tiles = append(tiles, merkle.RootOf(entries, first, c.holes))
	}
	return merkle.NewPyramid(segment.TileLevel, t.first/segment.TileSize, tiles, c.holes), nil
}

// readTile reads a tile, or as much of it as the log has. A tail stores no hashes, so
// there the entries beside damage are returned with no error, to be hashed.
func (c *Copy) readTile(first uint64, buf *segment.Buffer) ([][]byte, error) {
	entries, err := c.Read(first, int(min(segment.TileSize, c.size-first)), buf)
	if c.tails[first/segment.ChunkSize] != nil && !segment.Unread(err) {
		return entries, nil
	}
	return entries, err
}

// Read implements Source.
func (c *Copy) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	return out, eachChunk(first, out, func(first uint64, out [][]byte) error {
		chunk := first / segment.ChunkSize
		var err error
		if chunk < c.dead {
			err = c.segments.Read(first, out, buf)
		}
		if t := c.tails[chunk]; t != nil {
			// Until the tree file counts a chunk, its node too believes the tail and not the segment.
			err = cmp.Or(t.read(first, out, buf, chunk >= c.sealed), err)
		}
		if index, ok := firstMissing(out, first, c.holes); ok {
			return fmt.Errorf("entry %d: %w", index, cmp.Or(err, segment.ErrAbsent))
		}
		if segment.Unread(err) && c.tails[chunk] == nil {
			return err // the entries may lack their words
		}
		return nil
	})
}
