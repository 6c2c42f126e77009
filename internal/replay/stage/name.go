package stage

import (
	"math"
	"math/bits"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

// A Shape says how 64 bits stand for a range. Nearly every record's name has one.
type Shape uint8

// The shapes.
const (
	// NoShape is that of IPv6 ranges other than prefixes of up to 64 bits.
	NoShape Shape = iota
	// For ShapeASN and ShapeIPv4 the bits are the first number and then the last.
	ShapeASN
	ShapeIPv4
	// ShapeIPv6+n is a prefix of 64-n bits. The bits are its first number's high half.
	ShapeIPv6
)

// ShapeOf returns the shape and bits of a valid range. Families come in no order,
// so it computes both cases and then chooses, which the compiler does without a branch.
func ShapeOf(r *number.Range) (Shape, uint64) {
	host := r.First.Hi ^ r.Last.Hi
	flaws := r.First.Lo | ^r.Last.Lo | host&(host+1) | r.First.Hi&host
	shape, nameBits := uint64(ShapeIPv6)+uint64(bits.Len64(host)), r.First.Hi
	if flaws != 0 {
		shape, nameBits = uint64(NoShape), 0
	}
	narrowShape, narrowBits := uint64(ShapeIPv4), r.First.Lo<<32|r.Last.Lo
	if r.Family == number.ASN {
		narrowShape = uint64(ShapeASN)
	}
	if r.Family != number.IPv6 {
		shape, nameBits = narrowShape, narrowBits
	}
	return Shape(shape), nameBits
}

// Restore is the inverse of ShapeOf. It writes field by field, in place, because a
// processor stalls when it copies a struct whose fields it has just written.
func (s Shape) Restore(nameBits uint64, r *number.Range) {
	if s >= ShapeIPv6 {
		r.Family, r.First.Hi, r.First.Lo = number.IPv6, nameBits, 0
		r.Last.Hi, r.Last.Lo = nameBits|(1<<(s-ShapeIPv6)-1), math.MaxUint64
		return
	}
	r.Family = number.IPv4
	if s == ShapeASN {
		r.Family = number.ASN
	}
	r.First.Hi, r.First.Lo, r.Last.Hi, r.Last.Lo = 0, nameBits>>32, 0, nameBits&math.MaxUint32
}

// Family is that of the ranges with a shape.
func (s Shape) Family() number.Family {
	switch s {
	case ShapeASN:
		return number.ASN
	case ShapeIPv4:
		return number.IPv4
	}
	return number.IPv6
}

// SetShard has the AS sets, and all the records of AS numbers, since an order that deletes one of those ends sets.
const SetShard = 0

// ManyShards is the number from which the SetShard has no other records. AS numbers are then near a
// shard's share by themselves, and the busiest shard sets the pace. See journal/first-write.md.
const ManyShards = 9

// ShardOf is the shard of the records with a name of this shape. It goes by the
// smallest covering prefix, since whether a record is one too many depends on the
// others with the same.
func (p *Plan) ShardOf(s Shape, nameBits uint64) int {
	if s == ShapeASN {
		return SetShard
	}
	narrow := uint64((int64(s) - int64(ShapeIPv6)) >> 63) // a mask, in place of a branch
	host := (uint64(1)<<bits.Len32(uint32(nameBits>>32^nameBits)) - 1) & narrow
	nameBits = nameBits&^(host<<32) | host
	first := min(p.Shards/ManyShards, 1)
	return first + int(p.Hash(nameBits, uint64(s))>>32*uint64(p.Shards-first)>>32)
}

// ShardOfRange is ShardOf for any range.
func (p *Plan) ShardOfRange(r number.Range) int {
	return p.ShardOfPrefix(new(rules.CoveringPrefix(r)))
}

// ShardOfPrefix is ShardOfRange for a prefix.
func (p *Plan) ShardOfPrefix(prefix *number.Range) int {
	s, nameBits := ShapeOf(prefix)
	if s == NoShape { // it lies within one /64
		s, nameBits = ShapeIPv6, prefix.First.Hi
	}
	return p.ShardOf(s, nameBits)
}
