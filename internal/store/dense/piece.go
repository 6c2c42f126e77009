package dense

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// A piece is the end of a pair, whole pairs, and the start of another. The two edges are spelled
// out. Each whole pair begins with how many items it has as a bucket. If it is none, that is 0,
// and its key and value are blobs. A bucket's key follows from its first name.

// pieceMemory is what the pairs so far tell of the next.
type pieceMemory struct {
	lastItems int
	lastKey   []byte
	lastFloor entry.Stamp
	// The family and start of the last name, and the rank of the last span.
	family   number.Family
	start    uint64
	lastSpan int
	// recent are the signers, the latest first. Neighbours mostly have one holder, and so few keys.
	recent [][4]byte
}

type pieceEncoder struct {
	encoder
	pieceMemory
	parsed cell
}

type pieceDecoder struct {
	decoder
	pieceMemory
	fields []field
}

// The contexts of partKind. The last three are the first of several.
const (
	sharedKeyContext = 0
	spaceContext     = 1
	floorContext     = 2
	itemsContext     = 3
	isCellContext    = itemsContext + 3
	stampContext     = isCellContext + 256
)

// AddPiece shows the survey a piece of a state.
func (s *Survey) AddPiece(piece []byte) {
	var items []item
	var c cell
	_, pairs, _ := cutPiece(piece)
	for _, p := range pairs {
		if p.space() >= firstIDSpace && len(p.key) >= keyHead+idLength {
			s.ids.add(p.key[keyHead:][:idLength])
		}
		items = appendItems(items[:0], p)
		for _, it := range items {
			span := spanOf(it.name)
			if s.spans.add(span[:]); !c.parse(it) {
				continue
			}
			s.forms.add(c.form)
			s.clock.add(c.floor)
			for _, f := range c.fields {
				s.addText(f.value)
				s.clock.add(f.stamp)
			}
		}
	}
}

func (e *pieceEncoder) piece(piece []byte) {
	before, pairs, after := cutPiece(piece)
	e.spell(partKind, before)
	e.number(partHeader, 0, uint64(len(pairs)))
	var items []item
	for _, p := range pairs {
		items = appendItems(items[:0], p)
		e.number(partKind, itemsContext+min(e.lastItems, 2), uint64(len(items)))
		if e.lastItems = len(items); len(items) == 0 {
			e.pair(p)
		}
		for _, it := range items {
			e.name(it.name)
			e.body(it)
		}
	}
	e.spell(partKind, after)
}

func (d *pieceDecoder) piece(length int) []byte {
	d.length = length
	b := append(make([]byte, 0, length), d.spell(partKind)...)
	for n := d.number(partHeader, 0); n > 0 && d.goesOn(b); n-- {
		if d.lastItems = d.upTo(partKind, itemsContext+min(d.lastItems, 2), length); d.lastItems == 0 {
			b = d.pair(b)
		} else {
			b = d.bucket(b, d.lastItems)
		}
	}
	if b = append(b, d.spell(partKind)...); len(b) != length {
		d.fail(errLength)
	}
	return b
}

// spaceBlobs returns the kinds of blob for the keys and the values of a space. Spaces mostly differ in their high bits.
func spaceBlobs(space byte) (key, value int) {
	n := 2 * (int(space>>3) + int(space&7))
	return foldedBlob(n), foldedBlob(n + 1)
}

// pair writes the space, how much of the key is as in the last such pair, the rest of the key, and the value.
func (e *pieceEncoder) pair(p pair) {
	same := shared(e.lastKey, p.key)
	if at, rank := e.nextID(p.key, 0); rank > 0 && same < at+idLength {
		same = min(same, at) // A whole id is cheaper than its end.
	}
	key, value := spaceBlobs(p.space())
	e.symbol(partKind, spaceContext, p.space())
	e.number(partKind, sharedKeyContext, uint64(same))
	e.blob(key, p.key, same)
	e.blob(value, p.value, 0)
	e.lastKey = p.key
}

func (d *pieceDecoder) pair(b []byte) []byte {
	key, value := spaceBlobs(d.symbol(partKind, spaceContext))
	start := len(b)
	b = append(b, d.lastKey[:d.upTo(partKind, sharedKeyContext, len(d.lastKey))]...)
	b, _ = d.blob(key, b, start)
	d.lastKey = b[start:]
	b, start = openValue(b)
	b, _ = d.blob(value, b, start)
	return closeValue(b, start)
}

// openValue and closeValue are openLength and closeLength for a pair's value, whose length has four bytes.
func openValue(b []byte) ([]byte, int) { return append(b, 0, 0, 0, 0), len(b) + 4 }

func closeValue(b []byte, start int) []byte {
	binary.BigEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

func (d *pieceDecoder) bucket(b []byte, items int) []byte {
	name := d.name()
	if !name.Range.Valid() {
		d.fail(errors.New("a bucket's range is malformed"))
		return b
	}
	var room [keyHead + 2*16]byte
	b, start := openValue(append(b, appendBucketKey(room[:0], name.Range)...))
	for b = d.body(name.Append(b), name.Kind); items > 1 && d.goesOn(b); items-- {
		name = d.name()
		b = d.body(name.Append(b), name.Kind)
	}
	return closeValue(b, start)
}

// A name goes as the step from the last one's start, and its span. The step is first how many of its
// low bits are 0, or else wholeName. The last span predicts the step, and the start's roundness the span.
const wholeName = 65

func (m *pieceMemory) stepContext() int { return 2 * min(m.lastSpan, 31) }

func (m *pieceMemory) spanContext() int { return int(m.family&7)<<7 | bits.TrailingZeros64(m.start) }

func (e *pieceEncoder) name(name entry.Name) {
	start, ok := startOf(name.Range)
	if !ok || name.Range.Family != e.family {
		e.number(partStart, e.stepContext(), wholeName)
		e.spell(partStart, name.Append(nil))
		e.family, e.start = name.Range.Family, start
		return
	}
	step := int64(start - e.start)
	zeros := bits.TrailingZeros64(uint64(step))
	e.number(partStart, e.stepContext(), uint64(zeros))
	if step != 0 {
		e.near(partStart, e.stepContext()+1, uint64(step>>zeros), 0)
	}
	e.start = start
	e.lastSpan = e.span(e.spanContext(), spanOf(name))
}

func (d *pieceDecoder) name() (name entry.Name) {
	zeros := d.upTo(partStart, d.stepContext(), wholeName)
	if zeros == wholeName {
		r := codec.NewReader(d.spell(partStart))
		name = entry.Name{Kind: entry.Kind(r.Byte()), Range: r.Range()}
		d.fail(r.Finish())
		d.family = name.Range.Family
		d.start, _ = startOf(name.Range)
		return name
	}
	if zeros < 64 {
		d.start += d.near(partStart, d.stepContext()+1, 0) << zeros
	}
	var s span
	s, d.lastSpan = d.span(d.spanContext())
	return s.name(d.family, d.start)
}
