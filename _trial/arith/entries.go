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

var appendUint = binary.AppendUvarint

// A Prelude is what the chunks of one stride have in common. With it, each decodes by itself.
type Prelude struct {
	words, forms, spans, places, holders, contexts table
	// For each holder, its keys; for each place, where its records begin.
	keys   []table
	spread []spread
	// slope is how far the signers' clocks move for an entry.
	slope uint64

	keysOf      map[entry.HolderID]*table
	spreadOf    map[string]*spread
	first, last [2]uint64
}

// A spread is the numbers low + (n << shift), up to high.
type spread struct{ low, high, differ, some uint64 }

func (s *spread) shift() int { return bits.TrailingZeros64(s.differ | 1<<63) }

// parsed is an entry taken apart.
type parsed struct {
	decoder           entry.Decoder
	change            entry.Change
	body              []byte
	op                *entry.RecordOp // if it has a form
	form, place, span []byte
	start             uint64
}

func (p *parsed) parse(b []byte) bool {
	var err error
	if p.op = nil; entry.TypeOf(b) != entry.TypeChange {
		return false
	}
	p.decoder.Reuse = true
	if p.body, err = p.decoder.Decode(b, &p.change); err != nil {
		return false
	}
	op, ok := p.change.Op.(*entry.RecordOp)
	if !ok || len(p.change.Signatures) != 1 || op.Addresses != op.Name.Range || op.Name.Range.Family == num.IPv6 && op.Name.Range.First.Lo != 0 {
		return true
	}
	p.op, p.form = op, append(p.form[:0], byte(op.Action))
	for name, _, rest := op.Fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		p.form = codec.AppendBytes(p.form, name)
	}
	near := 14
	if p.start = op.Name.Range.First.Lo; op.Name.Range.Family == num.IPv6 {
		p.start, near = op.Name.Range.First.Hi, 26
	}
	p.place = append(binary.BigEndian.AppendUint64(append(p.place[:0], byte(op.Name.Range.Family)), p.start>>near), op.Holder[:]...)
	span := op.Name.Range.Span()
	p.span = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(p.span[:0], byte(op.Name.Kind)), span.Hi), span.Lo)
	return true
}

func (p *parsed) party() entry.HolderID { return at(p.change.Op.Parties(), 0) }

// Add shows the prelude some entries, in order.
func (d *Prelude) Add(first uint64, entries [][]byte) {
	if d.keysOf == nil {
		d.keysOf, d.spreadOf = map[entry.HolderID]*table{}, map[string]*spread{}
	}
	var p parsed
	for i, b := range entries {
		if !p.parse(b) {
			continue
		}
		c := &p.change
		if d.last = [2]uint64{first + uint64(i) + c.Stamp.Seen, c.Stamp.Seq}; d.first[0] == 0 {
			d.first = d.last
		}
		d.contexts.add(c.Context[:])
		holder := p.party()
		if d.keysOf[holder] == nil {
			d.keysOf[holder] = new(table)
		}
		if p.op == nil {
			d.holders.add(holder[:])
			if len(c.Signatures) == 1 {
				d.keysOf[holder].add(c.Signatures[0].Key[:])
			}
			continue
		}
		if _, ok := d.holders.rank[string(holder[:])]; !ok {
			d.holders.add(holder[:])
		}
		d.keysOf[holder].add(c.Signatures[0].Key[:])
		d.forms.add(p.form)
		d.spans.add(p.span)
		d.places.add(p.place)
		s := d.spreadOf[string(p.place)]
		if s == nil {
			s = &spread{p.start, p.start, 0, p.start}
			d.spreadOf[string(p.place)] = s
		}
		s.low, s.high, s.differ = min(s.low, p.start), max(s.high, p.start), s.differ|(s.some^p.start)
		for name, value, rest := p.op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
			d.words.addText(value)
		}
	}
}

// Finish returns the prelude as it is sent.
func (d *Prelude) Finish() []byte {
	var b []byte
	for _, t := range []*table{&d.words, &d.forms, &d.spans, &d.holders, &d.contexts} {
		t.sort()
		b = t.append(b)
	}
	d.slope = (d.last[1] - d.first[1]) / max(1, d.last[0]-d.first[0])
	b = appendUint(b, d.slope)
	var keys []byte
	for _, holder := range d.holders.list {
		t := d.keysOf[entry.HolderID([]byte(holder))]
		t.sort()
		d.keys, b = append(d.keys, *t), appendUint(b, uint64(len(t.list)))
		for _, key := range t.list {
			keys = append(keys, key...)
		}
	}
	d.places.sort()
	var columns [4][]byte
	var last uint64
	for _, place := range d.places.list {
		s := d.spreadOf[place]
		d.spread = append(d.spread, *s)
		columns[0] = append(columns[0], place[0], byte(s.shift()))
		columns[1] = appendUint(columns[1], uint64(d.holders.rank[place[9:]]))
		columns[2] = binary.AppendVarint(columns[2], int64(s.low-last))
		columns[3], last = appendUint(columns[3], (s.high-s.low)>>s.shift()), s.low
	}
	b = appendUint(append(b, keys...), uint64(len(d.spread)))
	for _, column := range columns {
		b = codec.AppendBytes(b, column)
	}
	for i := range d.spread {
		d.spread[i].some = uint64(d.holders.rank[d.places.list[i][9:]])<<8 | uint64(d.places.list[i][0])
	}
	return packing.PackTight(b)
}

// ReadPrelude undoes Finish.
func ReadPrelude(packed []byte) (*Prelude, error) {
	b, err := packing.Unpack(nil, packed, 256<<20)
	if err != nil {
		return nil, err
	}
	d, r := new(Prelude), codec.NewReader(b)
	for _, t := range []*table{&d.words, &d.forms, &d.spans, &d.holders, &d.contexts} {
		t.read(&r)
	}
	d.slope, d.keys = r.Uint(), make([]table, len(d.holders.list))
	for i := range d.keys {
		d.keys[i].list = make([]string, r.Uint())
	}
	rest := r.Rest()
	for _, t := range d.keys {
		for i := range t.list {
			t.list[i], rest = string(rest[:32]), rest[32:]
		}
	}
	r = codec.NewReader(rest)
	d.spread = make([]spread, r.Uint())
	kinds, holders, lows, counts := r.Bytes(), codec.NewReader(r.Bytes()), r.Bytes(), codec.NewReader(r.Bytes())
	var last uint64
	for i := range d.spread {
		step, n := binary.Varint(lows)
		last, lows = last+uint64(step), lows[n:]
		d.spread[i] = spread{last, last + counts.Uint()<<kinds[2*i+1], 1 << kinds[2*i+1], holders.Uint()<<8 | uint64(kinds[2*i])}
	}
	return d, r.Finish()
}

// A chunkModel starts afresh for each chunk.
type chunkModel struct {
	isSeal                            [16]prob
	isChange, hasForm, sameContext    prob
	back                              [4][4]prob
	isKnown                           [256]prob
	seen, seq, form, place, holder    number
	context                           number
	key                               [8]number
	span                              [7][4]number
	top                               [256]prob
	code                              [256]prob
	signatures                        [64]number
	text                              text
	whole                             blob
	rest                              [64]*blob
	sealed                            [3]uint64
	lastSum, lastSeq, run, lastSealed uint64
	lastContext                       int
}

// Encode returns one chunk as it is sent.
func (d *Prelude) Encode(first uint64, entries [][]byte, parts *Parts) []byte {
	c := newWriter(parts)
	d.code(c, first, entries, len(entries))
	return c.finish()
}

// Decode undoes Encode.
func (d *Prelude) Decode(first uint64, count int, b []byte) [][]byte {
	return d.code(newReader(b), first, nil, count)
}

func (d *Prelude) code(c *coder, first uint64, in [][]byte, count int) (out [][]byte) {
	m, p := new(chunkModel), new(parsed)
	var all, fields, value []byte
	if c.reads {
		all = make([]byte, 0, count*256)
	}
	for i := range count {
		b, index, start := at(in, i), first+uint64(i), len(all)
		c.in(Kinds)
		_, isSeal := entry.ParseSeal(b)
		switch {
		case c.flag(&m.isSeal[min(m.run, 15)], isSeal):
			c.in(Seals)
			all = append(append(all, byte(entry.TypeSeal)), c.raw(b[min(1, len(b)):], 32)...)
			m.sealed, m.run = [3]uint64{index + 1, m.sealed[0], m.sealed[1]}, 0
		case !c.flag(&m.isChange, !c.reads && p.parse(b)):
			c.in(Other)
			all = c.blob(&m.whole, all, b)
		case c.flag(&m.hasForm, p.op != nil):
			form := []byte(d.forms.list[c.number(&m.form, uint64(d.forms.rank[string(p.form)]))])
			all = d.head(c, m, p, index, append(all, byte(entry.TypeChange), form[0]))
			c.in(Names)
			s := &d.spread[c.number(&m.place, uint64(d.places.rank[string(p.place)]))]
			holder, family := s.some>>8, num.Family(s.some)
			from := s.low + c.below((p.start-s.low)>>s.shift(), (s.high-s.low)>>s.shift()+1)<<s.shift()
			roundness := min(3, (bits.TrailingZeros64(from)-min(s.shift(), bits.TrailingZeros64(from)))/4)
			span := []byte(d.spans.list[c.number(&m.span[family][roundness], uint64(d.spans.rank[string(p.span)]))])
			r := num.Range{Family: family, First: num.Number{Lo: from}}
			if family == num.IPv6 {
				r.First = num.Number{Hi: from}
			}
			r.Last = num.Number{Hi: r.First.Hi + binary.BigEndian.Uint64(span[1:]), Lo: r.First.Lo + binary.BigEndian.Uint64(span[9:])}
			all = append(r.Append(append(append(all, d.holders.list[holder]...), span[0])), 0)
			c.in(Text)
			var given entry.Fields
			if fields = fields[:0]; p.op != nil {
				given = p.op.Fields
			}
			for names := form[1:]; len(names) > 0; names = names[1+names[0]:] {
				var v []byte
				_, v, given = given.Cut()
				value = c.text(&m.text, &d.words, int(names[0]^names[1])&63, value[:0], v)
				fields = codec.AppendBytes(append(fields, names[:1+names[0]]...), value)
			}
			all = d.signature(c, m, holder, true, at(p.change.Signatures, 0), append(codec.AppendBytes(all, fields), 1))
		default:
			all = d.otherChange(c, m, p, index, all)
		}
		if c.reads {
			out = append(out, all[start:len(all):len(all)])
		} else {
			if !bytes.Equal(all, b) {
				panic("an entry does not come back")
			}
			all = all[:0]
		}
	}
	return out
}

func (d *Prelude) head(c *coder, m *chunkModel, p *parsed, index uint64, b []byte) []byte {
	c.in(Stamps)
	if context := d.contexts.rank[string(p.change.Context[:])]; !c.flag(&m.sameContext, context == m.lastContext) {
		m.lastContext = int(c.number(&m.context, uint64(context)))
	}
	stamp := p.change.Stamp
	if back := c.tree(m.back[0][:], 2, uint64(slices.Index(m.sealed[:], stamp.Seen)+1)); back > 0 {
		stamp.Seen = m.sealed[back-1]
	} else {
		stamp.Seen = index - c.number(&m.seen, index-stamp.Seen)
	}
	guess := m.lastSeq + (index+stamp.Seen-m.lastSum)*d.slope
	stamp.Seq = guess + uint64(c.signed(&m.seq, int64(stamp.Seq-guess)))
	m.lastSum, m.lastSeq, m.run = index+stamp.Seen, stamp.Seq, m.run+1
	return stamp.Append(append(b, d.contexts.list[m.lastContext]...))
}

func (d *Prelude) signature(c *coder, m *chunkModel, holder uint64, isListed bool, s entry.Signature, b []byte) []byte {
	c.in(Signers)
	if keys := &d.keys[holder]; isListed {
		b = append(append(b, 1), keys.list[c.number(&m.key[min(len(keys.list), 7)], uint64(keys.rank[string(s.Key[:])]))]...)
	} else {
		b = append(append(b, 1), c.raw(s.Key[:], 32)...)
	}
	c.in(Signatures)
	b = append(b, c.raw(s.Value[:63], 63)...)
	return append(b, byte(c.tree(m.top[:], 8, uint64(s.Value[63])))) // s has 252 bits
}

func (d *Prelude) otherChange(c *coder, m *chunkModel, p *parsed, index uint64, b []byte) []byte {
	code := c.tree(m.code[:], 8, uint64(at(p.body, 1)))
	b = d.head(c, m, p, index, append(b, byte(entry.TypeChange), byte(code)))
	c.in(Other)
	var rest []byte
	var party entry.HolderID
	if !c.reads {
		rest, party = p.body[2+32+len(p.change.Stamp.Append(nil)):], p.party()
	}
	holder := c.number(&m.holder, uint64(d.holders.rank[string(party[:])]))
	if c.flag(&m.isKnown[code], bytes.HasPrefix(rest, party[:])) {
		b, rest = append(b, d.holders.list[holder]...), rest[min(32, len(rest)):]
		// Many go on with one of that holder's keys.
		key, isKey := d.keys[holder].rank[string(rest[:min(32, len(rest))])]
		if c.flag(&m.isKnown[code|128], isKey) {
			b, rest = append(b, d.keys[holder].list[c.number(&m.key[0], uint64(key))]...), rest[min(32, len(rest)):]
		}
	}
	if m.rest[code&63] == nil {
		m.rest[code&63] = new(blob)
	}
	b = c.blob(m.rest[code&63], b, rest)
	count := c.number(&m.signatures[code&63], uint64(len(p.change.Signatures)))
	b = appendUint(b, count)
	for i := range int(count) {
		b = d.signature(c, m, holder, count == 1, at(p.change.Signatures, i), b)
	}
	return b
}
