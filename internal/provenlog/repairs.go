package provenlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// Repairs is a directory of segments with the chunks that no one source holds whole.
// They are written as they are proven, since the whole log may be such, and a seed
// needs them. It only saves time: Deliver stitches again whatever it lacks.
type Repairs struct {
	dir string

	mu   sync.Mutex
	open map[uint64]*repairing
}

// A repairing is a segment that chunks are being added to.
type repairing struct {
	sync.Mutex
	writer *segment.Writer
	added  int
}

// NewRepairs returns the repairs in dir, which is made when it is first needed.
func NewRepairs(dir string) *Repairs {
	_ = durable.RemoveTemps(dir) // usually there is no such directory
	return &Repairs{dir: dir, open: map[uint64]*repairing{}}
}

func (r *Repairs) keepEntries(chunk uint64, entries [][]byte) {
	r.keep(chunk, func(w *segment.Writer) error {
		_, err := w.Add(chunk, entries, nil)
		return err
	})
}

func (r *Repairs) keepPacked(chunk uint64, root merkle.Hash, p *segment.Packed) {
	r.keep(chunk, func(w *segment.Writer) error { return w.AddPacked(chunk, root, p) })
}

// keep adds a chunk if it can. A full disk must not end an audit.
func (r *Repairs) keep(chunk uint64, add func(*segment.Writer) error) {
	if r == nil {
		return
	}
	n := chunk / segment.Chunks
	seg, stale := r.segment(n)
	stale.commit()
	seg.Lock()
	var err error
	if seg.writer == nil {
		seg.writer, err = extendSegment(r.dir, n)
	}
	if err == nil && !seg.writer.Holds(chunk) {
		err = add(seg.writer)
	}
	if err != nil && seg.writer != nil {
		seg.writer.Abort()
		seg.writer = nil
	}
	seg.added++
	full := seg.added == segment.Chunks
	seg.Unlock()
	if full {
		seg.commit()
	}
}

// segment returns segment n, and perhaps an old one to commit, so that few are open.
func (r *Repairs) segment(n uint64) (seg, stale *repairing) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open[n] == nil {
		if len(r.open) > 2*runtime.GOMAXPROCS(0) {
			oldest := slices.Min(slices.Collect(maps.Keys(r.open)))
			stale = r.open[oldest]
			delete(r.open, oldest)
		}
		r.open[n] = new(repairing)
	}
	return r.open[n], stale
}

func (seg *repairing) commit() {
	if seg == nil {
		return
	}
	seg.Lock()
	defer seg.Unlock()
	if seg.writer != nil {
		_ = seg.writer.Commit() // as in keep
		seg.writer.Abort()
		seg.writer = nil
	}
}

// Flush commits what has been kept. Call it once the readers are done.
func (r *Repairs) Flush() {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var wg sync.WaitGroup
	for _, seg := range r.open {
		wg.Go(seg.commit)
	}
	wg.Wait()
	clear(r.open)
}

// extendSegment returns a writer that has the chunks which segment n has now.
func extendSegment(dir string, n uint64) (*segment.Writer, error) {
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	w, err := segment.NewWriter(dir, n)
	if err != nil {
		return nil, err
	}
	if err := w.Keep(math.MaxUint64); err != nil {
		w.Abort()
		return nil, err
	}
	return w, nil
}

// ProvenChunk returns the nth chunk, which an earlier reading found to lack only
// what was given up. The entries last until the reader is used again.
func (l *Log) ProvenChunk(reader *stitch.Reader, n uint64) ([][]byte, error) {
	c := reader.Chunk(n)
	for _, h := range c.Holes {
		if lost, ok := l.lost.Covering(h.First()); !ok || lost.Level < h.Level {
			return nil, fmt.Errorf("the audit read %s, but no source holds them now: restore the sources and run again", stitch.SpanOf(h))
		}
	}
	l.lost.Clear(c.Entries, c.First)
	return c.Entries, nil
}

// repairsAtOnce bounds the segments that Deliver works on, at about 100 MB each.
const repairsAtOnce = 8

// Deliver writes these whole chunks, in order of number, into the segments of a new
// log directory. It takes them from l.Repairs, or else stitches them one by one.
func (l *Log) Deliver(ctx context.Context, chunks []uint64, dir string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(repairsAtOnce, runtime.GOMAXPROCS(0)))
	for len(chunks) > 0 {
		n := chunks[0] / segment.Chunks
		count, _ := slices.BinarySearch(chunks, (n+1)*segment.Chunks)
		part := chunks[:count]
		chunks = chunks[count:]
		group.Go(func() error { return l.deliverSegment(ctx, n, part, dir) })
	}
	return group.Wait()
}

func (l *Log) deliverSegment(ctx context.Context, n uint64, chunks []uint64, dir string) error {
	if held, ok := l.keptIn(n); ok {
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
		entries, err := l.ProvenChunk(reader, chunk)
		if err = errors.Join(ctx.Err(), err); err != nil {
			return err
		}
		if _, err := w.Add(chunk, entries, l.lost); err != nil {
			return err
		}
	}
	return w.Commit()
}

// keptIn says which chunks of segment n the repairs hold. It reports false if any is
// not this log's, as may happen when an earlier run had another head or ruling.
func (l *Log) keptIn(n uint64) (held [segment.Chunks]bool, ok bool) {
	if l.Repairs == nil {
		return held, false
	}
	roots, held, err := segment.NewDir(l.Repairs.dir).Roots(n)
	for i, root := range roots {
		if !held[i] {
			continue
		}
		if want, whole := l.ChunkHash(n*segment.Chunks + uint64(i)); !whole || root != want {
			return held, false
		}
	}
	return held, err == nil
}
