package number

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// Range is the numbers from First to Last, inclusive, in one family.
type Range struct {
	Family      Family
	First, Last Number
}

// Single is the range that holds only n.
func Single(f Family, n Number) Range { return Range{f, n, n} }

// Prefix is the aligned block of the given prefix length that contains n.
func Prefix(f Family, n Number, length int) Range {
	host := Ones(f.Bits() - length)
	return Range{f, Number{n.Hi &^ host.Hi, n.Lo &^ host.Lo}, Number{n.Hi | host.Hi, n.Lo | host.Lo}}
}

// Valid reports whether r is a non-empty range inside a known family.
func (r Range) Valid() bool {
	width := r.Family.Bits()
	return width != 0 && !r.Last.Less(r.First) && r.Last.BitLen() <= width
}

// IsZero reports whether r is the zero Range, which has no numbers and stands for none.
func (r Range) IsZero() bool { return r.Family == 0 }

// Span is Last-First: one less than the range's size, so that it always fits.
func (r Range) Span() Number { return r.Last.Sub(r.First) }

// Contains reports whether every number of s is in r.
func (r Range) Contains(s Range) bool {
	return r.Family == s.Family && !s.First.Less(r.First) && !r.Last.Less(s.Last)
}

// Overlaps reports whether r and s share a number.
func (r Range) Overlaps(s Range) bool {
	return r.Family == s.Family && !r.Last.Less(s.First) && !s.Last.Less(r.First)
}

// Abuts reports whether s begins right after r ends.
func (r Range) Abuts(s Range) bool {
	return r.Family == s.Family && r.Last.Less(s.First) && r.Last.Next() == s.First
}

// Intersect is the numbers in both r and s, if there are any.
func (r Range) Intersect(s Range) (Range, bool) {
	if !r.Overlaps(s) {
		return Range{}, false
	}
	if r.First.Less(s.First) {
		r.First = s.First
	}
	if s.Last.Less(r.Last) {
		r.Last = s.Last
	}
	return r, true
}

// Below is the part of r that lies below s, a range of the same family.
func (r Range) Below(s Range) (Range, bool) {
	if !r.First.Less(s.First) {
		return Range{}, false
	}
	if !r.Last.Less(s.First) {
		r.Last = s.First.Prev()
	}
	return r, true
}

// Above is the part of r that lies above s, a range of the same family.
func (r Range) Above(s Range) (Range, bool) {
	if !s.Last.Less(r.Last) {
		return Range{}, false
	}
	if !s.Last.Less(r.First) {
		r.First = s.Last.Next()
	}
	return r, true
}

// Without returns what is left of r outside holes, which are sorted and disjoint.
func (r Range) Without(holes []Range) []Range {
	var left []Range
	for _, hole := range holes {
		if !hole.Overlaps(r) {
			continue
		}
		if below, ok := r.Below(hole); ok {
			left = append(left, below)
		}
		var ok bool
		r, ok = r.Above(hole)
		if !ok {
			return left
		}
	}
	return append(left, r)
}

// Compare orders ranges by family, then first number, then the larger first.
func (r Range) Compare(s Range) int {
	return cmp.Or(cmp.Compare(r.Family, s.Family), r.First.Compare(s.First), s.Last.Compare(r.Last))
}

// CommonBits is the length of the longest prefix that covers r.
func (r Range) CommonBits() int {
	return r.Family.Bits() - Number{r.First.Hi ^ r.Last.Hi, r.First.Lo ^ r.Last.Lo}.BitLen()
}

// IsPrefix reports whether r is exactly one aligned block.
func (r Range) IsPrefix() bool { return Prefix(r.Family, r.First, r.CommonBits()) == r }

// Prefixes cuts r into the fewest aligned blocks, in order.
func (r Range) Prefixes() []Range {
	var blocks []Range
	for more := true; more; {
		length := max(r.Family.Bits()-r.First.trailingZeros(), r.CommonBits())
		for !r.Contains(Prefix(r.Family, r.First, length)) {
			length++
		}
		block := Prefix(r.Family, r.First, length)
		blocks = append(blocks, block)
		r, more = r.Above(block)
	}
	return blocks
}

// Extend adds r, which does not start before the list's last range, to a
// sorted list, and joins the two if they touch.
func Extend(list []Range, r Range) []Range {
	if n := len(list); n > 0 && (list[n-1].Abuts(r) || list[n-1].Overlaps(r)) {
		if list[n-1].Last.Less(r.Last) {
			list[n-1].Last = r.Last
		}
		return list
	}
	return append(list, r)
}

// Union returns the numbers of all the ranges as the fewest sorted ranges.
func Union(ranges ...Range) []Range {
	var union []Range
	for _, r := range slices.SortedFunc(slices.Values(ranges), Range.Compare) {
		union = Extend(union, r)
	}
	return union
}

// Append appends the wire form: the family's byte, then First and Last,
// big-endian, in the family's width.
func (r Range) Append(b []byte) []byte {
	b = append(b, byte(r.Family))
	for _, n := range [...]Number{r.First, r.Last} {
		if r.Family == IPv6 {
			b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, n.Hi), n.Lo)
		} else {
			b = binary.BigEndian.AppendUint32(b, uint32(n.Lo))
		}
	}
	return b
}

// Decode reads the wire form from the front of b. It returns the bytes used,
// or 0 if b does not start with a valid range.
func Decode(b []byte) (r Range, n int) {
	n = DecodeInto(&r, b)
	return r, n
}

// DecodeInto is Decode for a loop that cannot afford to copy the result: a
// processor stalls when it copies a struct whose fields it has just written.
func DecodeInto(r *Range, b []byte) (n int) {
	var first, last Number
	switch be := binary.BigEndian; {
	case len(b) >= 9 && (Family(b[0]) == IPv4 || Family(b[0]) == ASN):
		first.Lo, last.Lo, n = uint64(be.Uint32(b[1:])), uint64(be.Uint32(b[5:])), 9
	case len(b) >= 33 && Family(b[0]) == IPv6:
		first = Number{be.Uint64(b[1:]), be.Uint64(b[9:])}
		last = Number{be.Uint64(b[17:]), be.Uint64(b[25:])}
		n = 33
	}
	if n == 0 || last.Less(first) {
		*r = Range{}
		return 0
	}
	r.Family, r.First, r.Last = Family(b[0]), first, last
	return n
}
