package owncopy

import (
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// An Extender adds to a copy the few entries that a monitor proves at each turn. Without that, a recovery
// would download again all that the monitor has followed. One goroutine uses it at a time.
type Extender struct {
	dir string
	// next is the index at which the copy ends, or 0 if it cannot be extended.
	next uint64
}

// NewExtender returns an extender of the copy in dir.
func NewExtender(dir string) *Extender { return &Extender{dir, Open(dir).Size()} }

// Extend keeps proven entries that start at index first, if the copy reaches that far. It syncs
// only whole chunks. What a crash or a failure leaves out is fetched by the next audit.
func (e *Extender) Extend(first uint64, entries [][]byte) {
	for end := first + uint64(len(entries)); e.next > 0 && first <= e.next && e.next < end; {
		part := entries[e.next-first : min(end, (e.next/segment.ChunkSize+1)*segment.ChunkSize)-first]
		if freeAround(e.dir) < leastSlack {
			e.next = 0
			return
		}
		err := logstore.AppendToTail(archive.LogDir(e.dir), e.next, part)
		if e.next += uint64(len(part)); err == nil && e.next%segment.ChunkSize == 0 {
			err = Open(e.dir).seal(e.next/segment.ChunkSize - 1)
		}
		if err != nil {
			e.next = 0
		}
	}
}

// seal moves a full tail into its segment, and begins the next. A tail that has rotted gives
// a chunk with a false root, which no reader will ask for.
func (c *Copy) seal(chunk uint64) error {
	entries, _ := c.NewReader()(chunk*segment.ChunkSize, segment.ChunkSize)
	if len(entries) != segment.ChunkSize || lacksAny(entries) {
		return segment.ErrAbsent
	}
	root := merkle.RootOf(entries, chunk*segment.ChunkSize, nil)
	c.keepEntries((chunk+1)*segment.ChunkSize, chunk, root, entries)
	var s logstore.Skeleton
	for n := range chunk {
		h, _ := c.Hash(segment.ChunkLevel, n)
		s.Chunks = append(s.Chunks, h)
	}
	s.Chunks = append(s.Chunks, root)
	return s.Write(archive.LogDir(c.dir))
}
