package history

import (
	"math"
	"math/bits"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A layout is every holder, block and record name that the everyday traffic
// will ever use. Each list is in order of first appearance, so "those that
// exist so far" is always a prefix.
type layout struct {
	holders int
	blocks  []block
	places  []place
	// byBlock lists the places block by block, in address order.
	byBlock []int32
	// ragged makes few IPv4 assignments prefixes.
	ragged bool
}

// A block is one allocation. Its first place is the holding's own record.
type block struct {
	number.Range
	home         int32 // the holder it was allocated to
	first, count int32 // its places in byBlock
}

// A place is a record's name: a block, and a position in it.
type place struct{ block, position int32 }

const (
	largestBlock = 45_000 // live children
	// One place in spareShare is vacant at any time, so that there is always
	// somewhere to create a record.
	spareShare = 10
)

// The everyday traffic stays inside these, and plots stay outside.
var (
	everydayIPv4 = number.Range{Family: number.IPv4, First: number.From64(16 << 24), Last: number.From64(208<<24 - 1)}
	everydayIPv6 = number.Prefix(number.IPv6, number.Number{Hi: 0x2400 << 48}, 6)
	everydayASNs = number.Range{Family: number.ASN, First: number.From64(1 << 17), Last: number.From64(1<<30 - 1)}
)

// quotas shares out places as in a real registry: the top 1% of holders get
// 83%, and the median holder gets 2.
func quotas(holders, places int) []int {
	q := make([]int, holders)
	top := max(holders/100, 1)
	middle := holders * 45 / 100
	left := places
	for rank := range q {
		switch {
		case rank < middle:
			q[rank] = 3
		case rank < holders*70/100:
			q[rank] = 2
		default:
			q[rank] = 1
		}
		left -= q[rank]
	}
	toTop := max(min(left, places*83/100-3*top), 0)
	spread(q[:top], 0, 0.8, toTop)
	spread(q[top:max(top, middle)], top, 1.2, left-toTop)
	return q
}

// spread adds total to q, whose first rank is given, by a power law.
func spread(q []int, first int, exponent float64, total int) {
	// Whole weights keep the result the same wherever floats round differently.
	weight := func(i int) int { return int(1e6 * math.Pow(float64(first+i+1)/float64(first+1), -exponent)) }
	sum := 0
	for i := range q {
		sum += weight(i)
	}
	for i := range q {
		share := max(total, 0) * weight(i) / max(sum, 1)
		q[i], total, sum = q[i]+share, total-share, sum-weight(i)
	}
}

func newLayout(seed uint64, holders, records int, shape shape) *layout {
	r := newRandom(seed, streamLayout, 0)
	places := records + records/(spareShare-1)
	l := &layout{holders: holders}
	free := newFreeSpace()
	for holder, quota := range quotas(holders, places) {
		if shape.oneHolder {
			quota = 1
		}
		for first := true; quota > 0; first = false {
			count := blockSize(&r, quota)
			family := number.IPv4
			switch {
			case holder == 0 && shape.oneHolder:
				count = max(places-holders+1, 2)
				family = number.IPv6
			case holder == 0 && first:
				count = min(quota, largestBlock+largestBlock/(spareShare-1))
			case count == 1 && r.oneIn(2):
				family = number.ASN
			case r.oneIn(3):
				family = number.IPv6
			}
			l.addBlock(free.take(family, count), holder, count)
			quota -= count
		}
	}
	l.orderByAppearance(&r)
	return l
}

// blockSize picks how many of a holder's remaining places its next block takes.
func blockSize(r *random, quota int) int {
	if r.oneIn(2) {
		return 1
	}
	return r.between(1, min(quota, 1<<r.between(1, 14)))
}

func (l *layout) addBlock(r number.Range, holder, count int) {
	for position := range count {
		l.places = append(l.places, place{int32(len(l.blocks)), int32(position)})
	}
	l.blocks = append(l.blocks, block{Range: r, home: int32(holder), first: int32(len(l.places) - count), count: int32(count)})
}

// orderByAppearance shuffles the places, but for a block's own record coming
// before its children, and renumbers blocks and holders to match.
func (l *layout) orderByAppearance(r *random) {
	r.shuffle(len(l.places), func(i, j int) { l.places[i], l.places[j] = l.places[j], l.places[i] })
	l.byBlock = make([]int32, len(l.places))
	for i, p := range l.places {
		l.byBlock[l.blocks[p.block].first+p.position] = int32(i)
	}
	blocks := make([]block, 0, len(l.blocks))
	renumbered := make([]int32, len(l.blocks)) // plus one
	holders := make(map[int32]int32, l.holders)
	for i := range l.places {
		old := l.places[i].block
		if b := l.blocks[old]; renumbered[old] == 0 {
			own := &l.byBlock[b.first]
			here := &l.byBlock[b.first+l.places[i].position]
			l.places[i], l.places[*own] = l.places[*own], l.places[i]
			*own, *here = *here, *own
			if _, ok := holders[b.home]; !ok {
				holders[b.home] = int32(len(holders))
			}
			b.home = holders[b.home]
			blocks = append(blocks, b)
			renumbered[old] = int32(len(blocks))
		}
		l.places[i].block = renumbered[old] - 1
	}
	l.blocks = blocks
}

// placesOf lists a block's places.
func (l *layout) placesOf(block int32) []int32 {
	b := &l.blocks[block]
	return l.byBlock[b.first : b.first+b.count]
}

// An assignment lies in one cell of its block, or covers a run of cells.
const (
	ipv4CellBits = 4  // a /28
	ipv6CellBits = 16 // a /48, within the high word
)

// name returns the name of the record at p. Every 16th position covers the next
// 15 and every 256th the next 255, so assignments nest three deep.
func (l *layout) name(p place) entry.Name {
	b := &l.blocks[p.block]
	if p.position == 0 {
		return entry.Name{Kind: entry.KindHolding, Range: b.Range}
	}
	cell := uint64(p.position)
	level := 4 * min(bits.TrailingZeros32(uint32(p.position))/4, 2)
	variety := random(uint64(p.block)<<32 | cell)
	if b.Family == number.IPv6 {
		length := 64 - ipv6CellBits - level
		if level == 0 {
			length += 8 * variety.skewed(3)
		}
		first := number.Number{Hi: b.First.Hi + cell<<ipv6CellBits}
		return entry.Name{Kind: entry.KindAssignment, Range: number.Prefix(number.IPv6, first, length)}
	}
	size := uint64(1) << (ipv4CellBits + level)
	if level == 0 {
		size = [...]uint64{8, 16, 8, 4, 8, 16, 12, 1}[variety.below(8)]
	}
	first := b.First.Lo + cell<<ipv4CellBits
	if l.ragged {
		first, size = fray(first, level, &variety)
	}
	return entry.Name{Kind: entry.KindAssignment, Range: ipv4Range(first, size)}
}

func ipv4Range(first, size uint64) number.Range {
	return number.Range{Family: number.IPv4, First: number.From64(first), Last: number.From64(first + size - 1)}
}

// freeSpace is where the next block of each family starts.
type freeSpace struct{ ipv4, ipv6, asn uint64 }

func newFreeSpace() freeSpace {
	return freeSpace{ipv4: everydayIPv4.First.Lo, ipv6: everydayIPv6.First.Hi, asn: everydayASNs.First.Lo}
}

// take returns a block with room for count places. When IPv4 runs out, it
// gives IPv6.
func (f *freeSpace) take(family number.Family, count int) number.Range {
	cellBits := bits.Len(uint(count - 1))
	align := func(next *uint64, width int) uint64 {
		first := (*next + 1<<width - 1) >> width << width
		*next = first + 1<<width
		return first
	}
	width := max(cellBits+ipv4CellBits, 8)
	switch {
	case family == number.ASN:
		return number.Single(number.ASN, number.From64(align(&f.asn, 0)))
	case family == number.IPv4 && f.ipv4+2<<width <= everydayIPv4.Last.Lo:
		return number.Prefix(number.IPv4, number.From64(align(&f.ipv4, width)), 32-width)
	}
	width = max(cellBits+ipv6CellBits, 32)
	return number.Prefix(number.IPv6, number.Number{Hi: align(&f.ipv6, width)}, 64-width)
}
