package logstore

import (
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/merkle"
)

// ErrDiverged means that the log holds entries that are not in the given tree.
var ErrDiverged = errors.New("the log is on another branch")

// CatchUp durably extends the log from src to the tree with that size and
// root, which the caller trusts, as it does the holes. It copies up to one
// segment's worth of entries and jumps over the rest, which Check then
// fetches. It never drops an entry. Nothing else may append meanwhile.
func (l *Log) CatchUp(src Source, size uint64, root merkle.Hash, holes merkle.Holes) error {
	// An unloaded log looks empty, and loading it would move its end under the appends.
	l.catching.Lock()
	defer l.catching.Unlock()
	if l.Unloaded() {
		return errClosed
	}
	if l.Size() >= size {
		if have, err := l.Root(size); err != nil || have == root {
			return err
		}
		return fmt.Errorf("at size %d: %w", size, ErrDiverged)
	}
	rest := &beyondHeld{Source: src, held: l.Local()}
	err := l.catchUp(rest, size, root, holes)
	if err == nil || !rest.usedHeld || rest.failed {
		return err
	}
	// Either side may have the wrong entries, and only the source's whole chunks tell which.
	return l.catchUp(src, size, root, holes)
}

// beyondHeld is a source that is asked only for the entries that a log lacks.
type beyondHeld struct {
	Source
	held Source
	// usedHeld and failed say whether any entries came from the log, and whether the source failed to give any.
	usedHeld, failed bool
}

func (b *beyondHeld) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	size := b.held.Size()
	ours, err := b.held.Read(min(first, size), int(min(size-min(first, size), uint64(count))), new(segment.Buffer))
	if err != nil {
		ours = nil
	}
	theirs, err := b.Source.Read(first+uint64(len(ours)), count-len(ours), buf)
	b.usedHeld = b.usedHeld || len(ours) > 0
	b.failed = b.failed || err != nil
	return slices.Concat(ours, theirs), err
}

func (l *Log) catchUp(src Source, size uint64, root merkle.Hash, holes merkle.Holes) error {
	s, err := SkeletonOf(src, size, holes)
	if err != nil {
		return err
	}
	if s.Root() != root {
		return fmt.Errorf("the source does not hold the tree of size %d with root %v", size, root)
	}
	upper := merkle.NewPyramid(segment.ChunkLevel, 0, s.Chunks, s.Holes)
	whole := l.Size() - l.Size()%segment.ChunkSize
	ours, err := l.Root(whole)
	if err != nil {
		return err
	}
	if theirs, _ := merkle.Root(upper, whole); ours != theirs {
		return fmt.Errorf("before entry %d: %w", whole, ErrDiverged)
	}
	var buf segment.Buffer
	for copied := 0; l.Size() < s.tailStart(); copied++ {
		if copied == segment.Chunks {
			return l.Adopt(s)
		}
		chunk := l.Size() / segment.ChunkSize
		first := chunk * segment.ChunkSize
		entries, err := src.Read(first, segment.ChunkSize, &buf)
		_, missing := firstMissing(entries, first, s.Holes)
		if missing || merkle.RootOf(entries, first, s.Holes) != upper.Row(segment.ChunkLevel)[chunk] {
			return errors.Join(fmt.Errorf("the source has no true copy of the chunk at %d", first), err)
		}
		if err := l.extend(first, entries, s.Holes); err != nil {
			return err
		}
	}
	err = l.extend(s.tailStart(), s.Tail, s.Holes)
	l.Sync()
	return err
}

// extend appends the part of a proven chunk that the log lacks.
func (l *Log) extend(first uint64, entries [][]byte, holes merkle.Holes) error {
	ours, err := merkle.EdgeOf(l, first, l.Size())
	if err != nil {
		return err
	}
	if ours.Root() != merkle.RootOf(entries[:ours.Size()], first, holes) {
		return fmt.Errorf("before entry %d: %w", l.Size(), ErrDiverged)
	}
	return l.AppendAround(entries[ours.Size():], holes)
}

// AppendAround is Append for a run of entries that may meet holes. Where one
// starts, it appends the whole hole in place of the entries.
func (l *Log) AppendAround(entries [][]byte, holes merkle.Holes) error {
	first := l.Size()
	for _, hole := range holes.Within(first, first+uint64(len(entries))) {
		if err := l.Append(entries[l.Size()-first : max(hole.First(), l.Size())-first]); err != nil {
			return err
		}
		if err := l.AppendHole(hole); err != nil {
			return err
		}
	}
	return l.Append(entries[min(l.Size()-first, uint64(len(entries))):])
}
