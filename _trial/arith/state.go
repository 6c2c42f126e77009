package dense

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/packing"
	num "meridian.example/cadastre/number"
)

// A StatePrelude is what the pieces of one state have in common.
type StatePrelude struct {
	words, shapes, spans table
	// clock has, for each 2^clockShift entries, a signer's clock at their start.
	clock []uint64
	seen  []entry.Stamp
}

const clockShift = 16

// A cell is a bucket that has one whole live record, which nearly all do. Any other pair goes as bytes.
type cell struct {
	name          entry.Name
	floor         entry.Stamp
	index         uint64
	signer, shape []byte // the shape is the flags and the fields' names
	values        [][]byte
	stamps        []entry.Stamp
}

func cutPair(b []byte) (key, value []byte, length int) {
	if len(b) < 2 {
		return nil, nil, 0
	}
	k := 2 + (int(binary.BigEndian.Uint16(b))+7)/8
	if len(b) < k+4 || len(b) < k+4+int(binary.BigEndian.Uint32(b[k:])) {
		return nil, nil, 0
	}
	length = k + 4 + int(binary.BigEndian.Uint32(b[k:]))
	return b[:k], b[k+4 : length], length
}

func (x *cell) parse(pair []byte) bool {
	key, value, _ := cutPair(pair)
	if key[2] > 6 || len(value) < 2 || value[0] > 1 {
		return false
	}
	r, n := num.Decode(value[1:])
	if n == 0 || r.Family == num.IPv6 && r.First.Lo != 0 {
		return false
	}
	x.name = entry.Name{Kind: entry.Kind(value[0]), Range: r}
	outer := codec.NewReader(value[1+n:])
	body := outer.Bytes()
	if len(body) < 3 || body[0] != 0 {
		return false
	}
	inner := codec.NewReader(body[1:])
	if body = inner.Bytes(); len(body) < 8 || body[0]&1 == 0 {
		return false
	}
	in := codec.NewReader(body[1:])
	x.floor, x.index = entry.Stamp{Seen: in.Uint(), Seq: in.Uint()}, in.Uint()
	rest := in.Rest()
	x.signer, x.shape, x.values, x.stamps = rest[:4], append(x.shape[:0], body[0]), x.values[:0], x.stamps[:0]
	for rest = rest[4:]; len(rest) > 0; rest = in.Rest() {
		in = codec.NewReader(rest)
		x.shape = codec.AppendBytes(x.shape, in.Bytes())
		x.values = append(x.values, in.Bytes())
		x.stamps = append(x.stamps, entry.Stamp{Seen: in.Uint(), Seq: in.Uint()})
	}
	return bytes.Equal(x.append(nil), pair)
}

func (x *cell) append(b []byte) []byte {
	var room [512]byte
	body := append(appendUint(x.floor.Append(append(room[:0], x.shape[0])), x.index), x.signer...)
	for i, names := 0, x.shape[1:]; len(names) > 0; i, names = i+1, names[1+names[0]:] {
		body = x.stamps[i].Append(codec.AppendBytes(append(body, names[:1+names[0]]...), x.values[i]))
	}
	r := x.name.Range
	length, first := r.CommonBits(), r.Append(nil)
	key := first[:1+(length+7)/8]
	if length%8 != 0 {
		key[len(key)-1] &= 0xff << (8 - length%8)
	}
	b = append(binary.BigEndian.AppendUint16(b, uint16(8+length)), key...)
	value := codec.AppendBytes(x.name.Append(nil), codec.AppendBytes([]byte{0}, body))
	return append(binary.BigEndian.AppendUint32(b, uint32(len(value))), value...)
}

func (x *cell) span() []byte {
	span := x.name.Range.Span()
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{byte(x.name.Range.Family), byte(x.name.Kind)}, span.Hi), span.Lo)
}

// Cuts returns where the whole pairs of each piece begin and end, and shows the prelude those pairs.
func (d *StatePrelude) Cuts(stream []byte, piece int) (cuts [][2]int) {
	var x cell
	for at := 0; at < len(stream); {
		_, _, n := cutPair(stream[at:])
		if at/piece == len(cuts) {
			cuts = append(cuts, [2]int{at % piece, at % piece})
		}
		if at%piece+n <= piece {
			cuts[at/piece][1] = at%piece + n
		}
		if x.parse(stream[at : at+n]) {
			d.shapes.add(x.shape)
			d.spans.add(x.span())
			for _, v := range x.values {
				d.words.addText(v)
			}
			for _, s := range append(x.stamps, x.floor) {
				for int(s.Seen>>clockShift) >= len(d.seen) {
					d.seen = append(d.seen, entry.Stamp{})
				}
				if old := &d.seen[s.Seen>>clockShift]; old.Seen == 0 || s.Seen < old.Seen {
					*old = s
				}
			}
		}
		at += n
	}
	return cuts
}

// Finish returns the prelude as it is sent.
func (d *StatePrelude) Finish() []byte {
	var b []byte
	for _, t := range []*table{&d.words, &d.shapes, &d.spans} {
		t.sort()
		b = t.append(b)
	}
	b = appendUint(b, uint64(len(d.seen)))
	for i, s := range d.seen {
		if next := at(d.seen, i+1); next.Seen > s.Seen && s.Seen > 0 {
			s.Seq -= (next.Seq - s.Seq) / (next.Seen - s.Seen) * (s.Seen % (1 << clockShift))
		}
		d.clock, b = append(d.clock, s.Seq), appendUint(b, s.Seq)
	}
	return packing.PackTight(b)
}

// ReadStatePrelude undoes Finish.
func ReadStatePrelude(packed []byte) (*StatePrelude, error) {
	b, err := packing.Unpack(nil, packed, 256<<20)
	if err != nil {
		return nil, err
	}
	d, r := new(StatePrelude), codec.NewReader(b)
	for _, t := range []*table{&d.words, &d.shapes, &d.spans} {
		t.read(&r)
	}
	for range r.Uint() {
		d.clock = append(d.clock, r.Uint())
	}
	return d, r.Finish()
}

type pieceModel struct {
	isCell                 [2]prob
	count, shape, span     number
	step, zeros            [7]number
	seen, seq, index, same number
	stampKind              [8][4]prob
	signer                 number
	text                   text
	edge                   blob
	keys, values           [256]*blob
	signers                [][4]byte
	start                  [7]uint64
	lastKey                []byte
}

// Encode returns one piece as it is sent.
func (d *StatePrelude) Encode(piece []byte, cut [2]int, parts *Parts) []byte {
	c := newWriter(parts)
	var pairs [][]byte
	for b := piece[cut[0]:cut[1]]; len(b) > 0; {
		_, _, n := cutPair(b)
		pairs, b = append(pairs, b[:n]), b[n:]
	}
	d.code(c, piece[:cut[0]], pairs, piece[cut[1]:])
	return c.finish()
}

// Decode undoes Encode.
func (d *StatePrelude) Decode(b []byte) []byte { return d.code(newReader(b), nil, nil, nil) }

func (d *StatePrelude) stamp(c *coder, m *pieceModel, s entry.Stamp) entry.Stamp {
	s.Seen = c.number(&m.seen, s.Seen)
	n := int(s.Seen >> clockShift)
	guess := at(d.clock, n)
	if n+1 < len(d.clock) {
		guess += (d.clock[n+1] - guess) * (s.Seen % (1 << clockShift)) >> clockShift
	}
	s.Seq = guess + uint64(c.signed(&m.seq, int64(s.Seq-guess)))
	return s
}

func (d *StatePrelude) code(c *coder, before []byte, pairs [][]byte, after []byte) []byte {
	m, was := new(pieceModel), 0
	c.in(Other)
	out := c.blob(&m.edge, make([]byte, 0, 4<<20), before)
	var x cell
	for i := range int(c.number(&m.count, uint64(len(pairs)))) {
		pair := at(pairs, i)
		c.in(Kinds)
		if !c.flag(&m.isCell[was], !c.reads && x.parse(pair)) {
			out, was = d.otherPair(c, m, out, pair), 0
			continue
		}
		was = 1
		c.in(Names)
		span := []byte(d.spans.list[c.number(&m.span, uint64(d.spans.rank[string(x.span())]))])
		family := num.Family(span[0])
		step := x.name.Range.First.Lo
		if family == num.IPv6 {
			step = x.name.Range.First.Hi
		}
		step -= m.start[family]
		zeros := c.number(&m.zeros[family], uint64(bits.TrailingZeros64(step)))
		m.start[family] += c.number(&m.step[family], step>>zeros) << zeros
		r := num.Range{Family: family, First: num.Number{Lo: m.start[family]}}
		if family == num.IPv6 {
			r.First = num.Number{Hi: m.start[family]}
		}
		r.Last = num.Number{Hi: r.First.Hi + binary.BigEndian.Uint64(span[2:]), Lo: r.First.Lo + binary.BigEndian.Uint64(span[10:])}
		y := cell{name: entry.Name{Kind: entry.Kind(span[1]), Range: r}}
		c.in(Kinds)
		y.shape = []byte(d.shapes.list[c.number(&m.shape, uint64(d.shapes.rank[string(x.shape)]))])
		c.in(Stamps)
		y.floor = d.stamp(c, m, x.floor)
		latest := y.floor.Seen
		for k, names := 0, y.shape[1:]; len(names) > 0; k, names = k+1, names[1+names[0]:] {
			c.in(Text)
			y.values = append(y.values, c.text(&m.text, &d.words, int(names[0]^names[1])&63, nil, at(x.values, k)))
			c.in(Stamps)
			s := at(x.stamps, k)
			if kind := c.tree(m.stampKind[k&7][:], 2, uint64(slices.Index([]entry.Stamp{{}, x.floor}, s)+1)); kind == 0 {
				s = d.stamp(c, m, s)
			} else {
				s = []entry.Stamp{{}, y.floor}[kind-1]
			}
			y.stamps, latest = append(y.stamps, s), max(latest, s.Seen)
		}
		y.index = latest + uint64(c.signed(&m.index, int64(x.index-latest)))
		c.in(Signers)
		var signer [4]byte
		copy(signer[:], x.signer)
		if back := int(c.number(&m.signer, uint64(slices.Index(m.signers, signer)+1))); back == 0 {
			signer, m.signers = [4]byte(c.raw(signer[:], 4)), m.signers[:min(len(m.signers), 255)]
		} else {
			signer = m.signers[back-1]
			m.signers = slices.Delete(m.signers, back-1, back)
		}
		m.signers, y.signer = slices.Insert(m.signers, 0, signer), signer[:]
		out = y.append(out)
	}
	c.in(Other)
	return c.blob(&m.edge, out, after)
}

// otherPair gives the key after what it shares with the last, and then the value. Both are modelled by the key's first byte.
func (d *StatePrelude) otherPair(c *coder, m *pieceModel, out, pair []byte) []byte {
	key, value, _ := cutPair(pair)
	if c.in(Seals); at(key, 2) <= 6 { // In a state, that part is the keys above the buckets.
		c.in(Other)
	}
	same := 0
	for same < min(len(key), len(m.lastKey)) && key[same] == m.lastKey[same] {
		same++
	}
	same = int(c.number(&m.same, uint64(same)))
	model := func(of *[256]*blob) *blob {
		kind := at(m.lastKey, 2)
		if of[kind] == nil {
			of[kind] = new(blob)
		}
		return of[kind]
	}
	m.lastKey = c.blob(model(&m.keys), slices.Clone(m.lastKey[:same]), key[min(same, len(key)):])
	value = c.blob(model(&m.values), nil, value)
	return append(binary.BigEndian.AppendUint32(append(out, m.lastKey...), uint32(len(value))), value...)
}
