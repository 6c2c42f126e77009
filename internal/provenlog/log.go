package provenlog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/trust"
)

// A Log feeds a replay with proven entries, and notes where they came from. Its
// tallies may be asked for once its readers are done.
type Log struct {
	// Tree gives the proven hashes.
	Tree *stitch.Tree
	// lost is what the trustees gave up. It stays out even if a copy turns up,
	// or the same record would stand for two states.
	lost merkle.Holes
	// ScanTo, for each source, is how far to check it even where another will do.
	ScanTo []uint64
	// Repairs, if not nil, takes the whole chunks that have to be pieced together.
	Repairs *Repairs
	// Fingerprints, if not nil, are shared with the earlier and later readings of this process.
	Fingerprints *stored.Fingerprints
	// Progress, if not nil, is told what long reads will download, and how they are going.
	Progress *progress.Log
	// ProveElsewhere, if not nil, is offered the chunks of ProveRest first. It calls TookElsewhere for those that it has had proven.
	ProveElsewhere func(ctx context.Context, chunks []uint64)

	readers  sync.Pool
	comparer comparer

	mu       sync.Mutex
	read     map[uint64]bool
	holes    merkle.Holes
	repaired map[uint64]bool
	used     map[uint64]int // the source of each chunk, which may be read more than once
	damaged  map[int][]stitch.Span
}

// NewLog returns the log under a proven tree, less what the trustees gave up.
func NewLog(tree *stitch.Tree, lost merkle.Holes) *Log {
	return &Log{Tree: tree, lost: lost, read: map[uint64]bool{}, repaired: map[uint64]bool{}, used: map[uint64]int{}, damaged: map[int][]stitch.Span{}}
}

// NewReader gives one of replay's workers its reader. The chunk is hashed here,
// in the memory that the worker then parses, and is not read again.
func (l *Log) NewReader() replay.Reader {
	reader := l.Tree.NewReader()
	var c stitch.Chunk
	return func(ctx context.Context, first, count uint64) (entries [][]byte, err error) {
		if first%stitch.ChunkSize == 0 {
			if c, err = l.begin(ctx, reader, first/stitch.ChunkSize); err != nil {
				return nil, err
			}
		}
		if c.Unheld != nil {
			count = min(count, stitch.RunSize)
		}
		entries, err = c.Unheld.Fill(c.Entries[first-c.First:][:count], first)
		l.lost.Clear(entries, first)
		return entries, cmp.Or(ctx.Err(), err)
	}
}

// begin proves the nth chunk for a reader, and tallies it.
func (l *Log) begin(ctx context.Context, reader *stitch.Reader, n uint64) (stitch.Chunk, error) {
	reader.BeforePatience = func() { replay.AwaitTurn(ctx) }
	var failed []int
	for source, end := range l.ScanTo {
		if l.Tree.ChunkSpan(n).End <= end && reader.Scan(source, n) == stitch.Different {
			failed = append(failed, source)
		}
	}
	c := l.chunk(reader, n)
	if err := ctx.Err(); err != nil {
		return c, err // a search that was cut short must not pass for a hole
	}
	l.note(n, c, failed)
	if c.Source < 0 && len(c.Holes) == 0 && c.Unheld == nil && l.isWhole(n) {
		l.Repairs.keepEntries(n, c.Entries)
	}
	return c, nil
}

// chunk reads the nth chunk from the sources. If they have lost some of it, the repairs may have it.
func (l *Log) chunk(reader *stitch.Reader, n uint64) stitch.Chunk {
	c := reader.Chunk(n)
	if len(c.Holes) == 0 {
		return c
	}
	if kept := l.kept(n, &segment.Buffer{Limit: cappedBytes}); kept != nil {
		c.Entries, c.Unheld, c.Holes = kept, nil, nil
	}
	return c
}

// Again returns the same log for a second reading. It has no tallies, and goes without
// all that l has gone without, even if that turns up.
func (l *Log) Again() *Log {
	again := NewLog(l.Tree, l.Skipped())
	again.Repairs = l.Repairs.forReading()
	again.Progress = l.Progress
	again.Fingerprints = l.Fingerprints
	return again
}

// A MissingEntry is the error of a reading that cannot go on without the entry at Index.
type MissingEntry struct{ Index uint64 }

func (m *MissingEntry) Error() string {
	return fmt.Sprintf("no copy holds entry %d; add another with --source", m.Index)
}

// NewWholeReader is NewReader for those who cannot go on past a new hole.
func (l *Log) NewWholeReader() replay.Reader {
	read := l.NewReader()
	return func(ctx context.Context, first, count uint64) ([][]byte, error) {
		entries, err := read(ctx, first, count)
		for i, e := range entries {
			if e != nil {
				continue
			}
			index := first + uint64(i)
			if _, givenUp := l.lost.Covering(index); !givenUp {
				return nil, &MissingEntry{index}
			}
		}
		return entries, err
	}
}

// note tallies a chunk. One that was proven as stored has no Entries.
func (l *Log) note(n uint64, c stitch.Chunk, failed []int) {
	if l.ScanTo == nil && len(c.Holes) == 0 {
		l.excuseLimits(n)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.read[n] = true
	for _, source := range slices.Concat(c.Failed, failed) {
		l.damaged[source] = append(l.damaged[source], c.Span)
	}
	if c.Source >= 0 {
		l.used[n] = c.Source
	}
	// A chunk with a hole goes into a seed too, since no copy need have just that hole.
	isPieced := c.Source < 0 || len(c.Holes) > 0
	if isPieced && (c.Entries == nil || c.Unheld != nil || slices.ContainsFunc(c.Entries, func(e []byte) bool { return e != nil })) {
		l.repaired[n] = true
	}
	l.holes = append(l.holes, c.Holes...)
}

// Skipped returns every subtree that readers have gone without, given up or not.
func (l *Log) Skipped() merkle.Holes { return merkle.Outermost(l.holes, l.lost) }

// Repaired lists the chunks read so far that were pieced together.
func (l *Log) Repaired() []uint64 { return slices.Sorted(maps.Keys(l.repaired)) }

// Used counts the entries that were taken from a source in whole chunks.
func (l *Log) Used(source int) (entries uint64) {
	for n, from := range l.used {
		if from == source {
			entries += l.Tree.ChunkSpan(n).Len()
		}
	}
	return entries
}

// Failed lists the chunks that were read from a source, and were different.
func (l *Log) Failed(source int) []stitch.Span { return slices.Clone(l.damaged[source]) }

// NewHoles returns the holes met so far that were not given up before.
func (l *Log) NewHoles() merkle.Holes {
	return slices.DeleteFunc(merkle.Outermost(l.holes), l.wasGivenUp)
}

// wasGivenUp reports whether all of a hole lies in what the trustees gave up.
func (l *Log) wasGivenUp(h merkle.Subtree) bool {
	lost, ok := l.lost.Covering(h.First())
	return ok && lost.Level >= h.Level
}

// Lost returns the subtrees that these records give up.
func Lost(records ...*trust.Record) merkle.Holes {
	var holes merkle.Holes
	for _, r := range records {
		for _, h := range r.Lost {
			hole, _ := merkle.SubtreeOf(h.First, h.End, h.Hash)
			holes = append(holes, hole)
		}
	}
	return merkle.Outermost(holes)
}

// SpansOf returns the entries in holes as the fewest spans.
func SpansOf(holes merkle.Holes) []stitch.Span {
	var spans []stitch.Span
	for _, h := range holes {
		spans = append(spans, stitch.SpanOf(h))
	}
	return stitch.Join(spans)
}

// SpansOfChunks returns the entries in some chunks as the fewest spans.
func (l *Log) SpansOfChunks(chunks []uint64) []stitch.Span {
	var spans []stitch.Span
	for _, n := range chunks {
		spans = append(spans, l.Tree.ChunkSpan(n))
	}
	return stitch.Join(spans)
}
