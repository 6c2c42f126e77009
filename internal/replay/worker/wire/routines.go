package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/sig"
)

// A dictionary numbers the holders, keys and documents of a span, so that each is sent once.
type dictionary struct {
	numbers map[sig.PublicKey]uint32
	names   []byte
}

const nameSize = len(sig.PublicKey{})

// appendNumbers appends those of some names. All take as many bytes as the highest, so
// that a reader has no branch to wait for between its cache misses.
func (d *dictionary) appendNumbers(b []byte, names []sig.PublicKey) []byte {
	width := (bits.Len(uint(len(d.numbers)+len(names))) + 7) / 8
	b = append(b, byte(width))
	for i := range names {
		number, known := d.numbers[names[i]]
		if !known {
			number = uint32(len(d.numbers))
			d.numbers[names[i]], d.names = number, append(d.names, names[i][:]...)
		}
		b = le.AppendUint32(b, number)[:len(b)+width]
	}
	return le.AppendUint32(b, 0) // so that the last can be read as four bytes too
}

// readNames reads what appendNumbers appended, given the dictionary's names.
func readNames(r *codec.Reader, names []byte, count int, into func(i int) *[nameSize]byte) {
	width := int(r.Byte())
	b, mask := r.Take(uint64(width*count+4)), uint32(1)<<(8*width)-1
	for i := 0; i < count && len(b) > 0; i++ {
		at := int(le.Uint32(b[i*width:])&mask) * nameSize
		if at+nameSize > len(names) {
			r.Fail(errors.New("it has the number of a name that was not sent"))
			return
		}
		codec.Copy32(into(i)[:], names[at:])
	}
}

// appendStep appends v as its distance from the one before, since both are mostly a clock's.
func appendStep(b []byte, v, before uint64) []byte { return binary.AppendVarint(b, int64(v-before)) }

func readStep(r *codec.Reader, before uint64) uint64 {
	step := r.Uint()
	return before + (step>>1 ^ -(step & 1))
}

// routineHead is the length of the bytes that begin a routine: its code, its roles and
// flag, and how many signers and documents it has.
const routineHead = 4

func (d *dictionary) appendRoutines(b []byte, c *stage.Chunk) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(len(c.Routines.List))), uint64(len(c.Routines.Names)))
	var place uint16
	var seq, expires uint64
	for i := range c.Routines.List {
		t := &c.Routines.List[i]
		roles := byte(t.Roles) << 1
		if t.Flag {
			roles |= 1
		}
		b = binary.AppendUvarint(append(b, byte(t.Code), roles, t.Signers, t.Documents), uint64(t.Place-place))
		b = appendStep(binary.AppendUvarint(b, c.Index(t.Place)-t.Stamp.Seen), t.Stamp.Seq, seq)
		place, seq = t.Place, t.Stamp.Seq
		if t.Code == entry.CodeTransfer {
			b = appendStep(binary.AppendUvarint(append(b, byte(t.Shape)), shorten(t.Numbers, t.Shape)), t.Expires, expires)
			expires = t.Expires
		}
	}
	return d.appendNumbers(b, c.Routines.Names)
}

// readRoutines reuses the memory of c's.
func readRoutines(r *codec.Reader, names []byte, c *stage.Chunk) {
	rs := &c.Routines
	count, nameCount := r.Count(routineHead), r.Count(1)
	rs.List, rs.Names = slices.Grow(rs.List[:0], count)[:count], slices.Grow(rs.Names[:0], nameCount)[:nameCount]
	var place uint16
	var seq, expires uint64
	at := 0
	for i := range rs.List {
		t, head := &rs.List[i], r.Take(routineHead)
		if len(head) < routineHead {
			return
		}
		t.Code, t.Roles, t.Flag, t.Signers, t.Documents = entry.Code(head[0]), entry.Roles(head[1]>>1), head[1]&1 != 0, head[2], head[3]
		place += uint16(r.Uint())
		t.Place, t.At, t.Stamp.Seen = place, uint32(at), c.Index(place)-r.Uint()
		seq = readStep(r, seq)
		t.Stamp.Seq, t.Shape, t.Numbers, t.Expires = seq, stage.NoShape, 0, 0
		if t.Code == entry.CodeTransfer {
			t.Shape = stage.Shape(r.Byte())
			t.Numbers = lengthen(r.Uint(), t.Shape)
			expires = readStep(r, expires)
			t.Expires = expires
		}
		at += t.NameCount()
	}
	if at != nameCount {
		r.Fail(errors.New("its routines have more or fewer names than it says"))
	}
	readNames(r, names, nameCount, func(i int) *[nameSize]byte { return (*[nameSize]byte)(&rs.Names[i]) })
}
