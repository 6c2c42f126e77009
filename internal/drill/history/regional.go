package history

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

// A regional layout is shaped like the regional registries' databases after decades: neighbouring
// blocks have different holders, few IPv4 ranges are prefixes, and one holder has 8% of the records.

const largestHolderPercent = 8

// regionalQuotas shares out exactly so many records, at least one for each holder. With too
// few holders, or too few records for each, the largest cannot have its usual share.
func regionalQuotas(holders, records int) []int {
	q := slices.Repeat([]int{1}, holders)
	left := records - holders
	if holders < 100 {
		spread(q, 0, 1, left)
		return q
	}
	largest := min(max(records*largestHolderPercent/100-1, 0), left)
	q[0] += largest
	left -= largest
	// The tail is long: half of the holders share a hundredth of the records.
	spread(q[holders/2:], holders/2, 1, left/100)
	spread(q[1:holders/2], 8, 1, left-left/100)
	return q
}

func newRegionalLayout(seed uint64, holders, records int) *layout {
	type wanted struct {
		family        number.Family
		holder, count int
	}
	r := newRandom(seed, streamLayout, 0)
	var blocks []wanted
	for holder, quota := range regionalQuotas(holders, records) {
		for quota > 0 {
			b := wanted{number.IPv4, holder, regionalBlockSize(&r, quota)}
			if b.count == 1 && r.oneIn(4) {
				b.family = number.ASN
			} else if b.count <= 256 && r.oneIn(6) {
				b.family = number.IPv6
			}
			blocks, quota = append(blocks, b), quota-b.count
		}
	}
	r.shuffle(len(blocks), func(i, j int) { blocks[i], blocks[j] = blocks[j], blocks[i] })
	// An import lists its records in the order of their names.
	slices.SortStableFunc(blocks, func(a, b wanted) int { return cmp.Compare(a.family, b.family) })

	l := &layout{holders: holders, places: make([]place, 0, records), ragged: true}
	free := newFreeSpace()
	for _, b := range blocks {
		l.addBlock(free.takeRagged(&r, b.family, b.count), b.holder, b.count)
	}
	l.orderByAppearance(&r)
	return l
}

// regionalBlockSize gives a holding about 30 records on average, and a few tens of thousands.
func regionalBlockSize(r *random, quota int) int {
	switch {
	case r.oneIn(2):
		return 1
	case r.oneIn(1000):
		return r.between(1, min(quota, largestBlock))
	}
	return r.between(1, min(quota, 1<<r.between(1, 8)))
}

// takeRagged is take, but an IPv4 block is any run of /24s.
func (f *freeSpace) takeRagged(r *random, family number.Family, count int) number.Range {
	// An assignment that covers 16 or 256 cells needs them all, even the last one's.
	step := uint64(16)
	if count > 256 {
		step = 256
	}
	cells := (uint64(count)+step-1)/step*step + 16*uint64(r.below(6))
	size := cells << ipv4CellBits
	if family != number.IPv4 {
		return f.take(family, count)
	}
	if f.ipv4+size > everydayIPv4.Last.Lo {
		return f.take(number.IPv6, count)
	}
	f.ipv4 += size
	return ipv4Range(f.ipv4-size, size)
}

// fray places an assignment in the cells from first on. One that covers others begins within its own cell, which holds nothing else.
func fray(first uint64, level int, r *random) (start, size uint64) {
	skipped := uint64(r.below(4))
	if level > 0 {
		return first + skipped, 1<<(ipv4CellBits+level) - skipped
	}
	return first + skipped, uint64(r.between(2, 12))
}

// regionalFields are those of a database's object: a name, an address, and handles that occur nowhere else.
func (w *world) regionalFields(r *random) entry.Fields {
	text := func() string { return w.words.text(r.next()) }
	handle := func() string { return strings.ToUpper(strconv.FormatUint(r.next(), 36)) }
	return entry.Fields{}.With("address", text()).With("admin-c", handle()).With("descr", text()).
		With("mnt-by", handle()).With("netname", text()).With("tech-c", handle())
}
