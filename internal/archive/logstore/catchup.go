package logstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/merkle"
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
		entries, err := l.fetchChunk(ctx, from, first, upper.Row(segment.ChunkLevel)[chunk], s.Holes)
		if err != nil {
			return err
		}
		if err := goal.write(func() error { return l.extend(first, entries, s.Holes) }); err != nil {
			return err
		}
	}
	err = goal.write(func() error { return l.extend(s.tailStart(), s.Tail, s.Holes) })
	l.Sync()
	return err
}

func (l *Log) fetchSkeleton(ctx context.Context, from Copies, goal Goal) (Skeleton, error) {
	if len(from.Peers) > 1 {
		// A long question gives a frozen peer a long turn. So a short one finds a peer that answers.
		level, last := 0, goal.Size-1
		if goal.Size%segment.ChunkSize == 0 {
			level, last = segment.ChunkLevel, last/segment.ChunkSize
		}
		_, err := fetchProven(ctx, l, from, 1, func(src Source) ([]merkle.Hash, error) { return src.Hashes(level, last, 1) })
		if err != nil {
			return Skeleton{}, err
		}
	}
	return fetchProven(ctx, l, from, 1+int(goal.Size%segment.ChunkSize/segment.TileSize), func(src Source) (Skeleton, error) {
		s, err := SkeletonOf(src, goal.Size, goal.Holes)
		if err == nil && s.Root() != goal.Root {
			err = fmt.Errorf("the source does not hold the tree of size %d with root %v", goal.Size, goal.Root)
		}
		return s, err
	})
}

func (l *Log) fetchChunk(ctx context.Context, from Copies, first uint64, root merkle.Hash, holes merkle.Holes) ([][]byte, error) {
	return fetchProven(ctx, l, from, segment.ChunkSize/segment.TileSize, func(src Source) ([][]byte, error) {
		entries, err := src.Read(first, segment.ChunkSize, new(segment.Buffer))
		if _, missing := firstMissing(entries, first, holes); missing || merkle.RootOf(entries, first, holes) != root {
			return nil, errors.Join(fmt.Errorf("the source has no true copy of the chunk at %d", first), err)
		}
		return entries, nil
	})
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
	ours, err := b.held.Read(min(first, size), int(min(size-min(first, size), uint64(count))), new(segment.Buffer))
	if err != nil {
		ours = nil
	}
	theirs, err := b.Source.Read(first+uint64(len(ours)), count-len(ours), buf)
	b.usedHeld = b.usedHeld || len(ours) > 0
	b.failed = b.failed || err != nil
	return slices.Concat(ours, theirs), err
}

// extend appends the part of a proven chunk that the log lacks.
func (l *Log) extend(first uint64, entries [][]byte, holes merkle.Holes) error {
	ours, err := merkle.EdgeOf(l, first, min(l.Size(), first+uint64(len(entries))))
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
