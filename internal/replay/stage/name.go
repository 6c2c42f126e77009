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

// ShapeOf returns r's shape and bits.
func ShapeOf(r *number.Range) (Shape, uint64) {
	switch r.Family {
	case number.ASN:
		return ShapeASN, r.First.Lo<<32 | r.Last.Lo
	case number.IPv4:
		return ShapeIPv4, r.First.Lo<<32 | r.Last.Lo
	}
	host := r.First.Hi ^ r.Last.Hi
	if r.First.Lo != 0 || r.Last.Lo != math.MaxUint64 || host&(host+1) != 0 || r.First.Hi&host != 0 {
		return NoShape, 0
	}
	return ShapeIPv6 + Shape(bits.Len64(host)), r.First.Hi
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

// ShardOf is the shard of the records with a name of this shape. It goes by the
// smallest covering prefix, since whether a record is one too many depends on the
// others with the same.
func (p *Plan) ShardOf(s Shape, nameBits uint64) int {
	if s < ShapeIPv6 {
		host := uint64(1)<<bits.Len32(uint32(nameBits>>32^nameBits)) - 1
		nameBits = nameBits&^(host<<32) | host
	}
	return int(p.Hash(nameBits, uint64(s)) >> 32 * uint64(p.Shards) >> 32)
}

// ShardOfRange is ShardOf for any range.
func (p *Plan) ShardOfRange(r number.Range) int {
	prefix := rules.CoveringPrefix(r)
	s, nameBits := ShapeOf(&prefix)
	if s == NoShape { // it lies within one /64
		s, nameBits = ShapeIPv6, prefix.First.Hi
	}
	return p.ShardOf(s, nameBits)
}
