package owncopy

import (
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Keeping only saves time, so nothing here fails: what could not be written is not claimed.

// KeepPacked keeps a whole chunk that was proven to have this root, as it was stored and with its hints.
func (c *Copy) KeepPacked(logSize, chunk uint64, root merkle.Hash, p segment.Packed) {
	if p.HintsFailed {
		p.Hints = nil
	}
	c.keepWhole(logSize, chunk, root, func(w *segment.Writer) error { return w.AddPacked(chunk, root, &p) })
}

// Keep keeps a chunk that was read from a tree, unless it has a hole or is huge.
func (c *Copy) Keep(tree *stitch.Tree, read stitch.Chunk) {
	root, proven := tree.Node(read.Span)
	if !proven || lacksAny(read.Entries) {
		return
	}
	chunk := read.First / segment.ChunkSize
	if read.Len() < segment.ChunkSize {
		c.keepLast(tree, read, root)
		return
	}
	c.keepEntries(tree.Size(), chunk, root, read.Entries)
}

func (c *Copy) keepEntries(logSize, chunk uint64, root merkle.Hash, entries [][]byte) {
	c.keepWhole(logSize, chunk, root, func(w *segment.Writer) error {
		_, err := w.Add(chunk, entries, nil)
		return err
	})
}

func lacksAny(entries [][]byte) bool {
	return slices.ContainsFunc(entries, func(e []byte) bool { return e == nil })
}

func (c *Copy) keepWhole(logSize, chunk uint64, root merkle.Hash, add func(*segment.Writer) error) {
	span := stitch.Span{First: chunk * segment.ChunkSize, End: (chunk + 1) * segment.ChunkSize}
	if c.Claims(chunk, root) {
		if c.Holds(span, root) && c.segments.CheckLength(chunk) == nil {
			return
		}
		c.noteHeld(chunk, merkle.Hash{})
	}
	if c.HasRoomFor(logSize, chunk) && c.create() == nil && segment.Append(archive.LogDir(c.dir), chunk, add) == nil {
		c.noteHeld(chunk, root)
		c.markMended(chunk)
	}
}

// keepLast keeps a tree's last, partial chunk, with the hashes of all the others.
func (c *Copy) keepLast(tree *stitch.Tree, last stitch.Chunk, root merkle.Hash) {
	chunk := last.First / segment.ChunkSize
	if c.Holds(last.Span, root) || !c.HasRoomFor(tree.Size(), chunk) || c.create() != nil {
		return
	}
	s := logstore.Skeleton{Tail: last.Entries}
	for n := range chunk {
		h, _ := tree.Node(tree.ChunkSpan(n)) // there is none inside a hole
		s.Chunks = append(s.Chunks, h)
	}
	_ = s.Write(archive.LogDir(c.dir)) // Opening it shows what was written.
	skeleton, _ := logstore.OpenCopy(archive.LogDir(c.dir))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.skeleton = skeleton
	delete(c.held, chunk) // It is damaged, or of a branch that the log has left.
}
