package logstore

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/durable"
)

// Damaged yields the numbers of segments in which reads met faults, for Check.
func (l *Log) Damaged() <-chan uint64 { return l.damaged }

func (l *Log) report(chunk uint64) {
	select {
	case l.damaged <- chunk / segment.Chunks:
	default:
	}
}

// sealedIn returns the range of sealed chunks that belong in segment n.
func (l *Log) sealedIn(n uint64) (first, end uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return min(l.sealed, n*segment.Chunks), min(l.sealed, (n+1)*segment.Chunks)
}

// claims reports whether segment n in d says that it holds exactly this log's
// sealed chunks.
func (l *Log) claims(d *segment.Dir, n uint64) bool {
	first, end := l.sealedIn(n)
	roots, held, _ := d.Roots(n)
	for i := range uint64(segment.Chunks) {
		if first+i >= end {
			if held[i] {
				return false
			}
		} else if !givenUp(l.Holes(), segment.ChunkLevel, first+i) {
			if want, err := l.Hash(segment.ChunkLevel, first+i); err != nil || !held[i] || roots[i] != want {
				return false
			}
		}
	}
	return true
}

// Lacks reports whether segment n lacks some chunk, going by its header.
func (l *Log) Lacks(n uint64) bool {
	first, end := l.sealedIn(n)
	return first < end && !l.claims(l.segments, n)
}

// Absent returns the segments of which Lacks is true.
func (l *Log) Absent() []uint64 {
	var absent []uint64
	for n := uint64(0); ; n++ {
		if first, end := l.sealedIn(n); first == end {
			return absent
		}
		if l.Lacks(n) {
			absent = append(absent, n)
		}
	}
}

// Take copies segment n, if there is no such file here, from a directory that
// claims to have it. That is quick, and safe because every read is checked. It is
// never a hard link, through which whoever can write to that directory could still
// ruin the segment after it has been checked here.
func (l *Log) Take(n uint64) (taken bool, err error) {
	path := filepath.Join(l.dir, segment.Name(n))
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	for _, c := range l.directories() {
		if !l.claims(c.segments, n) {
			continue
		}
		from, info, err := segment.OpenRegular(filepath.Join(c.dir, segment.Name(n)))
		if err != nil {
			continue
		}
		taken, err := l.take(n, c, io.LimitReader(from, min(info.Size(), maxTaken)))
		return taken, errors.Join(err, from.Close())
	}
	return false, nil
}

// maxTaken is as much of a suspect file as is copied unchecked. Check fetches the
// rest of a true segment that is longer.
const maxTaken = 1 << 30

func (l *Log) take(n uint64, c *Copy, from io.Reader) (bool, error) {
	path := filepath.Join(l.dir, segment.Name(n))
	to, err := durable.Create(path, 0o644)
	if err != nil {
		return false, err
	}
	defer to.Abort()
	if _, err := io.Copy(to, from); err != nil {
		return false, err
	}
	// Sealing is held up only now, and may have written the segment meanwhile.
	l.files.Lock()
	defer l.files.Unlock()
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	if !l.claims(c.segments, n) { // the log has been cut back, or has grown
		return false, nil
	}
	return true, to.Commit()
}

// Check reads all that the log has in the range of segment n, tails included,
// and repairs it from other copies as far as they allow. It returns an error
// if something is still missing. It shows visit, if not nil, the true entries
// in order, a few at a time, with nil for those that are missing.
func (l *Log) Check(ctx context.Context, n uint64, visit func(first uint64, entries [][]byte)) error {
	if visit == nil {
		visit = func(uint64, [][]byte) {}
	}
	first, sealed := l.sealedIn(n)
	err := l.checkSealed(ctx, n, first, sealed, visit)
	from := max(sealed*segment.ChunkSize, n*segment.Size)
	return errors.Join(err, l.checkTails(ctx, from, min(l.Size(), (n+1)*segment.Size), visit))
}

func (l *Log) checkSealed(ctx context.Context, n, first, end uint64, visit func(uint64, [][]byte)) error {
	var buf segment.Buffer
	var fault error
	rewrite := sync.OnceValue(func() error {
		l.opts.Logger.Info("rewriting a segment that was incomplete or damaged", "dir", l.dir, "segment", n)
		return l.rewrite(ctx, n)
	})
	for chunk := first; chunk < end; chunk++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		at := chunk * segment.ChunkSize
		if l.intact(chunk, &buf, func(first uint64, entries [][]byte) { visit(first, entries); at += segment.BlockSize }) {
			continue
		}
		rest := buf.Reset(int((chunk+1)*segment.ChunkSize - at))
		borrowed, err := l.readChunk(at, rest, &buf)
		visit(at, rest)
		if fault = cmp.Or(fault, err); borrowed > 0 || err == nil {
			if err := rewrite(); err != nil {
				return err
			}
		}
	}
	if fault == nil && first < end && !l.claims(l.segments, n) {
		return rewrite()
	}
	return fault
}

func (l *Log) checkTails(ctx context.Context, first, end uint64, visit func(uint64, [][]byte)) error {
	var buf segment.Buffer
	damaged := false
	for ; first < end; first += segment.TileSize {
		entries := buf.Reset(int(min(segment.TileSize, end-first)))
		borrowed, err := l.readChunk(first, entries, &buf)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		visit(first, entries)
		damaged = damaged || borrowed > 0
	}
	if !damaged {
		return nil
	}
	l.opts.Logger.Warn("rewriting a damaged tail", "dir", l.dir)
	return l.replace(func() (Skeleton, error) { return SkeletonOf(l, l.Size(), l.Holes()) })
}

// maxOverlapped is the most bytes of a chunk that is held in memory beside
// the next. One of a flood can take 4 GiB.
const maxOverlapped = 128 << 20

// rewrite replaces segment n with the best that all copies offer.
func (l *Log) rewrite(ctx context.Context, n uint64) error {
	l.files.Lock()
	defer l.files.Unlock()
	w, err := segment.NewWriter(l.dir, n)
	if err != nil {
		return err
	}
	defer w.Abort()
	// Each chunk is fetched while the one before is encoded.
	var adding errgroup.Group
	next, spare := new(segment.Buffer), new(segment.Buffer)
	for chunk, end := l.sealedIn(n); chunk < end && ctx.Err() == nil; chunk++ {
		if givenUp(l.Holes(), segment.ChunkLevel, chunk) {
			continue
		}
		buf := next
		entries, incomplete := l.Read(chunk*segment.ChunkSize, segment.ChunkSize, buf)
		if err := adding.Wait(); err != nil {
			return err
		}
		size := 0
		for _, e := range entries {
			size += len(e)
		}
		adding.Go(func() error {
			if incomplete != nil {
				return l.salvage(w, chunk, entries, buf)
			}
			return l.addChunk(w, chunk, entries)
		})
		if size <= maxOverlapped {
			next, spare = spare, next
		} else if err := adding.Wait(); err != nil {
			return err
		}
	}
	if err := cmp.Or(adding.Wait(), ctx.Err()); err != nil {
		return err
	}
	return w.Commit()
}

// salvage adds a chunk that cannot be made whole yet. It keeps the unproven
// entries too: one bad neighbor is enough to fail a tile of good ones.
func (l *Log) salvage(w *segment.Writer, chunk uint64, proven [][]byte, buf *segment.Buffer) error {
	entries := make([][]byte, segment.ChunkSize)
	absent := errors.Is(l.segments.Read(chunk*segment.ChunkSize, entries, buf), segment.ErrAbsent)
	for i, e := range proven {
		if e != nil {
			entries[i], absent = e, false
		}
	}
	if absent {
		return nil
	}
	if _, err := l.tiles(chunk); err == nil {
		return l.addChunk(w, chunk, entries)
	}
	_, err := w.Add(chunk, entries, l.Holes())
	return err
}
