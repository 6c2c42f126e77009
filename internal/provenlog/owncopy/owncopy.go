// Package owncopy keeps in a work directory what its owner has proven of the log, so that
// nothing crosses the network twice.
//
// The copy is an archive with no documents, records or checkpoints, and may lack any chunk. It is
// believed no more than any other source: readers hash all that it gives, and damage is
// overwritten once the chunk has been fetched again (keep.go). It never fills its disk (room.go).
package owncopy

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// A Copy is a stitch.Source that grows while it is read. It is safe for concurrent use, also by
// several processes, and needs no closing.
type Copy struct {
	// Free returns the bytes that its disk has left. Limit is the most that it may take.
	Free  func() uint64
	Limit uint64

	dir      string
	segments *segment.Dir
	create   func() error
	// slack is what LeaveFree was told, or nil.
	slack atomic.Pointer[uint64]

	mu sync.Mutex
	// held has the hash that the segments claim for each whole chunk, and whole is where the last of those ends.
	held  map[uint64]merkle.Hash
	whole uint64
	// damaged has those of the held chunks that are known not to match. What is left of them is still read.
	damaged map[uint64]bool
	// skeleton has the last, partial chunk and the hashes of all before it. It may be nil.
	skeleton *logstore.Copy
}

// Open returns the copy in dir, which is made when something is first kept.
func Open(dir string) *Copy {
	log := archive.LogDir(dir)
	c := &Copy{Limit: limitFromEnvironment(), dir: dir, segments: segment.NewDir(log), held: map[uint64]merkle.Hash{}, damaged: map[uint64]bool{}}
	c.Free = func() uint64 { return freeAround(dir) }
	c.create = sync.OnceValue(func() error { return archive.Create(dir) })
	c.skeleton, _ = logstore.OpenCopy(log) // What cannot be read is fetched again.
	c.LookAgain()
	marks, _ := os.ReadDir(filepath.Join(dir, damagedDir))
	for _, mark := range marks {
		if chunk, err := strconv.ParseUint(mark.Name(), 10, 64); err == nil {
			c.damaged[chunk] = true
		}
	}
	return c
}

// LookAgain takes in the whole chunks that another Copy of the directory has kept since c was opened.
func (c *Copy) LookAgain() {
	files, _ := os.ReadDir(archive.LogDir(c.dir))
	for _, f := range files {
		n, ok := segment.Number(f.Name())
		if !ok {
			continue
		}
		roots, held, _ := c.segments.Roots(n)
		for i, root := range roots {
			if held[i] {
				c.noteHeld(n*segment.Chunks+uint64(i), root)
			}
		}
	}
}

// damagedDir has an empty file for each damaged chunk, named by its number.
const damagedDir = "damaged"

// MarkDamaged ends the copy's claim to a chunk, also for later runs, until that chunk is kept again.
func (c *Copy) MarkDamaged(chunk uint64) error {
	c.mu.Lock()
	c.damaged[chunk] = true
	c.mu.Unlock()
	if err := durable.MkdirAll(filepath.Dir(c.markOf(chunk)), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(c.markOf(chunk), nil, 0o644)
}

func (c *Copy) markOf(chunk uint64) string {
	return filepath.Join(c.dir, damagedDir, strconv.FormatUint(chunk, 10))
}

func (c *Copy) markMended(chunk uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.damaged[chunk] {
		delete(c.damaged, chunk)
		_ = os.Remove(c.markOf(chunk)) // A mark that stays costs one reading.
	}
}

func (c *Copy) noteHeld(chunk uint64, root merkle.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.held[chunk], c.whole = root, max(c.whole, (chunk+1)*segment.ChunkSize)
}

// lookUp returns the hash that the segments claim for a chunk, or zero, and the skeleton.
func (c *Copy) lookUp(chunk uint64) (merkle.Hash, *logstore.Copy) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held[chunk], c.skeleton
}

// Claims reports whether a whole chunk was kept under this hash, and is not known to be damaged. It reads nothing.
func (c *Copy) Claims(chunk uint64, root merkle.Hash) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.held[chunk] == root && root != merkle.Hash{} && !c.damaged[chunk]
}

// Stored returns the copy's whole chunks.
func (c *Copy) Stored() *stored.Source { return stored.Growing(archive.LogDir(c.dir), c.Claims) }

// Name implements stitch.Source. It is the directory.
func (c *Copy) Name() string { return c.dir }

// Place implements stitch.Placed.
func (c *Copy) Place() stitch.Place { return stitch.Own }

// Size implements stitch.Source.
func (c *Copy) Size() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.skeleton == nil {
		return c.whole
	}
	return max(c.whole, c.skeleton.Size())
}

// Hash implements stitch.Source.
func (c *Copy) Hash(level int, n uint64) (h merkle.Hash, ok bool) {
	if level < segment.TileLevel || level > segment.ChunkLevel {
		return h, false
	}
	chunk := n << level / segment.ChunkSize
	held, skeleton := c.lookUp(chunk)
	switch {
	case held == merkle.Hash{}:
		if skeleton != nil {
			h, _ = skeleton.Hash(level, n)
		}
	case level == segment.ChunkLevel:
		h = held
	default:
		if tiles, err := c.segments.Tiles(chunk); err == nil {
			count := uint64(1) << (level - segment.TileLevel)
			h = merkle.NewPyramid(segment.TileLevel, n*count, tiles[n*count%uint64(len(tiles)):][:count], nil).Row(level)[0]
		}
	}
	return h, h != merkle.Hash{}
}

// NewReader implements stitch.Source. The copy is never unread: what it cannot give, it does not have.
func (c *Copy) NewReader() stitch.ReadFunc {
	buf := &segment.Buffer{Limit: segment.MaxHeld}
	return func(first uint64, n int) (entries [][]byte, unread bool) {
		if held, skeleton := c.lookUp(first / segment.ChunkSize); held != (merkle.Hash{}) {
			entries = buf.Reset(n)
			_ = c.segments.Read(first, entries, buf) // The hashes decide.
		} else if skeleton != nil {
			entries, _ = skeleton.Read(first, n, buf)
		}
		return entries, false
	}
}

// Holds hashes the start of a chunk, or all of it, and reports whether that gives this root.
func (c *Copy) Holds(s stitch.Span, root merkle.Hash) bool {
	var p segment.Packed
	if s.Len() == segment.ChunkSize && c.segments.Pack(s.First/segment.ChunkSize, root, &p) == nil {
		if got, err := new(segment.Walker).Walk(&p, func(*segment.Run) error { return nil }); err == nil {
			return got == root
		}
	}
	entries, _ := c.NewReader()(s.First, int(s.Len())) // A walk declines what is large.
	return uint64(len(entries)) == s.Len() && !lacksAny(entries) && merkle.RootOf(entries, s.First, nil) == root
}
