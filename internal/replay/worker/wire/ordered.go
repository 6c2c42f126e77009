package wire

import (
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/internal/replay/stage"
)

// AppendOrdered appends all of a scanned chunk but its records.
func AppendOrdered(b []byte, c *stage.Chunk) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.Changes), c.LastChange)
	b = binary.AppendUvarint(appendBad(b, c), uint64(len(c.Documents)))
	for i := range c.Documents {
		d := &c.Documents[i]
		b = codec.AppendBool(append(le.AppendUint16(b, uint16(d.Index-c.First)), d.Hash[:]...), d.Personal)
	}
	return codec.AppendBytes(binary.AppendUvarint(b, uint64(c.Leading)), c.Ordered)
}

// ReadOrdered completes a chunk whose First is set. The chunk does not alias b.
func ReadOrdered(b []byte, c *stage.Chunk) error {
	r := codec.NewReader(b)
	c.Changes, c.LastChange, c.Bad = r.Uint(), r.Uint(), readBad(&r, c.First)
	c.Documents = make([]stage.Document, r.Count(2+len(entry.Hash{})))
	for i := range c.Documents {
		index := c.First + uint64(r.Byte()) + uint64(r.Byte())<<8
		c.Documents[i] = stage.Document{Index: index, Attachment: entry.Attachment{Hash: r.Hash(), Personal: r.Bool()}}
	}
	c.Leading = int(r.Uint())
	c.Ordered = append(c.Ordered[:0], r.Bytes()...)
	return r.Finish()
}

// BadIn returns the bad signatures in what AppendOrdered made of the chunk that begins at first.
func BadIn(b []byte, first uint64) []stage.BadSignature {
	r := codec.NewReader(b)
	r.Uint()
	r.Uint()
	return readBad(&r, first)
}
