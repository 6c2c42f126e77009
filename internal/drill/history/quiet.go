package history

import (
	"context"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
)

// rewriteAndDamage rewrites a backup, and damages one chunk of the first source
// if the log has a whole one.
func rewriteAndDamage(ctx context.Context, s *scene) error {
	if chunks := int(s.end.size / segment.ChunkSize); chunks > 0 {
		chunk := uint64(s.dice.below(chunks))
		if err := s.damageQuietly(&s.expected.Sources[0], chunk, 1); err != nil {
			return err
		}
	}
	return rewriteBackup(ctx, s)
}

// damageQuietly spoils the signature of one change in each of count chunks of one
// segment, and leaves every stored hash true. Only hashing the entries finds that,
// and a recovery that does not will quarantine an innocent change.
func (s *scene) damageQuietly(source *Source, first, count uint64) error {
	return rewriteChunks(archive.LogDir(s.dir.Copy(source.Name)), first, func(chunk uint64, entries [][]byte, w *segment.Writer) error {
		tiles := segment.HashTiles(entries, chunk*segment.ChunkSize, nil)
		if chunk < first+count {
			at := s.pickChange(entries)
			entries[at] = slices.Clone(entries[at])
			entries[at][len(entries[at])-32] ^= 1 // the lowest bit of the signature's scalar
			source.Altered = append(source.Altered, chunk*segment.ChunkSize+uint64(at))
		}
		_, err := w.AddHashed(chunk, entries, tiles, nil)
		return err
	})
}

// pickChange picks one of the entries that are signed changes.
func (s *scene) pickChange(entries [][]byte) int {
	for {
		at := s.dice.below(len(entries))
		if c, err := entry.ParseChange(entries[at]); err == nil && len(c.Signatures) > 0 {
			return at
		}
	}
}
