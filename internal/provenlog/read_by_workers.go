package provenlog

import (
	"slices"

	"meridian.example/cadastre/internal/archive/stored"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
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

// TookElsewhere is took for a chunk that no other source was compared with.
func (l *Log) TookElsewhere(n uint64, found stored.Found) {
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
