package segment

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

const (
	algorithmEd25519 = 1

	// spare is the room that a decoder needs after a block's entries, since it
	// copies in whole pieces and lets the next piece overwrite the excess.
	spare = 512
	// An entry of kindChange has up to 255 holders and 255 signatures.
	maxWordUses = 2 * 255 * BlockSize
)

// A blockDecoder rebuilds entries byte for byte. A column that runs short
// yields zeros rather than an error at each step: the entries then fail their
// hashes like any other damage.
type blockDecoder struct {
	unpacker
	model
	words []byte
	// lacksWord is set once an entry has used a word beyond them.
	lacksWord bool
	// room is how many more bytes of entries the block claims to hold.
	room int

	kinds                 []byte
	shapes, other, random codec.Reader
	text                  []byte
	kindAt, textAt        int
	textIsValid           bool
	// The columns of numbers are read ahead, each in a loop of its own.
	stamps, numbers varints
	wordUses        []uint32
	wordsUsed       int
	touched         byte

	// head is how the next change begins: its type, a byte for its code, and its context.
	head       [48]byte
	forms      []*form
	knownForms map[string]*form
}

// varints is a column that has at most two numbers for each entry.
type varints struct {
	values [2 * BlockSize]uint64
	used   uint
}

func (v *varints) load(column []byte) {
	clear(v.values[codec.Uints(v.values[:], column):])
	v.used = 0
}

func (v *varints) next() uint64 {
	v.used++
	return v.values[(v.used-1)%uint(len(v.values))]
}

// decodeBlock fills out with the entries of buf.stored, after the first skip.
// If it fails, it leaves those that it has decoded.
func decodeBlock(buf *Buffer, words []byte, skip int, out [][]byte) error {
	return decodeWithin(buf, words, skip, out, maxStoredBlock)
}

var errWord = errors.New("it uses a word beyond its chunk's dictionary")

// decodeStrictly also fails for a block that uses a word which its chunk lacks. Its entries
// may be true here, but beside a longer dictionary they would come out otherwise.
func decodeStrictly(buf *Buffer, words []byte, skip int, out [][]byte) error {
	err := decodeBlock(buf, words, skip, out)
	if err == nil && buf.block.lacksWord {
		return errWord
	}
	return err
}

// decodeWithin is decodeBlock for a block of at most limit bytes.
func decodeWithin(buf *Buffer, words []byte, skip int, out [][]byte, limit uint64) error {
	if buf.block == nil {
		buf.block = new(blockDecoder)
	}
	d := buf.block
	if err := d.begin(buf.stored, words, limit); err != nil {
		return err
	}
	d.fetchWords(len(d.wordUses))
	data := buf.Alloc(d.room + spare)[:0]
	var unwanted Record
	for i := -skip; i < len(out); i++ {
		start := len(data)
		var present bool
		data, present = d.next(data, &unwanted)
		if data == nil {
			return errBlock
		}
		if i >= 0 && present {
			out[i] = data[start:len(data):len(data)]
		}
	}
	return nil
}

// begin prepares to decode a block of at most limit bytes.
func (d *blockDecoder) begin(stored, words []byte, limit uint64) (err error) {
	if d.room, err = d.unpack(stored, limit); err != nil {
		return err
	}
	d.model = model{}
	d.words, d.lacksWord = words, false
	d.forms = d.forms[:0]
	d.head = [len(d.head)]byte{byte(entry.TypeChange)}
	d.kinds, d.kindAt = d.columns[colKind], 0
	d.text = d.columns[colText]
	d.textAt = 0
	d.textIsValid = false
	d.shapes.Reset(d.columns[colShape])
	d.other.Reset(d.columns[colOther])
	d.random.Reset(d.columns[colRandom])
	d.loadWordUses()
	d.stamps.load(d.columns[colStamp])
	d.numbers.load(d.columns[colNumber])
	return nil
}

func (d *blockDecoder) loadWordUses() {
	low, high := d.columns[colLow], d.columns[colHigh]
	count := min(max(len(low), len(high)), maxWordUses)
	uses := slices.Grow(d.wordUses[:0], count)[:count]
	found := codec.Uints(uses, high)
	clear(uses[found:])
	uses = uses[:max(found, min(len(low), count))]
	for i := range uses {
		uses[i] <<= 8
		if i < len(low) {
			uses[i] |= uint32(low[i])
		}
	}
	d.wordUses, d.wordsUsed = uses, 0
}

// fetchWords reads the next so many words that will be used. The dictionary is larger than the cache, and here its misses overlap.
func (d *blockDecoder) fetchWords(count int) {
	words, uses := d.words, d.wordUses[d.wordsUsed:]
	var touched byte
	for _, use := range uses[:min(count, len(uses))] {
		if at := uint64(use) * wordLen; at < uint64(len(words)) {
			touched += words[at]
		}
	}
	d.touched += touched
}

// next appends one of the block's entries to b, which must have the capacity for
// d.room and spare. It returns nil if the entry does not decode. It sets r.Action
// to 0 unless r describes the entry.
func (d *blockDecoder) next(b []byte, r *Record) (_ []byte, present bool) {
	kind, ok := d.nextKind()
	start := len(b)
	d.sinceSeal++
	r.Action, r.IsSeal = 0, false
	switch {
	case !ok:
		return nil, false
	case kind >= kindForm && int(kind-kindForm) < len(d.forms):
		b = d.appendRecord(b, d.forms[kind-kindForm], r)
	case kind == kindSeal:
		d.seal()
		r.IsSeal = d.random.Len() >= 32
		b = append(append(b, byte(entry.TypeSeal)), d.random.Take(32)...)
	case kind == kindChange:
		b = d.appendOther(b)
	case kind == kindWhole:
		b = append(b, d.other.Bytes()...)
	case kind != kindAbsent:
		return nil, false
	}
	length := len(b) - start
	d.room -= length
	if b == nil || d.room < 0 || length > MaxEntry {
		return nil, false
	}
	return b, kind != kindAbsent
}

// nextKind returns the kind of the next entry, having handled the kinds that are not entries.
func (d *blockDecoder) nextKind() (kind byte, ok bool) {
	for i, kind := range d.kinds[d.kindAt:] {
		switch {
		case kind == kindContext:
			*(*entry.Hash)(d.head[2:]) = d.random.Hash()
		case kind == kindDefine && len(d.forms) < maxForms:
			d.forms = append(d.forms, d.formOf(d.other.Bytes()))
		default:
			d.kindAt += i + 1
			return kind, true
		}
	}
	return 0, false
}

// A row is the room for the start of an entry. No uint8 is an offset too near its end.
type row = [spare]byte

// putHead writes a change up to the end of its stamp, and returns that length.
func (d *blockDecoder) putHead(to *row, code byte) uint8 {
	signed := func(v uint64) uint64 { return v>>1 ^ -(v & 1) }
	d.stamp.Seen += signed(d.stamps.next())
	d.stamp.Seq += signed(d.stamps.next())
	codec.Copy32(to[:], d.head[:])
	to[1] = code
	binary.LittleEndian.PutUint16(to[32:], binary.LittleEndian.Uint16(d.head[32:]))
	n := uint8(2 + len(entry.Hash{}))
	n += codec.PutUint((*[16]byte)(to[n:]), d.stamp.Seen)
	return n + codec.PutUint((*[16]byte)(to[n:]), d.stamp.Seq)
}

var noWord [wordLen]byte

// word returns noWord for one that a damaged file lacks, so that the rest of the
// block still decodes.
func (d *blockDecoder) word() (n uint32, word *[wordLen]byte) {
	if d.wordsUsed < len(d.wordUses) {
		n = d.wordUses[d.wordsUsed]
		d.wordsUsed++
	}
	at := uint64(n) * wordLen
	if at+wordLen > uint64(len(d.words)) {
		d.lacksWord = true
		return n, &noWord
	}
	return n, (*[wordLen]byte)(d.words[at : at+wordLen])
}

func (d *blockDecoder) appendOther(b []byte) []byte {
	other, random := &d.other, &d.random
	code, holders, signatures := other.Byte(), other.Byte(), other.Byte()
	b = b[:len(b)+int(d.putHead((*row)(b[len(b):cap(b)]), code))]
	for range holders {
		_, word := d.word()
		b = append(b, word[:32]...)
	}
	b = append(append(b, other.Bytes()...), signatures)
	for range signatures {
		b = append(b, algorithmEd25519)
		if other.Byte() != 0 {
			_, word := d.word()
			b = append(b, word[32:]...)
		} else {
			b = append(b, random.Take(32)...)
		}
		b = append(b, random.Take(64)...)
	}
	return b
}
