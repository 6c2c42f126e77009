package roots

import (
	"cmp"
	"math/bits"
	"slices"
)

// A group is the writes to one subtree, sorted by as much of their keys as their refs have. Those to one key are in order.
type group struct {
	// spare is as long as refs, and is the group's to overwrite.
	refs, spare []ref
	// word says which eight bytes of its key each ref has. The keys agree before those.
	word int
}

// split divides writes whose common prefix has this length into those to that very key, and those to each side.
func (writes *group) split(length int) (own []ref, sides [2]group) {
	refs, owned := writes.refs, 0
	for owned < len(refs) && int(refs[owned].bits) == length {
		owned++
	}
	// This search has no branch to mispredict.
	high, shift := owned, uint(63-length%64)
	for size := len(refs) - owned; size > 0; size /= 2 {
		high += int(^refs[high+size/2].word>>(shift&63)&1) * (size - size/2)
	}
	return refs[:owned], [2]group{
		{refs[owned:high], writes.spare[owned:high], writes.word},
		{refs[high:], writes.spare[high:], writes.word},
	}
}

// sort is stable. A key that ends within the word comes before those that extend it with zeros.
func (writes *group) sort() {
	refs, end := writes.refs, uint16(64*(writes.word+1))
	compare := func(a, b ref) int {
		return cmp.Or(cmp.Compare(a.word, b.word), cmp.Compare(min(a.bits, end), min(b.bits, end)))
	}
	const fewestByDigits = 256
	if slices.IsSortedFunc(refs, compare) {
		return
	}
	if len(refs) < fewestByDigits {
		slices.SortStableFunc(refs, compare)
		return
	}
	writes.sortByDigits(end)
}

// sortByDigits takes any length from end on as end.
func (writes *group) sortByDigits(end uint16) {
	const digitBits = 11
	refs := writes.refs
	// The first digit is the length, and the others are of the word.
	const digits, values = 1 + (64+digitBits-1)/digitBits, 1 << digitBits
	starts := new([digits][values]uint32)
	for _, r := range refs {
		starts[0][min(r.bits, end)%values]++
		for d := 1; d < digits; d, r.word = d+1, r.word>>digitBits {
			starts[d][r.word%values]++
		}
	}
	from, to := refs, writes.spare
	for d := range digits {
		next, total := &starts[d], uint32(0)
		for value, count := range next {
			next[value], total = total, total+count
		}
		for _, r := range from {
			value := uint64(min(r.bits, end))
			if d > 0 {
				value = r.word >> (uint(d-1) * digitBits & 63)
			}
			to[next[value%values]] = r
			next[value%values]++
		}
		from, to = to, from
	}
	copy(refs, from)
}

// commonBits is the length of the longest common prefix of some writes and top, unless that is nil.
// It moves the writes on to the word with the next bit.
func (w *Window) commonBits(top *label, long keys, writes *group) int {
	for {
		refs := writes.refs
		first, shortest := refs[0].word, refs[0].bits
		differ := first ^ refs[len(refs)-1].word
		if top != nil {
			differ, shortest = differ|(top.word(long, writes.word)^first), min(shortest, top.bits)
		}
		if length := min(int(shortest), 64*writes.word+bits.LeadingZeros64(differ)); length < 64*(writes.word+1) {
			return length
		}
		writes.word++
		for i := range refs {
			refs[i].word = wordOf(w.keyAt(refs[i]), writes.word)
		}
		writes.sort()
	}
}

// labelOf returns that of the prefix whose length commonBits gave.
func (w *Window) labelOf(writes *group, length int, long *keys) label {
	if writes.word == 0 {
		return shortLabel(writes.refs[0].word, length)
	}
	return long.add(w.keyAt(writes.refs[0]), length)
}
