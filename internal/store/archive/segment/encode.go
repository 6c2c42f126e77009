package segment

import (
	"bytes"
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A blockEncoder packs blocks for one segment. It takes apart only entries that
// package entry parses, since each of those has exactly one encoding.
type blockEncoder struct {
	words   words
	parser  entry.Decoder
	change  entry.Change
	form    []byte
	scratch []byte

	// For the current block.
	model
	columns [columnCount][]byte
	context entry.Hash
	forms   map[string]byte
}

func newBlockEncoder() *blockEncoder {
	return &blockEncoder{words: newWords(), forms: map[string]byte{}}
}

func (e *blockEncoder) put(column int, b ...byte) {
	e.columns[column] = append(e.columns[column], b...)
}

func (e *blockEncoder) putUint(column int, v uint64) {
	e.columns[column] = binary.AppendUvarint(e.columns[column], v)
}

func (e *blockEncoder) putBytes(b []byte) {
	e.columns[colOther] = codec.AppendBytes(e.columns[colOther], b)
}

func (e *blockEncoder) putWord(n uint32) {
	e.put(colLow, byte(n))
	e.putUint(colHigh, uint64(n>>8))
}

// encode appends one block to dst.
func (e *blockEncoder) encode(dst []byte, entries [][]byte) []byte {
	e.model, e.context = model{}, entry.Hash{}
	e.words.index()
	clear(e.forms)
	for i := range e.columns {
		e.columns[i] = e.columns[i][:0]
	}
	total := 0
	for _, b := range entries {
		total += len(b)
		e.add(b)
	}
	// A block that compresses too well for a reader to trust is stored plain.
	for compress := true; ; compress = false {
		out := binary.AppendUvarint(dst, uint64(total))
		unpacked := 0
		for i, column := range e.columns {
			with := compressorsFor(i, len(column))
			if !compress {
				with = nil
			}
			out = appendColumn(out, column, with, &e.scratch)
			unpacked += len(column)
		}
		if uint64(max(total, unpacked)) <= maxDecoded(len(out)-len(dst)) || !compress {
			return out
		}
	}
}

func (e *blockEncoder) add(b []byte) {
	e.sinceSeal++
	if b == nil {
		e.put(colKind, kindAbsent)
	} else if root, ok := entry.ParseSeal(b); ok {
		e.put(colKind, kindSeal)
		e.put(colRandom, root[:]...)
		e.seal()
	} else if !e.addChange(b) {
		e.put(colKind, kindWhole)
		e.putBytes(b)
	}
}

func (e *blockEncoder) addChange(b []byte) bool {
	if entry.TypeOf(b) != entry.TypeChange || e.words.count() == maxWords {
		return false
	}
	c := &e.change
	body, err := e.parser.Decode(b, c)
	if err != nil || len(c.Signatures) == 0 {
		return false
	}
	if c.Context != e.context {
		e.context = c.Context
		e.put(colKind, kindContext)
		e.put(colRandom, c.Context[:]...)
	}
	e.columns[colStamp] = binary.AppendVarint(binary.AppendVarint(e.columns[colStamp],
		int64(c.Stamp.Seen-e.stamp.Seen)), int64(c.Stamp.Seq-e.stamp.Seq))
	e.stamp = c.Stamp
	if op, ok := c.Op.(*entry.RecordOp); ok && len(c.Signatures) == 1 && e.putForm(op) {
		e.addRecord(op, &c.Signatures[0])
	} else {
		e.addOther(c, body)
	}
	return true
}

// putForm writes the kind of a record change, if it can have a form.
func (e *blockEncoder) putForm(op *entry.RecordOp) bool {
	e.form = codec.AppendBool(append(e.form[:0], byte(op.Action), byte(op.Name.Kind)), op.Addresses != op.Name.Range)
	count := 0
	for name, _, rest := op.Fields.Cut(); len(name) > 0; name, _, rest = rest.Cut() {
		e.form = codec.AppendBytes(e.form, name)
		count++
	}
	kind, known := e.forms[string(e.form)]
	if !known {
		if count > maxFormFields || len(e.forms) == maxForms {
			return false
		}
		kind = byte(kindForm + len(e.forms))
		e.forms[string(e.form)] = kind
		e.put(colKind, kindDefine)
		e.putBytes(e.form)
	}
	e.put(colKind, kind)
	return true
}

func (e *blockEncoder) addRecord(op *entry.RecordOp, s *entry.Signature) {
	word := e.words.pair(op.Holder, s.Key)
	e.putWord(word)
	e.putRange(word, op.Name.Range)
	if op.Addresses != op.Name.Range {
		e.putRange(word, op.Addresses)
	}
	for name, value, rest := op.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		e.columns[colText] = append(append(e.columns[colText], value...), 0)
	}
	e.put(colRandom, s.Value[:]...)
}

func (e *blockEncoder) putRange(word uint32, r number.Range) {
	first, host, base := r.First.Lo, r.Family.Bits()-r.CommonBits(), baseIPv4
	switch r.Family {
	case number.IPv4:
	case number.ASN:
		base = baseASN
	default:
		first, host, base = r.First.Hi, host-64, baseIPv6
	}
	if host < 0 || !r.IsPrefix() {
		e.put(colShape, shapeWhole)
		e.columns[colOther] = r.Append(e.columns[colOther])
		return
	}
	last := e.last(word, r.Family)
	e.put(colShape, byte(base+1+host))
	e.putUint(colNumber, (first^*last)>>host)
	*last = first
}

// addOther stores any change. It refers to the dictionary for the holders that
// start its operation and for its keys, where they are already there.
func (e *blockEncoder) addOther(c *entry.Change, body []byte) {
	var stamp [2 * binary.MaxVarintLen64]byte
	rest := body[2+len(c.Context)+len(c.Stamp.Append(stamp[:0])):]
	e.put(colKind, kindChange)
	var holders byte
	parties := c.Op.Parties()
	for _, holder := range parties[:min(2, len(parties))] {
		word, ok := e.words.halves[0][holder]
		if !ok || !bytes.HasPrefix(rest, holder[:]) {
			break
		}
		e.putWord(word)
		rest = rest[len(holder):]
		holders++
	}
	e.put(colOther, body[1], holders, byte(len(c.Signatures)))
	e.putBytes(rest)
	for _, s := range c.Signatures {
		word, ok := e.words.halves[1][s.Key]
		if !ok && len(parties) > 0 && e.words.count() < maxWords {
			word = e.words.pair(parties[0], s.Key)
			ok = true
		}
		e.columns[colOther] = codec.AppendBool(e.columns[colOther], ok)
		if ok {
			e.putWord(word)
		} else {
			e.put(colRandom, s.Key[:]...)
		}
		e.put(colRandom, s.Value[:]...)
	}
}
