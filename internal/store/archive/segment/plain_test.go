package segment

import (
	"bytes"
	"encoding/binary"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A plainDecoder is the block format read in the plainest way. The real decoder is tested against it.
type plainDecoder struct {
	model
	columns [columnCount]codec.Reader
	words   []byte
	context entry.Hash
	forms   [][]byte
	fields  []byte
}

// decodePlainly is decodeBlock.
func decodePlainly(stored, words []byte, skip int, out [][]byte) error {
	var unpacked unpacker
	total, err := unpacked.unpack(stored, maxStoredBlock)
	if err != nil {
		return err
	}
	d := &plainDecoder{words: words}
	for i, column := range unpacked.columns {
		d.columns[i] = codec.NewReader(column)
	}
	data, kinds := make([]byte, 0, total), d.columns[colKind].Rest()
	for i := -skip; i < len(out); kinds = kinds[1:] {
		if len(kinds) == 0 {
			return errBlock
		}
		start, kind := len(data), kinds[0]
		if !d.prepare(kind) {
			continue
		}
		d.sinceSeal++
		if data = d.append(data, kind); data == nil || len(data) > total || len(data)-start > MaxEntry {
			return errBlock
		}
		if i >= 0 && kind != kindAbsent {
			out[i] = data[start:len(data):len(data)]
		}
		i++
	}
	return nil
}

// prepare handles the kinds that are not entries, and reports whether kind is one.
func (d *plainDecoder) prepare(kind byte) (isEntry bool) {
	switch {
	case kind == kindContext:
		d.context = d.columns[colRandom].Hash()
	case kind == kindDefine && len(d.forms) < maxForms:
		d.forms = append(d.forms, d.columns[colOther].Bytes())
	default:
		return true
	}
	return false
}

// append returns nil if the entry does not decode.
func (d *plainDecoder) append(b []byte, kind byte) []byte {
	switch {
	case kind >= kindForm && int(kind-kindForm) < len(d.forms):
		return d.appendRecord(b, d.forms[kind-kindForm])
	case kind == kindSeal:
		d.seal()
		return append(append(b, byte(entry.TypeSeal)), d.columns[colRandom].Take(32)...)
	case kind == kindChange:
		return d.appendOther(b)
	case kind == kindWhole:
		return append(b, d.columns[colOther].Bytes()...)
	case kind == kindAbsent:
		return b
	}
	return nil
}

func (d *plainDecoder) appendHead(b []byte, code byte) []byte {
	signed := func(v uint64) uint64 { return v>>1 ^ -(v & 1) }
	d.stamp.Seen += signed(d.columns[colStamp].Uint())
	d.stamp.Seq += signed(d.columns[colStamp].Uint())
	return d.stamp.Append(append(append(b, byte(entry.TypeChange), code), d.context[:]...))
}

// word returns zeros for a word that a damaged file lacks, so that the rest of
// the block still decodes.
func (d *plainDecoder) word() (uint32, *[wordLen]byte) {
	n := uint32(d.columns[colLow].Byte()) | uint32(d.columns[colHigh].Uint()<<8)
	if uint64(n) >= uint64(len(d.words)/wordLen) {
		return n, &noWord
	}
	return n, (*[wordLen]byte)(d.words[int(n)*wordLen:])
}

func (d *plainDecoder) appendRecord(b, form []byte) []byte {
	if len(form) < 3 || len(form) > 3+maxFormFields*(1+entry.MaxFieldName) {
		return nil
	}
	n, word := d.word()
	b = append(append(d.appendHead(b, form[0]), word[:32]...), form[1])
	if b = append(d.appendRange(b, n), form[2]); form[2] != 0 {
		b = d.appendRange(b, n)
	}
	d.fields = d.fields[:0]
	for names := form[3:]; len(names) > 0; {
		text := &d.columns[colText]
		end, length := 1+int(names[0]), bytes.IndexByte(text.Rest(), 0)
		if end > len(names) || length < 0 {
			return nil
		}
		d.fields = codec.AppendBytes(append(d.fields, names[:end]...), text.Take(uint64(length) + 1)[:length])
		names = names[end:]
	}
	b = append(append(codec.AppendBytes(b, d.fields), 1, algorithmEd25519), word[32:]...)
	return append(b, d.columns[colRandom].Take(64)...)
}

func (d *plainDecoder) appendRange(b []byte, word uint32) []byte {
	shape := int(d.columns[colShape].Byte())
	if shape == shapeWhole || shape >= shapeLimit {
		return d.columns[colOther].Range().Append(b)
	}
	family, host := number.IPv4, shape-1-baseIPv4
	if shape > baseIPv6 {
		family, host = number.IPv6, shape-1-baseIPv6
	} else if shape > baseASN {
		family, host = number.ASN, shape-1-baseASN
	}
	previous := d.last(word, family)
	first := (d.columns[colNumber].Uint() ^ *previous>>host) << host
	last := first | (1<<host - 1)
	*previous = first
	be := binary.BigEndian
	if b = append(b, byte(family)); family == number.IPv6 {
		return be.AppendUint64(be.AppendUint64(be.AppendUint64(be.AppendUint64(b, first), 0), last), 1<<64-1)
	}
	return be.AppendUint32(be.AppendUint32(b, uint32(first)), uint32(last))
}

func (d *plainDecoder) appendOther(b []byte) []byte {
	other, random := &d.columns[colOther], &d.columns[colRandom]
	code, holders, signatures := other.Byte(), other.Byte(), other.Byte()
	b = d.appendHead(b, code)
	for range holders {
		_, word := d.word()
		b = append(b, word[:32]...)
	}
	b = append(append(b, other.Bytes()...), signatures)
	for range signatures {
		if b = append(b, algorithmEd25519); other.Byte() != 0 {
			_, word := d.word()
			b = append(b, word[32:]...)
		} else {
			b = append(b, random.Take(32)...)
		}
		b = append(b, random.Take(64)...)
	}
	return b
}
