package wire

import (
	"errors"
	"math"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/stage"
)

// A tuple is packed as a head of four bytes, and then six numbers without their leading
// zero bytes. The head has its shape, kind and action, and the lengths of the numbers.
// Nothing branches on a length, so this costs a few nanoseconds more than plain copying.
const (
	headSize = 4
	// mostPacked is the longest tuple. Every number is written and read as eight bytes, so some padding follows the last.
	mostPacked = headSize + 8 + 8 + 4 + 4 + 2 + 2
	padding    = mostPacked + 8
)

// put writes v at b[at:], and returns its length.
func put(b *[padding]byte, at int, v uint64) int {
	le.PutUint64(b[at&31:], v)
	return (bits.Len64(v) + 7) / 8
}

func get(b *[padding]byte, at, length int) uint64 {
	return le.Uint64(b[at&31:]) & (1<<(8*uint(length)) - 1)
}

// shorten moves a name's zeros to the top: a prefix ends in
// zeros, and a range's last number is near its first.
func shorten(name uint64, shape stage.Shape) uint64 {
	short := bits.ReverseBytes64(name)
	if shape < stage.ShapeIPv6 {
		short = name>>32 | (name^name>>32)<<32
	}
	return short
}

func lengthen(short uint64, shape stage.Shape) uint64 {
	name := bits.ReverseBytes64(short)
	if shape < stage.ShapeIPv6 {
		name = short<<32 | (short^short>>32)&math.MaxUint32
	}
	return name
}

func (p *Packer) pack(c *stage.Chunk, tuples []stage.Tuple) []byte {
	p.tuples = slices.Grow(p.tuples[:0], mostPacked*len(tuples)+padding)
	out, size := p.tuples[:cap(p.tuples)], 0
	var seq uint64
	var place uint16
	for i := range tuples {
		t, b := &tuples[i], (*[padding]byte)(out[size:])
		var word uint32
		if t.Shape != stage.NoShape {
			word = p.number(c, t.Word)
		}
		step := int64(t.Seq - seq) // mostly a clock's
		nameLen := put(b, headSize, shorten(t.Name, t.Shape))
		at := headSize + nameLen
		seqLen := put(b, at, uint64(step<<1^step>>63))
		at += seqLen
		ageLen := put(b, at, uint64(t.Age))
		at += ageLen
		wordLen := put(b, at, uint64(word))
		at += wordLen
		placeLen := put(b, at, uint64(t.Place-place))
		at += placeLen
		lengthLen := put(b, at, uint64(t.Length))
		lengths := nameLen | seqLen<<4 | ageLen<<8 | wordLen<<11 | placeLen<<14 | lengthLen<<16
		le.PutUint32(b[:], uint32(lengths)|uint32(t.Shape)<<18|uint32(t.Kind)<<25|uint32(t.Action)<<26)
		size, seq, place = size+at+lengthLen, t.Seq, t.Place
	}
	clear(out[size : size+padding])
	return out[:size+padding]
}

func unpack(tuples []stage.Tuple, packed []byte) error {
	var seq uint64
	var place uint16
	for i := range tuples {
		if len(packed) < padding {
			return errors.New("the tuples are cut short")
		}
		t, b := &tuples[i], (*[padding]byte)(packed)
		head, at := int(le.Uint32(b[:])), headSize
		next := func(length int) uint64 {
			at += length
			return get(b, at-length, length)
		}
		t.Shape, t.Kind, t.Action = stage.Shape(head>>18&0x7f), entry.Kind(head>>25&1), entry.Code(head>>26)
		t.Name = lengthen(next(head&15), t.Shape)
		step := next(head >> 4 & 15)
		seq += step>>1 ^ -(step & 1)
		t.Seq, t.Age, t.Word = seq, uint32(next(head>>8&7)), uint32(next(head>>11&7))
		place += uint16(next(head >> 14 & 3))
		t.Place, t.Length = place, uint16(next(head>>16&3))
		packed = packed[min(at, padding):]
	}
	return nil
}
