package wire

import (
	"encoding/binary"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/sig"
)

// PackOrdered encodes all of a span's scanned chunks but their records. To read a chunk's
// part takes the names, which the parts share.
func PackOrdered(chunks []*stage.Chunk) (names []byte, parts [][]byte) {
	count := 0
	for _, c := range chunks {
		count += len(c.Routines.Names)
	}
	// About half of the names come again.
	d := dictionary{make(map[sig.PublicKey]uint32, count/2), make([]byte, 0, count/2*nameSize)}
	for _, c := range chunks {
		parts = append(parts, d.appendOrdered(make([]byte, 0, len(c.Ordered)+nameSize*len(c.Routines.Names)/3+(1+nameSize)*len(c.Seals)), c))
	}
	return d.names, parts
}

func (d *dictionary) appendOrdered(b []byte, c *stage.Chunk) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.Changes), c.LastChange)
	b = binary.AppendUvarint(d.appendRoutines(appendBad(b, c), c), uint64(len(c.Documents)))
	index, hashes := c.First, make([]sig.PublicKey, len(c.Documents))
	for i := range c.Documents {
		doc := &c.Documents[i]
		b = codec.AppendBool(binary.AppendUvarint(b, doc.Index-index), doc.Personal)
		index, hashes[i] = doc.Index, sig.PublicKey(doc.Hash)
	}
	b = appendSeals(c.Gaps.AppendTo(d.appendNumbers(b, hashes)), c)
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(c.Leading)), c.Ordered)
}

// ReadOrdered completes a chunk whose First is set, from its part. It reuses the chunk's
// memory, and the chunk aliases neither the part nor the names.
func ReadOrdered(part, names []byte, c *stage.Chunk) error {
	r := codec.NewReader(part)
	c.Changes, c.LastChange, c.Bad = r.Uint(), r.Uint(), readBad(&r, c.First)
	readRoutines(&r, names, c)
	count := r.Count(3)
	c.Documents = slices.Grow(c.Documents[:0], count)[:count]
	index := c.First
	for i := range c.Documents {
		doc := &c.Documents[i]
		index += r.Uint()
		doc.Index, doc.Personal = index, r.Bool()
	}
	readNames(&r, names, len(c.Documents), func(i int) *[nameSize]byte { return (*[nameSize]byte)(&c.Documents[i].Hash) })
	c.Gaps = stage.ReadGaps(&r)
	readSeals(&r, c)
	c.Leading = int(r.Uint())
	c.Ordered = append(c.Ordered[:0], r.Bytes()...)
	return r.Finish()
}

// BadIn returns the bad signatures in the part of the chunk that begins at first.
func BadIn(part []byte, first uint64) []stage.BadSignature {
	r := codec.NewReader(part)
	r.Uint()
	r.Uint()
	return readBad(&r, first)
}
