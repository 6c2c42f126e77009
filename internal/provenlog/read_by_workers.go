package provenlog

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
)

// Workers on other machines read chunks themselves, and say where they found each.

// Locations returns the sources, in the order of Copies.Opened, and then any own copy.
func (l *Log) Locations() (locations []string) {
	for _, src := range l.Tree.Sources() {
		switch src.(type) {
		case *Source, *keeper: // these come first
			locations = append(locations, src.Name())
		}
	}
	return locations
}

// KeepsFingerprints reports whether the chunks will be hashed again soon, so that workers should keep their own.
func (l *Log) KeepsFingerprints() bool { return l.Fingerprints != nil }

// A comparer compares the sources for a scan whose chunks are replayed elsewhere.
type comparer struct {
	start  sync.Once
	stored stage.Stored
	// walkers has one for each chunk that may be in hand.
	walkers chan *segment.Walker
}

// compare proves and tallies the nth chunk as a scan on this machine does, and reports whether it could. To prove one
// copy again takes a fraction of the time that the others would, which then need only have the same bytes.
func (c *comparer) compare(ctx context.Context, l *Log, n uint64) bool {
	c.start.Do(func() {
		c.stored, c.walkers = l.Stored(), make(chan *segment.Walker, runtime.GOMAXPROCS(0))
		for range cap(c.walkers) {
			c.walkers <- new(segment.Walker)
		}
	})
	walker := <-c.walkers
	defer func() { c.walkers <- walker }()
	return c.stored.Offer(ctx, n, func(p *segment.Packed, want entry.Hash) bool { return l.Fingerprints.Prove(walker, p, want) })
}

// TookElsewhere is took for a chunk that no other source was compared with. A scan leaves the chunk unread if ctx ends.
func (l *Log) TookElsewhere(ctx context.Context, n uint64, found stored.Found) {
	if l.ScanTo != nil && (l.comparer.compare(ctx, l, n) || ctx.Err() != nil) {
		return
	}
	for source, end := range l.ScanTo {
		if l.Tree.ChunkSpan(n).End > end || source == found.Source || slices.Contains(found.Damaged, source) {
			continue
		}
		found.Doubted = slices.DeleteFunc(found.Doubted, func(doubted int) bool { return doubted == source })
		if l.differs((*stitch.Reader).Scan, source, n) {
			found.Damaged = append(found.Damaged, source)
		}
	}
	l.took(n, found)
}

// Forget drops the tallies from the nth chunk on, before those are read again.
func (l *Log) Forget(n uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := n * stitch.ChunkSize
	l.holes = slices.DeleteFunc(l.holes, func(h merkle.Subtree) bool { return h.First() >= first })
	for ; n < l.Tree.Chunks(); n++ {
		delete(l.read, n)
		delete(l.repaired, n)
		delete(l.used, n)
	}
	for source, spans := range l.damaged {
		l.damaged[source] = slices.DeleteFunc(spans, func(s stitch.Span) bool { return s.First >= first })
	}
}
