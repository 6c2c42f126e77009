package logstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/merkle"
)

// Adopt replaces the log with s, durably. The segments here that belong to s
// stay in use, and Check fetches the others.
func (l *Log) Adopt(s Skeleton) error {
	return l.replace(func() (Skeleton, error) { return s, nil })
}

// Truncate durably drops the entries from index size on.
func (l *Log) Truncate(size uint64) error {
	return l.replace(func() (Skeleton, error) { return SkeletonOf(l, size, l.Holes()) })
}

// AppendHole durably extends the log by a subtree whose entries are lost.
func (l *Log) AppendHole(hole merkle.Subtree) error {
	return l.replace(func() (Skeleton, error) {
		s, err := SkeletonOf(l, l.Size(), l.Holes())
		if err != nil {
			return s, err
		}
		if !(merkle.Holes{hole}).Valid(MaxSize) || hole.First() != s.Size() {
			return s, fmt.Errorf("the hole at %d does not start at the log's end, %d", hole.First(), s.Size())
		}
		s.Holes = append(slices.Clip(s.Holes), hole)
		if hole.Level < segment.ChunkLevel {
			s.Tail = append(s.Tail, make([][]byte, 1<<hole.Level)...)
		} else {
			s.Chunks = append(s.Chunks, make([]merkle.Hash, 1<<(hole.Level-segment.ChunkLevel))...)
		}
		return s, nil
	})
}

// replace makes the log the skeleton that next returns, with appends held off.
func (l *Log) replace(next func() (Skeleton, error)) error {
	l.files.Lock()
	defer l.files.Unlock()
	l.write.Lock()
	defer l.write.Unlock()
	if l.upper == nil {
		return errClosed
	}
	if err := l.seal(); err != nil {
		return err
	}
	s, err := next()
	if err != nil {
		return err
	}
	if err := s.check(); err != nil {
		return err
	}
	err = s.Write(l.dir)
	// Even after a failure, the files may have changed.
	l.mu.Lock()
	err = errors.Join(err, l.closeTails())
	if failed := l.load(); failed != nil {
		err = errors.Join(err, failed, l.closeTails())
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	return l.dropChunks(uint64(len(s.Chunks)))
}

// dropChunks removes the chunks from end on from the segments.
func (l *Log) dropChunks(end uint64) error {
	files, err := os.ReadDir(l.dir)
	for _, f := range files {
		if n, ok := segment.Number(f.Name()); ok && n*segment.Chunks >= end {
			err = errors.Join(err, durable.Remove(filepath.Join(l.dir, f.Name())))
			_ = os.Remove(filepath.Join(l.dir, segment.HintsName(n))) // Any that stay only take room.
		}
	}
	if _, held, _ := l.segments.Roots(end / segment.Chunks); err != nil || !slices.Contains(held[end%segment.Chunks:], true) {
		return err
	}
	w, err := segment.NewWriter(l.dir, end/segment.Chunks)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := w.Keep(end); err != nil {
		return err
	}
	return w.Commit()
}

// ErrDiverged means that the log holds entries that are not in the given tree.
var ErrDiverged = errors.New("the log is on another branch")

// CatchUp durably extends the log from src to the tree with that size and
// root, which the caller trusts, as it does the holes. It copies up to one
// segment's worth of entries and jumps over the rest, which Check then
// fetches. It never drops an entry. Nothing else may append meanwhile.
func (l *Log) CatchUp(src Source, size uint64, root merkle.Hash, holes merkle.Holes) error {
	if l.Size() >= size {
		if have, err := l.Root(size); err != nil || have == root {
			return err
		}
		return fmt.Errorf("at size %d: %w", size, ErrDiverged)
	}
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
