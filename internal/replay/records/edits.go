package records

import (
	"encoding/binary"
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/codec"
	"meridian.example/cadastre/rules"
)

// Nine changes in ten edit a record, and nearly every edit is overwritten before anything
// reads it. So an edit that is sure to succeed is only noted: each field has a cache line
// for its latest value and stamp. The rules apply what is left when the record is next read.

const (
	// A shard numbers the first mostNames names of fields that it meets. Others take the plain path.
	mostNames = 32
	// mostEdited is how many of one record's fields can have a pending edit.
	mostEdited   = 16
	longestValue = 1 << 10
)

// A pending edit is its stamp's Seq, then its Seen above its value's length, then the
// value or, if that does not fit, the number of the block that has it.
type pending [lineSize]byte

const (
	valueAt    = 16
	lengthBits = 16
)

var le = binary.LittleEndian

func (p *pending) stamp() entry.Stamp {
	return entry.Stamp{Seen: le.Uint64(p[8:]) >> lengthBits, Seq: le.Uint64(p[:])}
}

// spilled is the size of the value's own block, or 0.
func spilled(length int) int {
	if length <= lineSize-valueAt {
		return 0
	}
	return length
}

func (p *pending) length() int   { return int(le.Uint16(p[8:])) }
func (p *pending) block() uint32 { return le.Uint32(p[valueAt:]) }

func (p *pending) value(a *arena) []byte {
	if size := spilled(p.length()); size > 0 {
		return a.bytes(p.block(), size)
	}
	return p[valueAt:][:p.length()]
}

func (p *pending) set(a *arena, stamp entry.Stamp, value []byte) {
	if was, is := spilled(p.length()), spilled(len(value)); was|is != 0 {
		le.PutUint32(p[valueAt:], a.resize(p.block(), was, is))
	}
	le.PutUint64(p[:], stamp.Seq)
	le.PutUint64(p[8:], stamp.Seen<<lengthBits|uint64(len(value)))
	copy(p.value(a), value)
}

// pendingOf is r's pending edit of the field with this bit, or where it would go.
func (s *Shard) pendingOf(r *record, bit uint32) *pending {
	return (*pending)(s.arena.line(r.edits + uint32(bits.OnesCount32(r.edited&(bit-1)))))
}

// lineOf is the line of the nearest pending edit to that one. r must have some.
func (s *Shard) lineOf(r *record, bit uint32) uint32 {
	return r.edits + uint32(min(bits.OnesCount32(r.edited&(bit-1)), bits.OnesCount32(r.edited)-1))
}

// addPending makes room for an edit of a field that has none.
func (s *Shard) addPending(r *record, bit uint32) {
	size, at := lineSize*bits.OnesCount32(r.edited), lineSize*bits.OnesCount32(r.edited&(bit-1))
	block := s.arena.alloc(size + lineSize)
	was, is := s.arena.bytes(r.edits, size), s.arena.bytes(block, size+lineSize)
	copy(is, was[:at])
	clear(is[at : at+valueAt])
	copy(is[at+lineSize:], was[at:])
	s.arena.release(r.edits, size)
	r.edits, r.edited = block, r.edited|bit
}

func (s *Shard) dropEdits(r *record) {
	count := bits.OnesCount32(r.edited)
	for n := range uint32(count) {
		p := (*pending)(s.arena.line(r.edits + n))
		s.arena.release(p.block(), spilled(p.length()))
	}
	s.arena.release(r.edits, count*lineSize)
	r.edits, r.edited = 0, 0
}

// exceedsAll reports whether stamp is above every stamp of a whole record.
func (s *Shard) exceedsAll(r *record, stamp entry.Stamp) bool {
	for n := range uint32(bits.OnesCount32(r.edited)) {
		if !(*pending)(s.arena.line(r.edits + n)).stamp().Less(stamp) {
			return false
		}
	}
	return r.floor.Less(stamp)
}

// note makes an authorized edit of a whole record pending, if it is sure to be fresh
// for every field. Otherwise it changes nothing.
func (s *Shard) note(r *record, stamp entry.Stamp, fields entry.Fields) bool {
	var named [mostEdited]struct {
		bit        uint32
		start, end int32
	}
	count, edited := 0, r.edited
	for at := 0; at < len(fields); count++ {
		bit := s.names.bitOf(fields[at:])
		start, end := codec.BytesAt(fields, at+1+int(fields[at]))
		edited |= bit
		if bit == 0 || end-start > longestValue || bits.OnesCount32(edited) > mostEdited {
			return false
		}
		// A pending edit exceeded the floor, which is at least the field's packed stamp.
		before := r.floor
		if r.edited&bit != 0 {
			before = s.pendingOf(r, bit).stamp()
		}
		if !before.Less(stamp) {
			return false
		}
		named[count].bit, named[count].start, named[count].end, at = bit, int32(start), int32(end), end
	}
	for _, f := range named[:count] {
		if r.edited&f.bit == 0 {
			s.addPending(r, f.bit)
		}
		s.pendingOf(r, f.bit).set(&s.arena, stamp, fields[f.start:f.end])
	}
	return true
}

// appendEdits appends r's pending edits, which alias the shard.
func (s *Shard) appendEdits(edits []rules.Field, r *record) []rules.Field {
	for rest := r.edited; rest != 0; rest &= rest - 1 {
		p := s.pendingOf(r, rest&-rest)
		edits = append(edits, rules.Field{Name: s.names.list[bits.TrailingZeros32(rest)], Value: p.value(&s.arena), Stamp: p.stamp()})
	}
	return edits
}

// fieldNames gives the names of fields a bit each.
type fieldNames struct {
	list [][]byte
	// known is a hash table that is at most a quarter full.
	known [4 * mostNames]struct {
		// start is the name's length and up to 7 of its bytes.
		start uint64
		bit   uint32
	}
}

// bitOf returns the bit for the first of the fields, or 0 if it has none.
func (n *fieldNames) bitOf(fields []byte) uint32 {
	length := int(fields[0])
	var start uint64
	if len(fields) >= 8 {
		start = le.Uint64(fields)
	} else {
		var padded [8]byte
		copy(padded[:], fields)
		start = le.Uint64(padded[:])
	}
	start &= 1<<(8*uint(length+1)) - 1
	for i := start * 0x9e3779b97f4a7c15 >> 40; ; i++ {
		k := &n.known[i%uint64(len(n.known))]
		if k.start == start && (length < 8 || string(n.list[bits.TrailingZeros32(k.bit)]) == string(fields[1:1+length])) {
			return k.bit
		}
		if k.bit != 0 {
			continue
		}
		if len(n.list) < mostNames {
			k.start, k.bit = start, 1<<len(n.list)
			n.list = append(n.list, append([]byte(nil), fields[1:1+length]...))
		}
		return k.bit
	}
}
