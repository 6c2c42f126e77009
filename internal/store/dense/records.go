package dense

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
)

// A record in a state goes as its form, its stamps, its last write and its text. Any other item is a blob.

// A field's stamp is mostly none, or the cell's floor, or that of the field before, if one edit wrote both.
const (
	stampOwn = iota
	stampNone
	stampFloor
	stampAsBefore
)

// The contexts of partSeen.
const (
	ofFloor = iota
	ofField
	ofNeighbour
)

// body writes an item's. A cell's stamps precede its index, which lies just after the latest of them.
func (e *pieceEncoder) body(it item) {
	c, context := &e.parsed, isCellContext+int(it.name.Kind)
	if !c.parse(it) {
		e.symbol(partKind, context, 0)
		e.blob(blobItem, it.body, 0)
		return
	}
	e.symbol(partKind, context, 1)
	e.pick(partForm, 0, &e.forms, c.form)
	e.floor(c.floor)
	last, latest := c.floor, c.floor.Seen
	for _, f := range c.fields {
		like := slices.Index([]entry.Stamp{{}, c.floor, last}, f.stamp) + 1
		if e.symbol(partKind, stampContext+fieldContext(f.name), byte(like)); like == stampOwn {
			e.stamp(ofField, f.stamp)
		}
		last, latest = f.stamp, max(latest, f.stamp.Seen)
	}
	e.number(partIndex, 0, c.index-latest)
	e.signer(c.signer)
	for _, f := range c.fields {
		e.text(f.name, f.value)
	}
}

// body appends it after its length.
func (d *pieceDecoder) body(b []byte, kind entry.Kind) []byte {
	b, start := openLength(b)
	if d.symbol(partKind, isCellContext+int(kind)) == 0 {
		b, _ = d.blob(blobItem, b, start)
		return closeLength(b, start)
	}
	flags, names := d.form(0)
	floor := d.floor()
	last, latest := floor, floor.Seen
	d.fields = d.fields[:0]
	for len(names) > 0 && d.err == nil {
		var f field
		f.name, names = cutName(names)
		switch d.symbol(partKind, stampContext+fieldContext(f.name)) {
		case stampOwn:
			f.stamp = d.stamp(ofField)
		case stampFloor:
			f.stamp = floor
		case stampAsBefore:
			f.stamp = last
		}
		if d.fields = append(d.fields, f); len(d.fields) > maxFields {
			d.fail(errors.New("a record has too many fields"))
		}
		last, latest = f.stamp, max(latest, f.stamp.Seen)
	}
	index, signer := latest+d.number(partIndex, 0), d.signer()

	b, cellStart := openLength(codec.AppendBool(b, false))
	b = append(binary.AppendUvarint(floor.Append(append(b, flags)), index), signer[:]...)
	for i := 0; i < len(d.fields) && d.goesOn(b); i++ {
		b = d.fields[i].stamp.Append(d.text(b, d.fields[i].name))
	}
	return closeLength(closeLength(b, cellStart), start)
}

// floor writes a record's by the last one's if they are close, as they are when neighbours were imported or created together.
func (e *pieceEncoder) floor(s entry.Stamp) {
	const distance = 1 << 10
	if zigzag(s.Seen-e.lastFloor.Seen) < distance {
		e.symbol(partKind, floorContext, stampAsBefore)
		e.near(partSeen, ofNeighbour, s.Seen, e.lastFloor.Seen)
		e.near(partSeq, ofNeighbour, s.Seq, e.lastFloor.Seq)
	} else {
		e.symbol(partKind, floorContext, stampOwn)
		e.stamp(ofFloor, s)
	}
	e.lastFloor = s
}

func (d *pieceDecoder) floor() entry.Stamp {
	if last := d.lastFloor; d.symbol(partKind, floorContext) == stampAsBefore {
		d.lastFloor = entry.Stamp{Seen: d.near(partSeen, ofNeighbour, last.Seen), Seq: d.near(partSeq, ofNeighbour, last.Seq)}
	} else {
		d.lastFloor = d.stamp(ofFloor)
	}
	return d.lastFloor
}

// signer writes its place among the recent ones, or else 0 and its bytes.
func (e *pieceEncoder) signer(signer [4]byte) {
	rank := slices.Index(e.recent, signer) + 1
	if e.number(partSigner, 0, uint64(rank)); rank == 0 {
		e.put(partRandom, randomValue, signer[:])
	}
	e.promote(signer, rank)
}

func (d *pieceDecoder) signer() (signer [4]byte) {
	rank := d.upTo(partSigner, 0, len(d.recent))
	if rank == 0 {
		copy(signer[:], d.take(partRandom, randomValue, uint64(len(signer))))
	} else {
		signer = d.recent[rank-1]
	}
	d.promote(signer, rank)
	return signer
}

// promote makes a signer the latest.
func (m *pieceMemory) promote(signer [4]byte, rank int) {
	if rank == 0 {
		m.recent = append(m.recent[:min(len(m.recent), maxSigners-1)], signer)
		rank = len(m.recent)
	}
	copy(m.recent[1:rank], m.recent)
	m.recent[0] = signer
}
