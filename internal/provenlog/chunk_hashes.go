package provenlog

import (
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A hashLister is the part of a logstore.Source that gives its stored hashes.
type hashLister interface {
	Size() uint64
	Hashes(level int, first uint64, count int) ([]merkle.Hash, error)
}

// chunkHashes returns the hash that a log claims for each of its whole chunks. Whoever follows a log opens it every few
// seconds, and the list grows with its age. So the log is asked only for the root of each tile that own, unless nil, has too.
func chunkHashes(log hashLister, own func(level int, n uint64) (merkle.Hash, bool)) ([]merkle.Hash, error) {
	const rootLevel = segment.ChunkLevel + segment.TileLevel
	var known []merkle.Hash
	chunks := log.Size() / segment.ChunkSize
	for n := uint64(0); own != nil && n < chunks-chunks%segment.TileSize; n++ {
		h, has := own(segment.ChunkLevel, n)
		if !has {
			break
		}
		known = append(known, h)
	}
	alike := 0
	if tiles := len(known) / segment.TileSize; tiles > 0 {
		roots, _ := log.Hashes(rootLevel, 0, tiles) // Without them, all the hashes are asked for.
		owned := merkle.NewPyramid(segment.ChunkLevel, 0, known[:tiles*segment.TileSize], nil).Row(rootLevel)
		for alike < len(roots) && roots[alike] == owned[alike] {
			alike++
		}
	}
	known = known[:alike*segment.TileSize]
	rest, err := log.Hashes(segment.ChunkLevel, uint64(len(known)), int(chunks)-len(known))
	return append(known, rest...), err
}
