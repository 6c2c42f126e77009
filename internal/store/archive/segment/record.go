package segment

import (
	"bytes"
	"encoding/binary"
	"math"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A Record is what parsing would find in an entry, as its columns show it. Unless
// Action is 0, the entry is a well-formed change to all of a record. It ends with
// its fields and then one signature, which takes SignedLength bytes.
type Record struct {
	Range number.Range
	Stamp entry.Stamp
	// Word is the place of its holder and signer in the dictionary.
	Word         uint32
	FieldsLength uint16
	Kind         entry.Kind
	Action       entry.Code
	// IsSeal says that the entry is surely a seal.
	IsSeal bool
}

// SignedLength is that of a count of one, an algorithm, a key and a signature.
const SignedLength = 2 + 32 + 64

func (d *blockDecoder) appendRecord(b []byte, f *form, r *Record) []byte {
	if !f.decodes {
		return nil
	}
	b, start := b[:cap(b)], len(b)
	to := (*row)(b[start:])
	n := d.putHead(to, f.code)
	place, word := d.word()
	codec.Copy32(to[n:], word[:])
	to[n+32] = f.kind
	n = d.putRange(to, n+33, place, &r.Range)
	to[n] = f.part
	n++
	if f.part != 0 {
		n = d.putRange(to, n, place, &r.Range)
	}
	at, length := d.putFields(b, start+int(n), f)
	if length < 0 || at+SignedLength > len(b) {
		return nil
	}
	signed := (*[SignedLength]byte)(b[at:])
	signed[0], signed[1] = 1, algorithmEd25519
	codec.Copy32(signed[2:], word[32:])
	signature := d.random.Take(64)
	if len(signature) < 64 {
		return b[:at+SignedLength-64]
	}
	codec.Copy32(signed[34:], signature)
	codec.Copy32(signed[66:], signature[32:])

	if f.isPlain && d.textIsValid && length <= entry.MaxFieldValue && word != &noWord && r.Range.Family != 0 {
		r.Stamp.Seen, r.Stamp.Seq = d.stamp.Seen, d.stamp.Seq
		r.Word = place
		r.FieldsLength = uint16(length)
		r.Kind = entry.Kind(f.kind)
		r.Action = entry.Code(f.code)
	}
	return b[:at+SignedLength]
}

// prefixes gives the family and the host bits of each shape that is a prefix.
var prefixes = func() (table [256]struct {
	family number.Family
	host   uint8
	wide   int16 // -1 for IPv6
}) {
	for shape := 1; shape < shapeLimit; shape++ {
		family, base := number.IPv4, baseIPv4
		if shape > baseIPv6 {
			family, base = number.IPv6, baseIPv6
			table[shape].wide = -1
		} else if shape > baseASN {
			family, base = number.ASN, baseASN
		}
		table[shape].family, table[shape].host = family, uint8(shape-1-base)
	}
	return table
}()

// putRange writes the next range at offset n, and returns its end. It also sets r,
// which has no family if the range is not valid.
func (d *blockDecoder) putRange(to *row, n uint8, word uint32, r *number.Range) uint8 {
	prefix := prefixes[d.shapes.Byte()]
	if prefix.family == 0 {
		d.other.RangeInto(r)
		return uint8(len(r.Append(to[:n])))
	}
	previous := d.last(word, prefix.family)
	first := (d.numbers.next() ^ *previous>>prefix.host) << prefix.host
	last := first | (1<<prefix.host - 1)
	*previous = first

	// Families come in no order, so a mask chooses between their forms, and not a branch.
	wide := uint64(int64(prefix.wide))
	narrow := ^wide & math.MaxUint32
	r.Family = prefix.family
	r.First.Hi, r.First.Lo, r.Last.Hi, r.Last.Lo = first&wide, first&narrow, last&wide, last&narrow|wide
	be, wire := binary.BigEndian, (*[33]byte)(to[n:])
	wire[0] = byte(prefix.family)
	be.PutUint64(wire[1:], first&wide|first&narrow<<32|last&narrow)
	be.PutUint64(wire[9:], 0)
	be.PutUint64(wire[17:], last)
	be.PutUint64(wire[25:], math.MaxUint64)
	return n + 9 + 24&uint8(wide)
}

// putFields writes the fields of a change, after their length, at b[start:]. It returns
// their end and their length, which is negative if they do not decode or do not fit.
func (d *blockDecoder) putFields(b []byte, start int, f *form) (end, length int) {
	text, at := d.text[d.textAt:], start+1 // as if their length took one byte
	for _, name := range f.names {
		size := bytes.IndexByte(text, 0)
		if size < 0 || at+len(name)+size+SignedLength > len(b) {
			return 0, -1
		}
		if len(name) <= 32 && size <= 64 && len(text) >= 64 {
			// The signature will overwrite the excess.
			codec.Copy32(b[at:], name[:32])
			at += len(name)
			value := (*[65]byte)(b[at:])
			value[0] = byte(size)
			codec.Copy32(value[1:], text)
			codec.Copy32(value[33:], text[32:])
			at += 1 + size
		} else {
			at = len(codec.AppendBytes(append(b[:at], name...), text[:size]))
		}
		text = text[size+1:]
	}
	d.textAt = len(d.text) - len(text)
	length = at - start - 1
	if length < 0x80 {
		b[start] = byte(length)
		return at, length
	}
	var prefix [16]byte
	size := int(codec.PutUint(&prefix, uint64(length)))
	copy(b[start+size:], b[start+1:at])
	copy(b[start:], prefix[:size])
	return at + size - 1, length
}
