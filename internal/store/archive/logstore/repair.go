package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Damaged yields the numbers of segments in which reads met faults, for Check.
func (l *Log) Damaged() <-chan uint64 { return l.damaged }

// ReportDamage has Damaged yield segment n.
func (l *Log) ReportDamage(n uint64) { l.report(n * segment.Chunks) }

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

// Check reads all that the log has in the range of segment n, tails included,
// and repairs it from other copies as far as they allow. It returns an error
// if something is still missing. It shows visit, if not nil, the true entries
// in order, a few at a time, with nil for those that are missing.
func (l *Log) Check(ctx context.Context, n uint64, visit func(first uint64, entries [][]byte)) error {
	if visit == nil {
		visit = func(uint64, [][]byte) {}
	}
	unmatched := l.matchHoles(n*segment.Size, (n+1)*segment.Size)
	first, sealed := l.sealedIn(n)
	var err error
	if !l.Lacks(n) {
		err = l.checkSealed(ctx, n, first, sealed, visit)
	} else if visited, done := l.refill(ctx, n, first, sealed, visit); !done {
		err = l.checkSealed(ctx, n, first, sealed, func(first uint64, entries [][]byte) {
			if first >= visited {
				visit(first, entries)
			}
		})
	}
	from := max(sealed*segment.ChunkSize, n*segment.Size)
	return errors.Join(unmatched, err, l.checkTails(ctx, from, min(l.Size(), (n+1)*segment.Size), visit))
}

func (l *Log) checkSealed(ctx context.Context, n, first, end uint64, visit func(uint64, [][]byte)) error {
	var buf segment.Buffer
	var fault error
	rewrite := sync.OnceValue(func() error {
		l.opts.Logger.Info("rewriting a segment that was incomplete or damaged", "dir", l.dir, "segment", n)
		return l.rewrite(ctx, n)
	})
	// The log's own reader keeps dictionaries in memory, which would hide their damage on the disk.
	disk := segment.NewDir(l.dir)
	for chunk := first; chunk < end; chunk++ {
		if err := ctx.Err(); err != nil {
			return err
		}
		at := chunk * segment.ChunkSize
		if l.intact(disk, chunk, &buf, func(first uint64, entries [][]byte) { visit(first, entries); at += segment.BlockSize }) {
			continue
		}
		borrowed := 0
		rest, unheld, err := segment.Hold(func(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
			entries := buf.Reset(count)
			more, err := l.readChunk(first, entries, buf)
			borrowed += more
			return entries, err
		}, at, int((chunk+1)*segment.ChunkSize-at), maxHeld)
		gone := unheld.Each(rest, at, func(first uint64, entries [][]byte) error {
			visit(first, entries)
			return ctx.Err()
		})
		fault = cmp.Or(fault, err, gone)
		if borrowed > 0 || err == nil {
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
	buf := new(segment.Buffer)
	mended := withBorrowed{l.Local(), map[uint64][]byte{}}
	for ; first < end; first += segment.TileSize {
		entries := buf.Reset(int(min(segment.TileSize, end-first)))
		borrowed, err := l.readChunk(first, entries, buf)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		visit(first, entries)
		if borrowed == 0 {
			continue
		}
		if first >= l.Size()-l.Size()%segment.ChunkSize { // sealing mends a whole chunk
			for i, e := range entries {
				mended.borrowed[first+uint64(i)] = slices.Clone(e)
			}
		} else if err := l.Seal(); err != nil {
			return err
		}
	}
	if len(mended.borrowed) == 0 {
		return nil
	}
	l.opts.Logger.Warn("rewriting a damaged tail", "dir", l.dir)
	// Appends are held off meanwhile, so no peer is asked again.
	return l.replace(func() (Skeleton, error) { return SkeletonOf(mended, l.Size(), l.Holes()) })
}

// withBorrowed is a log's own entries, and those that came from other copies, by index.
type withBorrowed struct {
	Source
	borrowed map[uint64][]byte
}

func (w withBorrowed) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	entries, err := w.Source.Read(first, count, buf)
	for i := range entries {
		index := first + uint64(i)
		if e := w.borrowed[index]; e != nil && entries[i] == nil {
			// The log may have been replaced since the entry came.
			if leaf, unknown := w.Hash(0, index); unknown == nil && leaf == merkle.Leaf(e) {
				entries[i] = e
			}
		}
	}
	return entries, err
}

// rewrite replaces segment n with the best that all copies offer. It takes its lock
// only once they have answered, since sealing and every cut of the log need that too.
func (l *Log) rewrite(ctx context.Context, n uint64) error {
	holes := l.Holes()
	first, end := l.sealedIn(n)
	roots, err := l.Hashes(segment.ChunkLevel, first, int(end-first))
	if err != nil {
		return err
	}
	w, err := segment.NewWriter(l.dir, n)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := l.addBest(ctx, w, first, end); err != nil {
		return err
	}
	l.files.Lock()
	defer l.files.Unlock()
	if !l.stillHas(first, roots, holes) {
		return fmt.Errorf("the log was replaced while segment %d was repaired; try again", n)
	}
	_, sealed := l.sealedIn(n)
	if err := l.addBest(ctx, w, end, sealed); err != nil { // those that were sealed meanwhile
		return err
	}
	return w.Commit()
}

// stillHas reports whether the log has these holes, and these sealed chunks from first on.
func (l *Log) stillHas(first uint64, roots []merkle.Hash, holes merkle.Holes) bool {
	_, sealed := l.sealedIn(first / segment.Chunks)
	now, _ := l.Hashes(segment.ChunkLevel, first, len(roots))
	return sealed >= first+uint64(len(roots)) && slices.Equal(now, roots) && slices.Equal(l.Holes(), holes)
}

// addBest adds the chunks [first, end), as whole as all copies can make them.
func (l *Log) addBest(ctx context.Context, w *segment.Writer, first, end uint64) error {
	// Each chunk is fetched while the one before is encoded.
	var adding errgroup.Group
	for chunk := first; chunk < end && ctx.Err() == nil; chunk++ {
		if givenUp(l.Holes(), segment.ChunkLevel, chunk) {
			continue
		}
		proven, unheld, incomplete := Hold(l, chunk*segment.ChunkSize, segment.ChunkSize)
		if err := adding.Wait(); err != nil {
			return err
		}
		if _, err := l.segments.Tiles(chunk); errors.Is(err, segment.ErrAbsent) && incomplete != nil && !hasAny(proven, unheld) {
			continue
		}
		adding.Go(func() error {
			tiles, err := l.tiles(chunk)
			if err != nil && incomplete == nil {
				return err
			}
			var buf segment.Buffer
			_, err = w.AddBlocks(chunk, tiles, l.Holes(), func(first uint64) ([][]byte, error) {
				entries, err := unheld.Fill(proven[first%segment.ChunkSize:][:segment.BlockSize], first)
				if err != nil || incomplete == nil {
					return entries, err
				}
				return l.salvage(first, entries, &buf)
			})
			return err
		})
	}
	return cmp.Or(adding.Wait(), ctx.Err())
}

// hasAny reports whether any entry is there, held or not.
func hasAny(entries [][]byte, u *segment.Unheld) bool {
	return slices.ContainsFunc(entries, func(e []byte) bool { return e != nil }) ||
		u != nil && slices.ContainsFunc(u.Leaves, func(h merkle.Hash) bool { return h != merkle.Hash{} })
}

// salvage returns a block of a chunk that cannot be made whole yet. It keeps the unproven
// entries too: one bad neighbor is enough to fail a tile of good ones.
func (l *Log) salvage(first uint64, proven [][]byte, buf *segment.Buffer) ([][]byte, error) {
	entries := buf.Reset(len(proven))
	if err := l.segments.Read(first, entries, buf); segment.Unread(err) {
		return nil, fmt.Errorf("the segment is not replaced, since it may hold entries that no copy at hand does: %w", err)
	}
	for i, e := range proven {
		if e != nil {
			entries[i] = e
		}
	}
	return entries, nil
}
