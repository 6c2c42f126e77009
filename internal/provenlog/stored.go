package provenlog

import (
	"context"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay/stage"
)

// A caller that proves chunks itself, here or on another machine, needs only each
// chunk's true hash and some source's bytes, and can skip the decoding of a reader.

// isWhole reports whether the nth chunk is full, and none of it was given up.
func (l *Log) isWhole(n uint64) bool {
	first, end := n*stitch.ChunkSize, (n+1)*stitch.ChunkSize
	return end <= l.Tree.Size() && len(l.lost.Within(first, end)) == 0
}

// ChunkHash returns the proven hash of the nth chunk. It reports false if the chunk
// must come through a reader, because it is partial or has a hole.
func (l *Log) ChunkHash(n uint64) (merkle.Hash, bool) {
	if !l.isWhole(n) {
		return merkle.Hash{}, false
	}
	return l.Tree.Node(l.Tree.ChunkSpan(n))
}

// Took notes that a source's stored nth chunk has been proven.
func (l *Log) Took(n uint64, source int) {
	l.note(n, stitch.Chunk{Span: l.Tree.ChunkSpan(n), Source: source}, nil)
}

// Stored returns the log's chunks as they are stored. What a replay accepts is
// tallied as if a reader had read it.
func (l *Log) Stored() stage.Stored {
	var sources []*stored.Source
	for _, src := range l.Tree.Sources() {
		if src, ok := src.(*Source); ok { // these come first
			sources = append(sources, archive.StoredSource(src.Name()))
		}
	}
	s := &storedLog{log: l, fetcher: stored.NewFetcher(sources, l.ChunkHash)}
	s.readers.New = func() any { return l.Tree.NewReader() }
	return s
}

type storedLog struct {
	log     *Log
	fetcher *stored.Fetcher
	readers sync.Pool
}

// Expect implements stage.Stored.
func (s *storedLog) Expect(ctx context.Context, first, end uint64) { s.fetcher.Expect(ctx, first, end) }

// Offer implements stage.Stored.
func (s *storedLog) Offer(ctx context.Context, n uint64, prove func(*segment.Packed, entry.Hash) bool) bool {
	return s.fetcher.Find(ctx, n, prove, func(found stored.Found) {
		c := stitch.Chunk{Span: s.log.Tree.ChunkSpan(n), Source: found.Source, Failed: s.failed(ctx, n, found)}
		s.log.note(n, c, nil)
		if root, _ := s.log.ChunkHash(n); found.Source < 0 {
			s.log.Repairs.keepPacked(n, root, found.Packed)
		}
	})
}

// failed returns the sources that are to be reported for not holding the nth chunk.
// That a fetch passed one over proves nothing: it may have the chunk in a tail, or
// stored in a way that the scan leaves to a reader. So a reader has the last word.
func (s *storedLog) failed(ctx context.Context, n uint64, found stored.Found) []int {
	tree := s.log.Tree
	failed := slices.Clone(found.Damaged)
	doubted := slices.DeleteFunc(slices.Clone(found.Doubted), func(source int) bool { return !tree.Claims(source, n) })
	for source, end := range s.log.ScanTo {
		settled := source == found.Source || slices.Contains(failed, source) || slices.Contains(doubted, source)
		if tree.ChunkSpan(n).End <= end && !settled && !s.fetcher.Holds(ctx, source, n, found.Packed) {
			doubted = append(doubted, source)
		}
	}
	for _, source := range doubted {
		reader := s.readers.Get().(*stitch.Reader)
		if !reader.Holds(source, n) {
			failed = append(failed, source)
		}
		s.readers.Put(reader)
	}
	return failed
}
