package logstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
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
	if err := l.seal(); err != nil { // It may wait for a peer, so appends go on meanwhile.
		return err
	}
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
	for _, t := range l.tails {
		if err := t.cutDamage(); err != nil { // The file is about to be replaced.
			return err
		}
	}
	if s.Size() < l.Size() {
		if err := leaveSetAside(l.dir, uint64(len(s.Chunks))); err != nil {
			return err
		}
	}
	before, err := skeletonFiles(l.dir)
	if err != nil {
		return err
	}
	err = s.Write(l.dir)
	// Loading takes room, and cuts a damaged tail short. So a failure that changed no file leaves the log open as it is.
	if err != nil {
		if after, unread := skeletonFiles(l.dir); unread == nil && maps.EqualFunc(before, after, os.SameFile) {
			return err
		}
	}
	if err := errors.Join(err, l.reload()); err != nil {
		return err
	}
	return l.dropChunks(uint64(len(s.Chunks)))
}

// skeletonFiles returns the tree file and the tails in dir, by name.
func skeletonFiles(dir string) (map[string]os.FileInfo, error) {
	tails, err := listTails(dir)
	if err != nil {
		return nil, err
	}
	names := []string{treeName}
	for _, chunk := range tails {
		names = append(names, tailName(chunk))
	}
	files := map[string]os.FileInfo{}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(dir, name))
		if err == nil {
			files[name] = info
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// reload reads the files afresh. If that fails the log is closed, until a later try
// in the background succeeds. The caller holds l.files and l.write.
func (l *Log) reload() error {
	l.mu.Lock()
	holes := l.holes
	err := l.closeTails()
	failed := l.load()
	l.unloaded.Store(failed != nil)
	if failed != nil {
		err = errors.Join(err, failed, l.closeTails())
	}
	l.mu.Unlock()
	if !slices.Equal(holes, l.Holes()) { // the hashes in memory have blanks where the old holes were
		l.cache.clear()
		l.rehashed.clear()
	}
	return err
}

// Unloaded reports whether the log failed to read its files again, and is empty until it can.
func (l *Log) Unloaded() bool { return l.unloaded.Load() }

// keepLoaded tries again to load a log that is unloaded, until ctx ends.
func (l *Log) keepLoaded(ctx context.Context) {
	for sleep.For(ctx, time.Second) {
		if !l.Unloaded() {
			continue
		}
		l.catching.Lock()
		l.files.Lock()
		l.write.Lock()
		err := l.reload()
		l.write.Unlock()
		l.files.Unlock()
		l.catching.Unlock()
		if err != nil {
			l.opts.Logger.Error("loading the log failed, and will be retried", "dir", l.dir, "error", err)
		}
	}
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
