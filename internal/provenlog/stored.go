package provenlog

import (
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// A caller that proves chunks itself, here or on another machine, needs only each
// chunk's true hash and some source's bytes, and can skip the decoding of a reader.

// ChunkHash returns the proven hash of the nth chunk. It reports false if the chunk
// must come through a reader: it is partial, or has a hole, or every source is being scanned.
func (l *Log) ChunkHash(n uint64) (entry.Hash, bool) {
	span := l.Tree.ChunkSpan(n)
	if span.End != (n+1)*stitch.ChunkSize || l.ScanTo != nil || len(l.lost.Within(span.First, span.End)) > 0 {
		return entry.Hash{}, false
	}
	h, known := l.Tree.Node(span)
	return entry.Hash(h), known
}

// Stored fills into with the nth chunk as it is stored, from the first directory that
// claims this hash for it, and returns that source's position. The bytes are NOT
// proven: hash them, and then call Took, or else fall back on a reader.
func (c *Copies) Stored(n uint64, hash entry.Hash, into *segment.Packed) (source int, ok bool) {
	for i, src := range c.Opened {
		if src.Segments != nil && src.Segments.Pack(n, stitch.Hash(hash), into) == nil {
			return i, true
		}
	}
	return 0, false
}

// Took notes that a source's stored nth chunk has been proven.
func (l *Log) Took(n uint64, source int) {
	l.note(n, stitch.Chunk{Span: l.Tree.ChunkSpan(n), Source: source}, nil)
}
