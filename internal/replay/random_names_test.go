package replay_test

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/number"
)

type dice struct{ *rand.Rand }

func (d dice) oneIn(n int) bool { return d.IntN(n) == 0 }

// skewed favours small numbers.
func (d dice) skewed(n int) int { return d.IntN(1 + d.IntN(1+d.IntN(n))) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

// blocks are what the pool first hands out. They include both ends of each family.
var blocks = func() (all []number.Range) {
	for _, text := range strings.Fields(`0.0.0.0/20 10.0.0.0/20 10.0.16.0/20 10.0.32.0/20 10.0.48.0/20 10.1.0.0/16 255.255.240.0/20
		::/116 2001:db8::/52 2001:db8:0:1000::/52 2001:db8:1::/60 2001:db8:2::/64 2001:db8:2:1::/64 ffff:ffff:ffff:f000::/52`) {
		all = append(all, must(number.Parse(text)))
	}
	// These AS numbers have the same bits as two of the IPv4 blocks.
	for _, first := range []uint64{0, 10 << 24} {
		all = append(all, number.Prefix(number.ASN, number.From64(first), 20))
	}
	return all
}()

// prefixIn picks a prefix that is up to depth bits longer than block.
func (d dice) prefixIn(block number.Range, depth int) number.Range {
	for range d.IntN(depth + 1) {
		if block.First != block.Last {
			block = number.Prefix(block.Family, pick(d, block.First, block.Last), block.CommonBits()+1)
		}
	}
	return block
}

// raggedIn picks a range in block that is seldom a prefix, and often straddles its middle.
func (d dice) raggedIn(block number.Range) number.Range {
	a, b := d.prefixIn(block, 14), d.prefixIn(block, 14)
	r := number.Range{Family: block.Family, First: a.First, Last: b.Last}
	if r.Last.Less(r.First) {
		r.First, r.Last = b.First, a.Last
	}
	return r
}

// partOf picks some of r's numbers.
func (d dice) partOf(r number.Range) number.Range {
	cover := number.Prefix(r.Family, r.First, r.CommonBits())
	for range 4 {
		if part := d.raggedIn(cover); r.Contains(part) {
			return part
		}
	}
	return number.Single(r.Family, pick(d, r.First, r.Last))
}

// around picks the prefix that covers r, or a shorter one.
func (d dice) around(r number.Range) number.Range {
	return number.Prefix(r.Family, r.First, max(r.CommonBits()-d.IntN(3), 8))
}

func (d dice) name() entry.Name {
	block := blocks[d.IntN(len(blocks))]
	name := entry.Name{Kind: pick(d, entry.KindAssignment, entry.KindAssignment, entry.KindHolding), Range: d.prefixIn(d.prefixIn(block, 8), 8)}
	switch d.IntN(10) {
	case 0:
		name.Range = d.raggedIn(name.Range)
	case 1: // enough of these share a covering prefix to make a crowd
		name.Range = d.raggedIn(pick(d, blocks[1], blocks[11]))
	}
	return name
}

// fieldNames are more than any table of them holds. Many differ only late, or in length.
var fieldNames = func() []string {
	names := []string{"descr", "netname", "a", "remarks", "remarks2", "remarks3", "remark", strings.Repeat("z", entry.MaxFieldName)}
	for i := range 40 {
		names = append(names, fmt.Sprintf("nserver-%d", i))
	}
	return names
}()

// fields picks among the first so many names. With big, they come near the limits on a record.
func (d dice) fields(names int, big bool) entry.Fields {
	count := 1 + d.skewed(3)
	if d.oneIn(30) || big && d.oneIn(3) {
		count = 1 + d.IntN(20)
	}
	values := map[string]string{}
	for range count {
		length := 1 + d.IntN(30)
		switch {
		case big && d.oneIn(2):
			length = pick(d, 1000, 1024, 1025, 1500, 2000, 2600)
		case d.oneIn(6):
			length = pick(d, 0, 47, 48, 49, 63, 64, 65, 127, 128, 129, 300)
		}
		name := fieldNames[pick(d, d.skewed(names), d.IntN(names))]
		values[name] = strings.Repeat(fmt.Sprintf("%08x", d.Uint32()), length/8+1)[:length]
	}
	return entry.NewFields(values)
}
