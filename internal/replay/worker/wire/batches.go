// Package wire encodes the values of package stage for the network. Both ends are
// clean machines that know each other's keys, and run the same version.
package wire

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
)

var le = binary.LittleEndian

// A Packer encodes batches. It keeps its memory for the next.
type Packer struct {
	// numbers has, for each of a chunk's words that is in words, its place there plus one.
	numbers []uint32
	words   []byte
	tuples  []byte
}

// Append appends one shard's batches in some chunks, with only the words that they use.
// Fields go whole, since a rule may read any value: see journal/shuffle.md.
func (p *Packer) Append(b []byte, plan *stage.Plan, chunks []*stage.Chunk, shard int) []byte {
	b = binary.AppendUvarint(codec.AppendBool(b, plan.Seals), uint64(len(chunks)))
	p.words = p.words[:0]
	var numbered *byte
	for _, c := range chunks {
		if len(c.Words) > 0 && &c.Words[0] != numbered {
			numbered, p.numbers = &c.Words[0], p.numbers[:0]
		}
		p.numbers = append(p.numbers, make([]uint32, max(0, len(c.Words)/stage.WordSize-len(p.numbers)))...)
		batch := &c.Records[shard]
		b = appendBad(append(binary.AppendUvarint(b, c.First), c.Context[:]...), c)
		b = binary.AppendUvarint(b, uint64(len(batch.Tuples)))
		b = codec.AppendBytes(b, p.pack(c, batch.Tuples))
		if plan.Seals {
			b = appendForSealer(b, c)
		}
		b = codec.AppendBytes(codec.AppendBytes(b, batch.Fields), batch.Whole)
	}
	return codec.AppendBytes(b, p.words)
}

// number returns the place in p.words of one of c's words, which it adds if need be.
func (p *Packer) number(c *stage.Chunk, word uint32) uint32 {
	if p.numbers[word] == 0 {
		p.words = append(p.words, c.Words[int(word)*stage.WordSize:][:stage.WordSize]...)
		p.numbers[word] = uint32(len(p.words) / stage.WordSize)
	}
	return p.numbers[word] - 1
}

// Batches are one shard's part of some chunks. Each chunk has what a shard reads of it.
type Batches struct {
	Chunks  []stage.Chunk
	Batches []stage.Batch

	tuples []stage.Tuple
	seals  []stage.Seal
}

// Read reads what a Packer appended. It reuses its memory, and aliases b.
func (s *Batches) Read(b []byte) error {
	r := codec.NewReader(b)
	s.Chunks, s.Batches, s.tuples, s.seals = s.Chunks[:0], s.Batches[:0], s.tuples[:0], s.seals[:0]
	checksSeals := r.Bool()
	for range r.Count(1) {
		c := stage.Chunk{First: r.Uint(), Context: r.Hash()}
		c.Bad = readBad(&r, c.First)
		start, count := len(s.tuples), r.Count(1)
		s.tuples = slices.Grow(s.tuples, count)[:start+count]
		r.Fail(unpack(s.tuples[start:], r.Bytes()))
		if checksSeals {
			s.readForSealer(&r, &c)
		}
		s.Chunks = append(s.Chunks, c)
		s.Batches = append(s.Batches, stage.Batch{Tuples: s.tuples[start:], Fields: r.Bytes(), Whole: r.Bytes()})
	}
	words := bytes.Clone(r.Bytes()) // a shard takes words at one address to be the same
	for i := range s.Chunks {
		s.Chunks[i].Words = words
	}
	return r.Finish()
}

func appendBad(b []byte, c *stage.Chunk) []byte {
	b = binary.AppendUvarint(b, uint64(len(c.Bad)))
	before := c.First
	for _, bad := range c.Bad {
		b = append(binary.AppendUvarint(b, bad.Index-before), byte(bad.N))
		before = bad.Index
	}
	return b
}

func readBad(r *codec.Reader, index uint64) (bad []stage.BadSignature) {
	for range r.Count(2) {
		index += r.Uint()
		bad = append(bad, stage.BadSignature{Index: index, N: int(r.Byte())})
	}
	return bad
}
