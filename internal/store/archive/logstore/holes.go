package logstore

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// The tree file lists the holes that the log has, which is no reason to have them: its
// checksum is not a signature. Options.GivenUp says which it may have, and the two are
// made to agree here. Neither step changes the log's size or root.

// Unruled returns those of the holes that lie in none of the given-up ranges.
func Unruled(holes, given merkle.Holes) merkle.Holes {
	return slices.DeleteFunc(slices.Clone(holes), func(hole merkle.Subtree) bool {
		around, ok := given.Covering(hole.First())
		return ok && (around.Level > hole.Level || around == hole)
	})
}

// matchHoles makes the holes among the entries [first, end) agree with Options.GivenUp.
func (l *Log) matchHoles(first, end uint64) error {
	if l.opts.GivenUp == nil {
		return nil
	}
	given := l.opts.GivenUp()
	err := l.TakeHoles(given.Within(first, end))
	for _, hole := range Unruled(l.Holes().Within(first, end), given) {
		err = errors.Join(err, l.fillHole(hole, given))
	}
	return err
}

// TakeHoles makes a hole of each given-up range in which the log lacks an entry. A range
// that is whole here stays, since this may be the only copy of it.
func (l *Log) TakeHoles(given merkle.Holes) error {
	lacking := slices.DeleteFunc(slices.Clone(given), func(hole merkle.Subtree) bool { return !l.lacksPartOf(hole) })
	if len(lacking) == 0 {
		return nil
	}
	l.opts.Logger.Info("recording entries that a recovery gave up", "dir", l.dir, "first", lacking[0].First(), "ranges", len(lacking))
	return l.reshape(func() (Skeleton, error) {
		return SkeletonOf(l.Local(), l.Size(), merkle.Outermost(l.Holes(), lacking))
	})
}

// lacksPartOf reports whether a range belongs to this log, is no hole in it, and cannot be read.
func (l *Log) lacksPartOf(hole merkle.Subtree) bool {
	if hole.End() > l.Size() || givenUp(l.Holes(), hole.Level, hole.N) {
		return false
	}
	if have, err := l.Local().Hash(hole.Level, hole.N); err == nil && have != hole.Hash {
		return false // the log is on another branch there
	}
	var buf segment.Buffer
	for at := hole.First(); at < hole.End(); at += segment.BlockSize {
		if _, err := l.Local().Read(at, int(min(segment.BlockSize, hole.End()-at)), &buf); err != nil {
			return true
		}
	}
	return false
}

// fillHole removes a hole that nobody gave up, once another copy proves what lies in it.
// Until then the hole stays: its hash may be all that holds the log together, and a
// record that gives it up may only be damaged here.
func (l *Log) fillHole(hole merkle.Subtree, given merkle.Holes) error {
	inner := slices.DeleteFunc(slices.Clone(given.Within(hole.First(), hole.End())), func(h merkle.Subtree) bool { return h.Level >= hole.Level })
	type contents struct {
		chunks  []merkle.Hash
		entries [][]byte
		proven  bool
	}
	for found := range askCopies(l.view, int(1+(hole.End()-hole.First())/segment.TileSize), func(src Source) (c contents) {
		c.chunks, c.entries, c.proven = inside(src, hole, inner)
		return c
	}) {
		if !found.proven {
			continue
		}
		l.opts.Logger.Warn("fetching entries that were marked as lost, though no recovery gave them up", "dir", l.dir, "first", hole.First(), "end", hole.End())
		return l.reshape(func() (Skeleton, error) {
			s, err := SkeletonOf(l, l.Size(), l.Holes())
			at := slices.Index(s.Holes, hole)
			if err != nil || at < 0 { // the check of another segment came first
				return s, err
			}
			s.Holes = slices.Concat(s.Holes[:at], inner, s.Holes[at+1:])
			if hole.First() >= s.tailStart() {
				copy(s.Tail[hole.First()-s.tailStart():], found.entries)
			} else {
				copy(s.Chunks[hole.First()/segment.ChunkSize:], found.chunks) // Check then fetches the entries
			}
			return s, nil
		})
	}
	return fmt.Errorf("entries [%d, %d) are marked as lost, but no record here gives them up: %w", hole.First(), hole.End(), ErrUnavailable)
}

// inside returns what src has under a subtree: its chunks' hashes or, if it is
// less than a chunk, its entries. It reports whether they are true.
func inside(src Source, top merkle.Subtree, holes merkle.Holes) (chunks []merkle.Hash, entries [][]byte, proven bool) {
	if top.Level < segment.ChunkLevel {
		entries, _ = src.Read(top.First(), 1<<top.Level, new(segment.Buffer)) // The hash decides.
		_, missing := firstMissing(entries, top.First(), holes)
		return nil, entries, !missing && merkle.RootOf(entries, top.First(), holes) == top.Hash
	}
	first := top.First() / segment.ChunkSize
	chunks, err := src.Hashes(segment.ChunkLevel, first, 1<<(top.Level-segment.ChunkLevel))
	if err != nil {
		return nil, nil, false
	}
	root, err := merkle.NewPyramid(segment.ChunkLevel, first, chunks, holes).Hash(top.Level, top.N)
	return chunks, nil, err == nil && root == top.Hash
}

// reshape is replace for a skeleton of the same tree with other holes.
func (l *Log) reshape(next func() (Skeleton, error)) error {
	return l.replace(func() (Skeleton, error) {
		s, err := next()
		if err != nil {
			return s, err
		}
		root, err := l.Root(l.Size())
		if err == nil && s.Root() != root {
			err = errors.New("the log changed while its holes were being set")
		}
		return s, err
	})
}

// holesOnDisk returns the given-up ranges that the log cannot be opened without, if its
// tree file is lost: whole chunks that no segment holds, and gaps in its tails. Those
// within a sealed chunk are for TakeHoles.
func (l *Log) holesOnDisk(tails []uint64) merkle.Holes {
	if l.opts.GivenUp == nil || len(tails) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.opts.GivenUp()), func(hole merkle.Subtree) bool {
		chunk := hole.First() / segment.ChunkSize
		switch {
		case hole.Level >= segment.ChunkLevel:
			return hole.End() > tails[0]*segment.ChunkSize || l.segmentsHold(chunk, hole.End()/segment.ChunkSize)
		case slices.Contains(tails, chunk):
			entries, at := framesOf(l.dir, chunk), int(hole.First()%segment.ChunkSize)
			followed := at < len(entries) || chunk < tails[len(tails)-1]
			return !followed || at < len(entries) && entries[at].offset != 0
		}
		return true
	})
}

// framesOf locates the entries of a tail, as far as it can be read. Loading it reports any error.
func framesOf(dir string, chunk uint64) []place {
	f, _, err := segment.OpenRegular(filepath.Join(dir, tailName(chunk)))
	if err != nil {
		return nil
	}
	defer f.Close()
	var t copiedTail
	_ = scanTail(upTo(f, math.MaxInt64), chunk, t.add)
	return t.entries
}

func (l *Log) segmentsHold(first, end uint64) bool {
	for chunk := first; chunk < end; chunk++ {
		if _, held, _ := l.segments.Roots(chunk / segment.Chunks); !held[chunk%segment.Chunks] {
			return false
		}
	}
	return true
}
