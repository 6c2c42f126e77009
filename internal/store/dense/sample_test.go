package dense

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A sampler makes entries and pairs. Most are everyday ones that recur, and the rest are as odd as may be.
type sampler struct {
	*rand.Rand
	seed uint64
}

func newSampler(seed uint64) sampler { return sampler{rand.New(rand.NewPCG(seed, 0)), seed} }

func oneOf[T any](s sampler, list ...T) T { return list[s.IntN(len(list))] }

func (s sampler) bytes(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(s.Uint32())
	}
	return b
}

// anySize is of any length in bits, or at an edge.
func (s sampler) anySize() uint64 { return oneOf(s, s.Uint64(), s.Uint64(), ^uint64(0)) >> s.IntN(65) }

func (s sampler) id() [32]byte {
	if s.IntN(10) == 0 {
		return [32]byte(s.bytes(32))
	}
	return entry.Sum("", []byte{byte(s.seed % 2), byte(s.IntN(8))})
}

func (s sampler) numbers() number.Range {
	family := oneOf(s, number.IPv4, number.IPv4, number.IPv6, number.ASN)
	anyNumber := func() number.Number {
		if family == number.IPv6 {
			return number.Number{Hi: s.anySize(), Lo: oneOf(s, 0, s.anySize())}
		}
		return number.From64(s.anySize() >> 32)
	}
	switch a, b := anyNumber(), anyNumber(); {
	case s.IntN(4) > 0 && family == number.IPv6:
		return number.Prefix(family, number.Number{Hi: 0x20010db8<<32 | s.Uint64N(1<<27)}, oneOf(s, 48, 56))
	case s.IntN(4) > 0 && family != number.IPv6:
		return number.Prefix(family, number.From64(10<<24|s.Uint64N(1<<15)), oneOf(s, 24, 29, 32))
	case s.IntN(2) == 0:
		return number.Prefix(family, a, s.IntN(family.Bits()+1))
	case b.Less(a):
		return number.Range{Family: family, First: b, Last: a}
	default:
		return number.Range{Family: family, First: a, Last: b}
	}
}

func (s sampler) text() (value string) {
	for range oneOf(s, 0, 1, 1, 3, 5, 5, s.IntN(120)) {
		value += oneOf(s, "Av. ", "Bolívar", "a", "0", "007", " ", ", ", "\n", "-", "Telecom ", "2021-07-29 ", fmt.Sprint(s.anySize()), fmt.Sprintf("%x", s.anySize()))
	}
	return value
}

func (s sampler) fields() entry.Fields {
	values := map[string]string{}
	for range 1 + s.IntN(3) {
		values[oneOf(s, "descr", "descr", "netname", "remarks", "-merge", fmt.Sprint("x", s.IntN(500)))] = s.text()
	}
	return entry.NewFields(values)
}

func (s sampler) op() entry.Op {
	if s.IntN(4) == 0 {
		contact := entry.Contact{Key: s.id(), Roles: entry.RoleEdit, Details: s.id()}
		return oneOf[entry.Op](s,
			&entry.Enrol{Fields: s.fields(), Setup: entry.Setup{Contacts: []entry.Contact{contact}, TransferThreshold: 1, ManageThreshold: 1}},
			&entry.SetFields{Holder: s.id(), Fields: s.fields()},
			&entry.AddContact{Holder: s.id(), Contact: contact, Range: s.numbers()},
			&entry.RemoveContact{Holder: s.id(), Key: s.id()},
			&entry.BindKeys{Bindings: slices.Repeat([]entry.Binding{{Holder: s.id(), Key: s.id()}}, 1+s.IntN(6))},
			&entry.AddNumbers{Range: s.numbers()},
			&entry.Transfer{From: s.id(), To: s.id(), Range: s.numbers(), Expires: s.anySize(), Evidence: []entry.Hash{s.id()}},
			&entry.Erase{Holder: s.id(), Index: s.anySize(), Document: s.id()})
	}
	op := &entry.RecordOp{Action: entry.CodeCreateRecord + entry.Code(s.IntN(3)), Holder: s.id(), Name: entry.Name{Kind: entry.Kind(s.IntN(2)), Range: s.numbers()}}
	if op.Addresses = op.Name.Range; s.IntN(10) == 0 {
		op.Addresses.Last = op.Addresses.First
	}
	if op.Action != entry.CodeDeleteRecord {
		op.Fields = s.fields()
	}
	return op
}

// stamp is mostly near an index.
func (s sampler) stamp(index uint64) entry.Stamp {
	if s.IntN(10) == 0 {
		return entry.Stamp{Seen: s.anySize(), Seq: s.anySize()}
	}
	return entry.Stamp{Seen: index - s.Uint64N(9), Seq: 1e15 + index*1000 + s.Uint64N(500)}
}

// spoil returns b with a byte changed, cut short, or with more bytes.
func (s sampler) spoil(b []byte) []byte {
	at := s.IntN(len(b) + 1)
	switch s.IntN(4) {
	case 0:
		return slices.Clone(b[:at])
	case 1:
		return slices.Concat(b[:at], oneOf(s, []byte{0}, []byte{0x80}, s.bytes(3)), b[at:])
	}
	return slices.Concat(b[:at], []byte{oneOf(s, 0, 1, 2, 65, 247, 255, byte(s.Uint32()))}, b[min(at+1, len(b)):])
}

func (s sampler) entries(first uint64, count int) (entries [][]byte) {
	for i := range uint64(count) {
		c := entry.Change{Context: s.id(), Stamp: s.stamp(first + i), Op: s.op()}
		for range oneOf(s, 1, 1, 1, 1, 0, 2, 3) {
			c.Signatures = append(c.Signatures, entry.Signature{Key: s.id(), Value: sig.Signature(s.bytes(64))})
		}
		b := c.Bytes()
		entries = append(entries, oneOf(s, b, b, b, b, b, b, s.spoil(b), entry.Seal([32]byte(s.bytes(32))), s.bytes(s.IntN(40))))
	}
	return entries
}

func (s sampler) record() []byte {
	at := s.Uint64N(1 << 20)
	floor := oneOf(s, s.stamp(at), entry.Stamp{Seen: s.Uint64N(9)})
	cell := append(binary.AppendUvarint(floor.Append([]byte{oneOf[byte](s, 1, 1, 1, 3, 0)}), oneOf(s, at+1, s.anySize())), s.bytes(1)[0], 0, 0, byte(s.IntN(3)))
	other := s.stamp(at + 9)
	for name, value := range s.fields().All() {
		cell = oneOf(s, floor, other, s.stamp(at), entry.Stamp{}).Append(codec.AppendBytes(codec.AppendBytes(cell, name), value))
	}
	return codec.AppendBytes([]byte{0}, cell)
}

// pairs returns a state's stream, but in no order.
func (s sampler) pairs(count int) (b []byte) {
	for range count {
		var key, value []byte
		if r := s.numbers(); s.IntN(4) > 0 {
			key = appendBucketKey(nil, r)
			for range oneOf(s, 1, 1, 1, 2, 3) {
				name, body := entry.Name{Kind: entry.Kind(s.IntN(3)), Range: r}, s.record()
				value, r = codec.AppendBytes(name.Append(value), oneOf(s, body, body, body, s.spoil(body))), s.numbers()
			}
		} else {
			holder, other := s.id(), s.id()
			key = slices.Concat([]byte{oneOf[byte](s, 0x80, 0xc0, 0xe8, 4)}, holder[:], other[:s.IntN(33)])
			key, value = append(binary.BigEndian.AppendUint16(nil, uint16(8*len(key))), key...), append(s.bytes(s.IntN(9)), holder[:s.IntN(2)*32]...)
		}
		if s.IntN(20) == 0 {
			value = s.spoil(value)
		}
		b = append(binary.BigEndian.AppendUint32(append(b, key...), uint32(len(value))), value...)
	}
	return b
}

// A sample is a chunk and a piece, and the prelude of both.
type sample struct {
	first   uint64
	entries [][]byte
	piece   []byte
	prelude []byte
}

func newSample(seed uint64, count int) (x sample) {
	s := newSampler(seed)
	x.first = oneOf(s, 0, 1<<30, s.anySize())
	x.entries, x.piece = s.entries(x.first, count), s.pairs(count)
	x.piece = x.piece[s.IntN(min(300, len(x.piece))+1):]
	x.piece = x.piece[:len(x.piece)-s.IntN(min(300, len(x.piece))+1)]
	var survey Survey
	survey.AddChunk(x.first, x.entries)
	survey.AddPiece(x.piece)
	x.prelude = survey.Prelude()
	return x
}

func sameEntries(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }
