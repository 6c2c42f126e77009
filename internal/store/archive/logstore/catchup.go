package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// ErrDiverged means that the log holds entries that are not in the given tree.
var ErrDiverged = errors.New("the log is on another branch")

// A Goal is a tree to catch up with. The caller trusts all of it.
type Goal struct {
	Size  uint64
	Root  merkle.Hash
	Holes merkle.Holes
	// Guard lets the caller append the same tree's entries meanwhile. It runs each write
	// under the caller's lock, or refuses it. With none, nothing else may append.
	Guard func(write func() error) error
}

func (g Goal) write(write func() error) error {
	if g.Guard == nil {
		return write()
	}
	return g.Guard(write)
}

// CatchUp is CatchUpFrom with one copy.
func (l *Log) CatchUp(src Source, size uint64, root merkle.Hash, holes merkle.Holes) error {
	return l.CatchUpFrom(context.Background(), Copies{Near: []Source{src}}, Goal{Size: size, Root: root, Holes: holes})
}

// CatchUpFrom durably extends the log to the goal, and takes each part from the first
// copy that proves it. It copies up to one segment's worth of entries and jumps over the
// rest, which Check then fetches. It never drops an entry.
func (l *Log) CatchUpFrom(ctx context.Context, from Copies, goal Goal) error {
	// An unloaded log looks empty, and loading it would move its end under the appends.
	l.catching.Lock()
	defer l.catching.Unlock()
	if l.Unloaded() {
		return errClosed
	}
	err := l.catchUp(ctx, from, goal)
	if err == nil || errors.Is(err, ErrDiverged) || ctx.Err() != nil {
		return err
	}
	// Every copy may be cut short, each by other damage.
	if mended, ok := l.withSetAside(from, goal.Size); ok && l.catchUp(ctx, mended, goal) == nil {
		return nil
	}
	return err
}

func (l *Log) catchUp(ctx context.Context, from Copies, goal Goal) error {
	start := l.Size()
	if start >= goal.Size {
		if have, err := l.Root(goal.Size); err != nil || have == goal.Root {
			return err
		}
		return fmt.Errorf("at size %d: %w", goal.Size, ErrDiverged)
	}
	s, err := l.fetchSkeleton(ctx, from, goal)
	if err != nil {
		return err
	}
	l.rereadFrom(ctx, from, s.Unheld)
	upper := merkle.NewPyramid(segment.ChunkLevel, 0, s.Chunks, s.Holes)
	whole := start - start%segment.ChunkSize
	ours, err := l.Root(whole)
	if err != nil {
		return err
	}
	if theirs, _ := merkle.Root(upper, whole); ours != theirs {
		return fmt.Errorf("before entry %d: %w", whole, ErrDiverged)
	}
	for copied := 0; ; copied++ {
		chunk := l.Size() / segment.ChunkSize
		if chunk >= uint64(len(s.Chunks)) {
			break
		}
		if copied == segment.Chunks {
			return goal.write(func() error {
				if l.Size() >= goal.Size { // the caller got there first
					return nil
				}
				return l.Adopt(s)
			})
		}
		first := chunk * segment.ChunkSize
		c, err := l.fetchChunk(ctx, from, first, upper.Row(segment.ChunkLevel)[chunk], s.Holes)
		if err != nil {
			return err
		}
		l.rereadFrom(ctx, from, c.unheld)
		if err := l.extend(goal, first, c, s.Holes); err != nil {
			return err
		}
	}
	err = l.extend(goal, s.tailStart(), fetched{s.Tail, s.Unheld}, s.Holes)
	l.Sync()
	return err
}

func (l *Log) fetchSkeleton(ctx context.Context, from Copies, goal Goal) (Skeleton, error) {
	return fetchProven(ctx, l, from, 1+int(goal.Size%segment.ChunkSize/segment.TileSize), func(src Source) (Skeleton, error) {
		s, err := SkeletonOf(src, goal.Size, goal.Holes)
		if err == nil && s.Root() != goal.Root {
			err = fmt.Errorf("the source does not hold the tree of size %d with root %v", goal.Size, goal.Root)
		}
		return s, err
	})
}

// fetched is proven entries from the start of a chunk.
type fetched struct {
	entries [][]byte
	unheld  *segment.Unheld
}

func (l *Log) fetchChunk(ctx context.Context, from Copies, first uint64, root merkle.Hash, holes merkle.Holes) (fetched, error) {
	return fetchProven(ctx, l, from, segment.ChunkSize/segment.TileSize, func(src Source) (fetched, error) {
		entries, unheld, err := Hold(src, first, segment.ChunkSize)
		if _, missing := firstLacking(entries, unheld, first, holes); missing || unheld.RootOf(entries, first, holes) != root {
			return fetched{}, errors.Join(fmt.Errorf("the source has no true copy of the chunk at %d", first), err)
		}
		return fetched{entries, unheld}, nil
	})
}

// rereadFrom has u read from the log itself and all the copies. The peer that it was hashed from is closed by now.
func (l *Log) rereadFrom(ctx context.Context, from Copies, u *segment.Unheld) {
	if u == nil {
		return
	}
	u.Copies = func(first uint64, count int) iter.Seq[[][]byte] {
		return func(yield func([][]byte) bool) {
			if size := l.Size(); first < size {
				ours, _ := l.Local().Read(first, int(min(size-first, uint64(count))), new(segment.Buffer)) // The hashes decide.
				if !yield(ours) {
					return
				}
			}
			ask(ctx, l, from, 1+count/segment.TileSize, func(src Source) [][]byte {
				theirs, _ := src.Read(first, count, new(segment.Buffer)) // The hashes decide.
				return theirs
			})(yield)
		}
	}
}

// fetchProven returns the first part that fetch gets from a copy, or else why each copy failed.
func fetchProven[T any](ctx context.Context, l *Log, from Copies, tiles int, fetch func(Source) (T, error)) (none T, err error) {
	type reply struct {
		part T
		err  error
	}
	var faults error
	for r := range ask(ctx, l, from, tiles, func(src Source) (r reply) {
		rest := &beyondHeld{Source: src, held: l.Local()}
		r.part, r.err = fetch(rest)
		if r.err != nil && rest.usedHeld && !rest.failed {
			// Either side may have the wrong entries, and only the source's whole chunks tell which.
			r.part, r.err = fetch(src)
		}
		return r
	}) {
		if r.err == nil {
			return r.part, nil
		}
		faults = errors.Join(faults, r.err)
	}
	return none, cmp.Or(errors.Join(faults, ctx.Err()), ErrUnavailable)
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
	ours, err := b.held.Read(min(first, size), int(min(size-min(first, size), uint64(count))), &segment.Buffer{Limit: buf.Limit})
	if errors.Is(err, segment.ErrLimit) {
		return buf.Reset(count), err
	}
	if err != nil {
		ours = nil
	}
	theirs, err := b.Source.Read(first+uint64(len(ours)), count-len(ours), buf)
	b.usedHeld = b.usedHeld || len(ours) > 0
	b.failed = b.failed || err != nil && !errors.Is(err, segment.ErrLimit)
	return slices.Concat(ours, theirs), err
}

// extend appends the part of a proven chunk that the log lacks.
func (l *Log) extend(goal Goal, first uint64, c fetched, holes merkle.Holes) error {
	return c.unheld.Each(c.entries, first, func(at uint64, entries [][]byte) error {
		return goal.write(func() error {
			size := l.Size()
			if size < at {
				return fmt.Errorf("the log was cut to %d entries while it caught up; try again", size)
			}
			ours, err := merkle.EdgeOf(l, first, min(size, first+uint64(len(c.entries))))
			if err != nil {
				return err
			}
			if ours.Root() != c.unheld.RootOf(c.entries[:ours.Size()], first, holes) {
				return fmt.Errorf("before entry %d: %w", size, ErrDiverged)
			}
			return l.AppendAround(entries[min(size-at, uint64(len(entries))):], holes)
		})
	})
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
