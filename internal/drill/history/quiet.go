package history

import (
	"context"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Quiet damage spoils a change's signature in a copy, and leaves every stored hash
// true. Only hashing the entries finds it, and a recovery that does not will
// quarantine an innocent change.

// rewriteAndDamage damages one chunk of the first source, if the log has a whole one,
// and rewrites a backup.
func rewriteAndDamage(ctx context.Context, s *scene) error {
	chunks := int(s.end.size / segment.ChunkSize)
	source := &s.expected.Sources[0]
	if target := uint64(s.dice.below(chunks)); chunks > 0 && s.holdsSegment(target*segment.ChunkSize) {
		err := damageQuietly(archive.LogDir(s.dir.Copy(source.Name)), target, func(chunk uint64, entries [][]byte) {
			if chunk == target {
				source.Altered = append(source.Altered, chunk*segment.ChunkSize+uint64(s.spoilOne(chunk, entries)))
			}
		})
		if err != nil {
			return err
		}
	}
	if s.spread {
		return nil
	}
	return rewriteBackup(ctx, s)
}

// damageEveryChunk damages the first half of every chunk in every other copy, and
// the second half in the rest.
func damageEveryChunk(ctx context.Context, s *scene) error {
	if err := rewriteBackup(ctx, s); err != nil {
		return err
	}
	var halves [2][]string
	for i, source := range s.expected.Sources {
		halves[i%2] = append(halves[i%2], archive.LogDir(s.dir.Copy(source.Name)))
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for n := uint64(0); n < segmentsIn(s.end.size) && ctx.Err() == nil; n++ {
		for half, dirs := range halves {
			spoil := func(chunk uint64, entries [][]byte) {
				first := half * len(entries) / 2
				part := s.withoutDepartures(chunk*segment.ChunkSize+uint64(first), entries[first:][:len(entries)/2])
				at := s.spoilOne(chunk, part)
				entries[first+at] = part[at]
			}
			group.Go(func() error {
				return alterShared(dirs, segment.Name(n), func(dir string) error { return damageQuietly(dir, n*segment.Chunks, spoil) })
			})
		}
	}
	return group.Wait()
}

// withoutDepartures returns entries, from index first on, with nil from where a copy leaves
// the true log to the end of that tile. No stored hash is finer than a tile, so with damage
// there no audit could name the very entry.
func (s *scene) withoutDepartures(first uint64, entries [][]byte) [][]byte {
	entries = slices.Clone(entries)
	for _, source := range s.expected.Sources {
		if source.Agreed >= first && source.Agreed < first+uint64(len(entries)) {
			at := source.Agreed - first
			clear(entries[at : (at/segment.TileSize+1)*segment.TileSize])
		}
	}
	return entries
}

// damageQuietly lets spoil change the chunks of the log in dir, from first to the end of its segment.
func damageQuietly(dir string, first uint64, spoil func(chunk uint64, entries [][]byte)) error {
	return rewriteChunks(dir, first, func(chunk uint64, entries [][]byte, w *segment.Writer) error {
		tiles := segment.HashTiles(entries, chunk*segment.ChunkSize, nil)
		spoil(chunk, entries)
		_, err := w.AddHashed(chunk, entries, tiles, nil)
		return err
	})
}

// spoilOne spoils the signature of one of a chunk's entries, and returns its place among them.
// Amid an import none is signed, and it spoils any entry.
func (w *world) spoilOne(chunk uint64, entries [][]byte) int {
	fits := func(b []byte) bool {
		c, err := entry.ParseChange(b)
		return err == nil && len(c.Signatures) > 0
	}
	if !slices.ContainsFunc(entries, fits) {
		fits = func(b []byte) bool { return len(b) >= 32 }
	}
	for dice := newRandom(w.Seed, streamQuiet, chunk); ; {
		at := dice.below(len(entries))
		if fits(entries[at]) {
			entries[at] = slices.Clone(entries[at])
			entries[at][len(entries[at])-32] ^= 1 // the lowest bit of the signature's scalar
			return at
		}
	}
}
