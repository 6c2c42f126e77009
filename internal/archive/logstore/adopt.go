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
	holes := l.holes
	err = errors.Join(err, l.closeTails())
	if failed := l.load(); failed != nil {
		err = errors.Join(err, failed, l.closeTails())
	}
	l.mu.Unlock()
	if !slices.Equal(holes, l.Holes()) { // the hashes in memory have blanks where the old holes were
		l.cache.clear()
		l.rehashed.clear()
	}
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
	if err != nil {
		return err
	}
	// The segment that the cut falls in is written again, if it holds a chunk past it.
	_, held, _ := l.segments.Roots(end / segment.Chunks)
	if !slices.Contains(held[end%segment.Chunks:], true) {
		return nil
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
