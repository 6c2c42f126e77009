package provenlog

import (
	"slices"

	"meridian.example/cadastre/internal/archive/stored"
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

// Forget drops the tallies, before the whole log is read again.
func (l *Log) Forget() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.holes = nil
	clear(l.read)
	clear(l.repaired)
	clear(l.used)
	clear(l.damaged)
}
