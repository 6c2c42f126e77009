package logstore

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/merkle"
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
}

type copiedTail struct {
	entries [][]byte
	// nodes hashes the entries when first asked. An audit opens many copies, and asks few.
	nodes   func() *merkle.Pyramid
	gaps    int // places before the last entry that the file has no frame for
	damaged bool
	// err is why the file could not be read to its end.
	err error
}

// maxGaps bounds the empty places in a copy's tails. Each costs as much memory as
// an entry and no disk, so a directory of tiny files could otherwise take it all.
const maxGaps = 4 * segment.ChunkSize

// OpenCopy fails only if dir cannot be listed.
func OpenCopy(dir string) (*Copy, error) {
	c := &Copy{dir: dir, segments: segment.NewDir(dir), tails: map[uint64]*copiedTail{}}
	// Tails come first: one that a live log removes meanwhile is in a segment by then.
	tails, err := listTails(dir)
	if err != nil {
		return nil, err
	}
	gaps := 0
	for i, chunk := range tails {
		if gaps > maxGaps {
			tails = tails[:i]
			break
		}
		c.tails[chunk] = copyTail(dir, chunk)
		gaps += c.tails[chunk].gaps
	}
	chunks, holes, _ := readTree(dir) // The segments make the same claims.
	chunks = extendFromSegments(dir, chunks)
	sealed := uint64(len(chunks))
	c.size, c.holes = sealed*segment.ChunkSize, holes
	for _, chunk := range tails {
		t, first := c.tails[chunk], chunk*segment.ChunkSize
		// A hole at a tail's end has no frames, and still counts towards the size.
		for ; gaps <= maxGaps && len(t.entries) < segment.ChunkSize && givenUp(holes, 0, first+uint64(len(t.entries))); gaps++ {
			t.entries = append(t.entries, nil)
		}
		t.nodes = sync.OnceValue(func() *merkle.Pyramid { return merkle.NewPyramid(0, first, leaves(t.entries), holes) })
		if len(t.entries) > 0 {
			c.size = max(c.size, first+uint64(len(t.entries)))
		}
		if chunk < sealed || len(t.entries) < segment.ChunkSize {
			continue
		}
		if top := t.nodes().Row(segment.ChunkLevel); len(top) > 0 {
			chunks = setChunk(chunks, chunk, top[0])
		}
	}
	chunks = append(chunks, make([]merkle.Hash, int(c.size/segment.ChunkSize)-len(chunks))...)
	c.upper = merkle.NewPyramid(segment.ChunkLevel, 0, chunks, holes)
	return c, nil
}

func copyTail(dir string, chunk uint64) *copiedTail {
	t := new(copiedTail)
	f, _, err := segment.OpenRegular(filepath.Join(dir, tailName(chunk)))
	if err != nil {
		t.err = err
		return t
	}
	defer f.Close()
	var room segment.Buffer // for a few large allocations, and not one for each entry
	t.err = scanTail(f, chunk, func(fr frame) {
		t.gaps += fr.position - len(t.entries)
		t.entries = append(t.entries, make([][]byte, fr.position-len(t.entries))...)
		kept := room.Alloc(len(fr.entry))
		copy(kept, fr.entry)
		t.entries = append(t.entries, kept)
		t.damaged = t.damaged || !fr.intact
	})
	return t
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

// TailDamaged reports whether an entry in a tail fails its checksum. Read
// returns it even so, since it may be the checksum that is wrong.
func (c *Copy) TailDamaged() bool {
	for _, t := range c.tails {
		if t.damaged {
			return true
		}
	}
	return false
}

// TailErrors returns why any tails could not be read. The log may then be longer than Size.
func (c *Copy) TailErrors() (errs []error) {
	for _, chunk := range slices.Sorted(maps.Keys(c.tails)) {
		if err := c.tails[chunk].err; err != nil {
			errs = append(errs, err)
		}
	}
	return errs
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
	chunk := n << level / segment.ChunkSize
	if t := c.tails[chunk]; t != nil {
		if h, err := t.nodes().Hash(level, n); err == nil {
			return h, nil
		}
	}
	top := merkle.Subtree{Level: segment.ChunkLevel, N: chunk}
	if level < segment.TileLevel {
		top = merkle.Subtree{Level: segment.TileLevel, N: n << level / segment.TileSize}
	}
	p, err := c.cache.get(top, func() (*merkle.Pyramid, error) {
		if top.Level == segment.ChunkLevel {
			tiles, err := c.segments.Tiles(chunk)
			return merkle.NewPyramid(segment.TileLevel, top.First()/segment.TileSize, tiles, c.holes), err
		}
		entries, err := c.Read(top.First(), segment.TileSize, new(segment.Buffer))
		return merkle.NewPyramid(0, top.First(), leaves(entries), c.holes), err
	})
	if err != nil {
		return merkle.Hash{}, err
	}
	return p.Hash(level, n)
}

// Read implements Source.
func (c *Copy) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	return out, eachChunk(first, out, func(first uint64, out [][]byte) error {
		err := c.segments.Read(first, out, buf)
		if t := c.tails[first/segment.ChunkSize]; t != nil {
			for i, e := range t.entries[min(len(t.entries), int(first%segment.ChunkSize)):] {
				if i < len(out) && out[i] == nil {
					out[i] = e
				}
			}
		}
		if index, ok := firstMissing(out, first, c.holes); ok {
			return fmt.Errorf("entry %d: %w", index, cmp.Or(err, segment.ErrAbsent))
		}
		return nil
	})
}
