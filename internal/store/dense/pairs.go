package dense

import (
	"bytes"
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// This file takes a state's bytes apart, as docs/spec/state.md gives them. It accepts only what
// can be put together again to the same bytes, and judges nothing else.

// A pair is a key, which begins with its length in bits, and a value.
type pair struct{ key, value []byte }

const (
	keyHead    = 2 + 1 // the length and the space
	maxKeyBits = 768
	// firstIDSpace is the lowest whose keys are not prefixes of numbers. Most go on with a holder's id.
	firstIDSpace = 0x80
)

func (p pair) space() byte { return p.key[keyHead-1] }

// cutPair returns the pair at the front of b, and what follows.
func cutPair(b []byte) (p pair, rest []byte, ok bool) {
	if len(b) < keyHead {
		return p, b, false
	}
	bits := int(binary.BigEndian.Uint16(b))
	n := 2 + (bits+7)/8
	if bits < 8 || bits > maxKeyBits || len(b) < n+4 || uint64(binary.BigEndian.Uint32(b[n:])) > uint64(len(b)-n-4) {
		return p, b, false
	}
	end := n + 4 + int(binary.BigEndian.Uint32(b[n:]))
	return pair{b[:n], b[n+4 : end]}, b[end:], true
}

// cutPiece returns the whole pairs of a piece, which may begin and end inside one.
func cutPiece(piece []byte) (before []byte, pairs []pair, after []byte) {
	start := 0
	for start < len(piece) && !startsPairs(piece[start:]) {
		start++
	}
	for p, rest, ok := cutPair(piece[start:]); ; p, rest, ok = cutPair(rest) {
		if !ok {
			return piece[:start], pairs, rest
		}
		pairs = append(pairs, p)
	}
}

// startsPairs reports whether b begins with a few short pairs, which other bytes seldom seem to. A wrong guess only costs bytes.
func startsPairs(b []byte) bool {
	for range 4 {
		p, rest, ok := cutPair(b)
		if b = rest; !ok || len(p.value) > 1<<12 {
			return false
		}
	}
	return true
}

// An item is a record or a holding in a bucket.
type item struct {
	name entry.Name
	body []byte
}

// appendItems appends the items of a bucket, or nothing if the pair is none.
func appendItems(items []item, p pair) []item {
	had, r := len(items), codec.NewReader(p.value)
	if p.space() >= firstIDSpace {
		return items
	}
	for r.Len() > 0 {
		items = append(items, item{entry.Name{Kind: entry.Kind(r.Byte()), Range: r.Range()}, r.Bytes()})
	}
	var room [keyHead + 2*16]byte
	if r.Finish() != nil || len(items) == had || !bytes.Equal(p.key, appendBucketKey(room[:0], items[had].name.Range)) {
		return items[:had]
	}
	return items
}

// appendBucketKey appends the key of a range's bucket: its family, and the longest prefix that covers it.
func appendBucketKey(b []byte, r number.Range) []byte {
	bits := 8 + r.CommonBits()
	b = binary.BigEndian.AppendUint16(b, uint16(bits))
	b = r.Append(b)[:len(b)+(bits+7)/8]
	b[len(b)-1] &= 0xff << (-bits & 7)
	return b
}

// A cell is the body of a record that is live and whole, as nearly all are.
type cell struct {
	// form is the flags and the names of the fields.
	form   []byte
	floor  entry.Stamp
	index  uint64
	signer [4]byte
	fields []field
}

// maxFields bounds a decoder's list of them. A record with more goes as a blob.
const maxFields = 1 << 12

type field struct {
	name, value []byte
	stamp       entry.Stamp
}

// parse reports whether an item is such a record. It reuses c's memory.
func (c *cell) parse(it item) bool {
	const live = 1
	outer := codec.NewReader(it.body)
	isPart, r := outer.Bool(), codec.NewReader(outer.Bytes())
	flags := r.Byte()
	if it.name.Kind > entry.KindAssignment || isPart || outer.Finish() != nil || flags&live == 0 {
		return false
	}
	c.form, c.fields = append(c.form[:0], flags), c.fields[:0]
	c.floor, c.index = entry.Stamp{Seen: r.Uint(), Seq: r.Uint()}, r.Uint()
	copy(c.signer[:], r.Take(uint64(len(c.signer))))
	for r.Len() > 0 {
		f := field{r.Bytes(), r.Bytes(), entry.Stamp{Seen: r.Uint(), Seq: r.Uint()}}
		if len(f.name) > entry.MaxFieldName || len(c.fields) == maxFields {
			return false
		}
		c.form, c.fields = codec.AppendBytes(c.form, f.name), append(c.fields, f)
	}
	return r.Finish() == nil
}
