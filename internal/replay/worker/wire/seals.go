package wire

import (
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
)

// appendSealPlaces appends where a chunk's seals are. Only the coordinator needs their roots too.
func appendSealPlaces(b []byte, c *stage.Chunk) []byte {
	b = binary.AppendUvarint(b, uint64(len(c.Seals)))
	before := c.First
	for i := range c.Seals {
		index := c.Seals[i].Index
		b, before = binary.AppendUvarint(b, index-before), index
	}
	return b
}

// readSealPlaces appends the seals, without their roots, of the chunk that begins at index.
func readSealPlaces(seals []stage.Seal, r *codec.Reader, index uint64) []stage.Seal {
	count := r.Count(1)
	seals = slices.Grow(seals, count)
	for range count {
		index += r.Uint()
		seals = append(seals, stage.Seal{Index: index})
	}
	return seals
}

func appendSeals(b []byte, c *stage.Chunk) []byte {
	b = appendSealPlaces(b, c)
	for i := range c.Seals {
		b = append(b, c.Seals[i].Root[:]...)
	}
	return b
}

// readSeals reuses the memory of c's.
func readSeals(r *codec.Reader, c *stage.Chunk) {
	c.Seals = readSealPlaces(c.Seals[:0], r, c.First)
	for i := range c.Seals {
		c.Seals[i].Root = r.Hash()
	}
}

// appendForSealer appends what a shard reads of a chunk only if it gives its writes.
func appendForSealer(b []byte, c *stage.Chunk) []byte {
	for _, n := range [...]uint64{c.End, c.Changes, c.FirstChange} {
		b = binary.AppendUvarint(b, n)
	}
	return appendSealPlaces(b, c)
}

func (s *Batches) readForSealer(r *codec.Reader, c *stage.Chunk) {
	c.End, c.Changes, c.FirstChange = r.Uint(), r.Uint(), r.Uint()
	start := len(s.seals)
	s.seals = readSealPlaces(s.seals, r, c.First)
	c.Seals = s.seals[start:]
}
