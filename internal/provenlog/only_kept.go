package provenlog

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/logstore"
	"meridian.example/cadastre/internal/archive/tiles"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// OnlyKept lists, in order, the whole chunks that the own copy claims, and that no one source holds whole. Each source
// that has lost part of one is noted as Failed. Nodes are probed, and read only if none passes. Call it once the readers are done.
func (l *Log) OnlyKept(ctx context.Context) (chunks []uint64, _ error) {
	sources := l.Tree.Sources()
	own := keeperAmong(sources)
	var group errgroup.Group
	group.SetLimit(provingCores())
	for n := uint64(0); own != nil && n < l.Tree.Chunks() && ctx.Err() == nil; n++ {
		from, wasRead := l.used[n]
		if root, whole := l.ChunkHash(n); !whole || !own.Claims(n, root) || wasRead && sources[from] != stitch.Source(own) {
			continue
		}
		group.Go(func() error {
			failed, isHeld := l.seekElsewhere(n)
			l.mu.Lock()
			defer l.mu.Unlock()
			for _, source := range failed {
				l.damaged[source] = append(l.damaged[source], l.Tree.ChunkSpan(n))
			}
			if !isHeld {
				chunks = append(chunks, n)
			}
			return nil
		})
	}
	_ = group.Wait() // a source that fails only holds nothing
	slices.Sort(chunks)
	return chunks, ctx.Err()
}

// seekElsewhere reports whether an open source holds the nth chunk. It also returns those that were read, and were different.
func (l *Log) seekElsewhere(n uint64) (failed []int, isHeld bool) {
	var claiming []int
	for i, src := range l.Tree.Sources() {
		if src, isOpen := src.(*Source); isOpen && l.Tree.Claims(i, n) {
			if src.passesProbe(l.Tree.ChunkSpan(n)) {
				return nil, true
			}
			claiming = append(claiming, i)
		}
	}
	reader := l.Tree.NewReader()
	for _, i := range claiming {
		outcome := reader.Scan(i, n)
		if outcome == stitch.True {
			return failed, true
		}
		if outcome == stitch.Different {
			failed = append(failed, i)
		}
	}
	return failed, false
}

// passesProbe is false for a directory.
func (s *Source) passesProbe(chunk stitch.Span) bool {
	_, isNode := s.Log.(*tiles.Client)
	return isNode && !s.IsAttached() && s.attempt(request{"probe", chunk}, func(log logstore.Source) error {
		return log.(*tiles.Client).Probe(chunk.First / stitch.ChunkSize)
	}) == nil
}
