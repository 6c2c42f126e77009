package records

import (
	"math"
	"math/bits"
	"unsafe"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/spans"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A key is a record's name in few bytes.
type key struct {
	bits uint64
	tag  tag
}

// A tag is a name's shape and kind. It is 0 only in an empty place of the table.
type tag uint16

// oddShape is for names that have no shape. Their bits are a number in Shard.odd.
const oddShape stage.Shape = 255

func tagOf(shape stage.Shape, kind entry.Kind) tag { return tag(shape)<<1 | tag(kind) }
func (t tag) shape() stage.Shape                   { return stage.Shape(t >> 1) }
func (t tag) kind() entry.Kind                     { return entry.Kind(t & 1) }

// A record fills half a cache line, and has no pointer. Its value is in the arena, as the state will have it.
type record struct {
	bits uint64
	// title, if it is not 0 and not stale, covers the whole name.
	title spans.ID
	// next goes on with its chain of raggedNames.
	next uint32
	// packed is the value's block, and size its length, up to the most that fits.
	packed uint32
	size   uint16
	tag    tag
	// lastLow and lastHigh are the index of the latest write, if the value is whole.
	lastLow  uint32
	lastHigh uint16
	flags    flags
}

type flags uint8

const (
	// whole says that the value is live, and not split.
	whole flags = 1 << iota
	// inBase says that the shard's base has an older value, which this one hides even if it is empty.
	inBase
	// shared says that its bucket may have other records, and besideHolding that it may have a holding. Only a sealer sets them.
	shared
	besideHolding
)

func (r *record) is(flag flags) bool { return r.flags&flag != 0 }

func (r *record) last() uint64 { return uint64(r.lastHigh)<<32 | uint64(r.lastLow) }

// A recordTable holds records in place, and is probed linearly.
type recordTable struct {
	records []record
	count   int
}

func (t *recordTable) placeOf(r *record) uint32 {
	return uint32((uintptr(unsafe.Pointer(r)) - uintptr(unsafe.Pointer(&t.records[0]))) / unsafe.Sizeof(*r))
}

// home is where the search for a name begins, whatever its kind. The shard was chosen by the hash's other half.
func (s *Shard) home(nameBits uint64, t tag) int {
	place, _ := bits.Mul64(s.plan.Hash(nameBits, uint64(t.shape()))<<32, uint64(len(s.table.records)))
	return int(place)
}

// seek returns the record with this name, or else the empty place where it belongs.
func (t *recordTable) seek(home int, nameBits uint64, tag tag) *record {
	for i := home; ; i++ {
		if i == len(t.records) {
			i = 0
		}
		if r := &t.records[i]; r.tag == 0 || r.bits == nameBits && r.tag == tag {
			return r
		}
	}
}

func (s *Shard) seek(k key) *record { return s.table.seek(s.home(k.bits, k.tag), k.bits, k.tag) }

// keyOf returns the key of any name. One that has no shape, and no record, gets a spare number.
func (s *Shard) keyOf(name *entry.Name) key {
	shape, nameBits := stage.ShapeOf(&name.Range)
	if shape != stage.NoShape {
		return key{nameBits, tagOf(shape, name.Kind)}
	}
	n, known := s.oddNumbers[name.Range]
	if !known {
		n = uint64(len(s.odd))
	}
	return key{n, tagOf(oddShape, name.Kind)}
}

// claim makes an empty place that of a name.
func (s *Shard) claim(r *record, k key, name *entry.Name) {
	r.bits, r.tag = k.bits, k.tag
	s.table.count++
	if k.tag.shape() == oddShape && k.bits == uint64(len(s.odd)) {
		s.oddNumbers[name.Range], s.odd = k.bits, append(s.odd, name.Range)
	}
	s.noteRagged(r, &name.Range)
	if s.sealer != nil {
		s.sealer.noteClaim(r, name)
	}
}

func (s *Shard) nameOf(r *record, name *entry.Name) {
	name.Kind = r.tag.kind()
	if shape := r.tag.shape(); shape == oddShape {
		name.Range = s.odd[r.bits]
	} else {
		shape.Restore(r.bits, &name.Range)
	}
}

// reserve makes room for n more records, so that none moves while those are added.
// A full table first drops what is dead as of the change at index, which keeps the
// shard's memory in step with the state.
func (s *Shard) reserve(n int, index uint64) {
	if 10*(s.table.count+n) < 7*len(s.table.records) {
		return
	}
	old, live := s.table.records, 0
	var name entry.Name
	for i := range old {
		if r := &old[i]; r.size > 0 && index > 0 && s.sealer == nil && !s.upper.isQuick(r) {
			s.nameOf(r, &name)
			if s.mayTidy(&name, r) {
				s.store(r, s.reader.final(r, s.packedOf(r), &name, index))
			}
		}
		if old[i].size > 0 || old[i].is(inBase) {
			live++
		} else if old[i].tag != 0 && s.sealer != nil {
			s.nameOf(&old[i], &name)
			s.sealer.names[name.Kind].remove(&name.Range)
		}
	}
	s.table = recordTable{records: make([]record, max(1<<10, (live+n)*9/4)), count: live}
	if s.sealer != nil {
		clear(s.sealer.crowds)
	}
	odd := s.odd
	s.odd, s.oddNumbers = nil, map[number.Range]uint64{}
	s.ragged.reset(len(s.table.records))
	for i := range old {
		r := &old[i]
		if r.size == 0 && !r.is(inBase) {
			continue
		}
		if r.tag.shape() == oddShape {
			name.Range = odd[r.bits]
			if _, known := s.oddNumbers[name.Range]; !known {
				s.oddNumbers[name.Range], s.odd = uint64(len(s.odd)), append(s.odd, name.Range)
			}
			r.bits = s.oddNumbers[name.Range]
		}
		moved := s.seek(key{r.bits, r.tag})
		*moved = *r
		s.nameOf(r, &name)
		s.noteRagged(moved, &name.Range)
	}
}

func (s *Shard) packedOf(r *record) rules.Record { return s.arena.bytes(r.packed, int(r.size)) }

// store gives r a new value.
func (s *Shard) store(r *record, value rules.Record) {
	last, isWhole := value.LastWrite()
	s.storeKnown(r, value, last.Index, isWhole)
}

func (s *Shard) storeKnown(r *record, value rules.Record, last uint64, isWhole bool) {
	if s.sealer != nil {
		s.sealer.noteStore(r, value)
	}
	s.place(r, value, last, isWhole)
}

// place is storeKnown for a value that the state may have already.
func (s *Shard) place(r *record, value rules.Record, last uint64, isWhole bool) {
	r.packed, r.size = s.arena.resize(r.packed, int(r.size), len(value)), uint16(min(len(value), math.MaxUint16))
	copy(s.arena.bytes(r.packed, len(value)), value)
	r.lastLow, r.lastHigh, r.flags = uint32(last), uint16(last>>32), r.flags&^whole
	if isWhole {
		r.flags |= whole
	}
}
