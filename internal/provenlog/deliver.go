package provenlog

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// ProvenChunk returns the nth chunk, which an earlier reading found to lack only
// what was given up. The entries last until the reader is used again.
func (l *Log) ProvenChunk(reader *stitch.Reader, n uint64) (stitch.Chunk, error) {
	c := l.chunk(reader, n)
	for _, h := range c.Holes {
		if !l.wasGivenUp(h) {
			return c, fmt.Errorf("the audit read %s, but no source holds them now: restore the sources and run again", stitch.SpanOf(h))
		}
	}
	l.lost.Clear(c.Entries, c.First)
	return c, nil
}

// repairsAtOnce bounds the segments that Deliver decodes or stitches, at about 100 MB each.
const repairsAtOnce = 8

// Deliver writes these whole chunks, in order of number, into the segments of a new
// log directory. It takes them from l.Repairs, or else stitches them one by one.
func (l *Log) Deliver(ctx context.Context, chunks []uint64, dir string) error {
	sound := l.soundRepairs(ctx, chunks)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(repairsAtOnce, runtime.GOMAXPROCS(0)))
	for len(chunks) > 0 {
		n := chunks[0] / segment.Chunks
		count, _ := slices.BinarySearch(chunks, (n+1)*segment.Chunks)
		part := chunks[:count]
		chunks = chunks[count:]
		group.Go(func() error { return l.deliverSegment(ctx, n, part, sound, dir) })
	}
	return group.Wait()
}

// soundRepairs lists those of the chunks that the repairs hold, as far as that can be proven
// without having their entries in memory. Writes are stopped meanwhile, so it uses every core.
func (l *Log) soundRepairs(ctx context.Context, chunks []uint64) map[uint64]bool {
	sound := map[uint64]bool{}
	if l.Repairs == nil {
		return sound
	}
	var mu sync.Mutex
	var wg sync.WaitGroup
	for part := range slices.Chunk(chunks, len(chunks)/provingCores()+1) {
		wg.Go(func() {
			dir, walker, p := segment.NewDir(l.Repairs.dir), new(segment.Walker), new(segment.Packed)
			for _, n := range part {
				want, whole := l.ChunkHash(n)
				if whole && ctx.Err() == nil && dir.Pack(n, want, p) == nil && l.Repairs.fingerprints.Prove(walker, p, entry.Hash(want)) {
					mu.Lock()
					sound[n] = true
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	return sound
}

func (l *Log) deliverSegment(ctx context.Context, n uint64, chunks []uint64, sound map[uint64]bool, dir string) error {
	if held, ok := l.keptIn(n, sound); ok {
		for _, name := range []string{segment.Name(n), segment.HintsName(n)} {
			if err := durable.Link(filepath.Join(l.Repairs.dir, name), filepath.Join(dir, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		chunks = slices.DeleteFunc(slices.Clone(chunks), func(chunk uint64) bool { return held[chunk%segment.Chunks] })
	}
	if len(chunks) == 0 {
		return nil
	}
	w, err := extendSegment(dir, n)
	if err != nil {
		return err
	}
	defer w.Abort()
	reader := l.Tree.NewReader()
	for _, chunk := range chunks {
		c, err := l.ProvenChunk(reader, chunk)
		if err = errors.Join(ctx.Err(), err); err != nil {
			return err
		}
		done := l.Tree.Alone(c)
		_, err = w.AddUnheld(chunk, c.Entries, c.Unheld, l.lost)
		done()
		if err != nil {
			return err
		}
	}
	return w.Commit()
}

// keptIn says which chunks of segment n the repairs hold. It reports false if any is
// damaged, or not this log's, as may happen when an earlier run had another head or ruling.
func (l *Log) keptIn(n uint64, sound map[uint64]bool) (held [segment.Chunks]bool, ok bool) {
	if l.Repairs == nil {
		return held, false
	}
	dir := segment.NewDir(l.Repairs.dir)
	roots, held, err := dir.Roots(n)
	if err != nil {
		return held, false
	}
	buf := &segment.Buffer{Limit: cappedBytes}
	for i, root := range roots {
		if !held[i] {
			continue
		}
		chunk := n*segment.Chunks + uint64(i)
		want, _ := l.ChunkHash(chunk)
		if root != want || !sound[chunk] && l.kept(chunk, buf) == nil {
			return held, false
		}
		tiles, err := dir.Tiles(chunk)
		if err != nil || merkle.NewPyramid(segment.TileLevel, 0, tiles, nil).Row(segment.ChunkLevel)[0] != want {
			return held, false
		}
	}
	return held, true
}

// kept returns the nth chunk if the repairs hold it, whole and true, and otherwise nil.
func (l *Log) kept(n uint64, buf *segment.Buffer) [][]byte {
	want, whole := l.ChunkHash(n)
	if l.Repairs == nil || !whole {
		return nil
	}
	first, entries := n*stitch.ChunkSize, buf.Reset(stitch.ChunkSize)
	err := segment.NewDir(l.Repairs.dir).Read(first, entries, buf)
	if err != nil || len(stage.GapsIn(entries, first)) > 0 || merkle.RootOf(entries, first, nil) != want {
		return nil
	}
	return entries
}
