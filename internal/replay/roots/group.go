package roots

import "math/bits"

// A group is the writes to one subtree. Those to one key are in order.
type group struct {
	// spare is as long as refs, and is the group's to overwrite.
	refs, spare []ref
	// word says which eight bytes of its key each ref has. The keys agree before those.
	word int
	// shortest is the length of the shortest key, once commonBits has seen them.
	shortest int
}

// split divides writes whose common prefix has this length into those to that very key, and those to each side.
func (writes *group) split(length int) (own []ref, sides [2]group) {
	refs, spare, shift := writes.refs, writes.spare, uint(63-length%64)
	if writes.shortest == length {
		owned, others := 0, 0
		for _, r := range refs {
			isOwn := oneIf(int(r.bits) == length)
			spare[owned], refs[others] = r, r
			owned, others = owned+isOwn, others+1-isOwn
		}
		own, refs, spare = spare[:owned], refs[:others], spare[owned:]
	}
	// The bit is random, so nothing branches on it: each write goes to both sides, and one keeps it.
	low, high := 0, 0
	for _, r := range refs {
		bit := int(r.word >> (shift & 63) & 1)
		spare[low], refs[high] = r, r
		low, high = low+1-bit, high+bit
	}
	sides[0] = group{refs: spare[:low], spare: refs[high:], word: writes.word}
	sides[1] = group{refs: refs[:high], spare: spare[low:], word: writes.word}
	return own, sides
}

// commonBits is the length of the longest common prefix of some writes and top, unless that is nil.
// It moves the writes on to the word with the next bit.
func (w *Window) commonBits(top *label, long keys, writes *group) int {
	for {
		refs := writes.refs
		first, shortest := refs[0].word, refs[0].bits
		var differ uint64
		if top != nil {
			differ, shortest = top.word(long, writes.word)^first, min(shortest, top.bits)
		}
		for i := range refs {
			differ, shortest = differ|(refs[i].word^first), min(shortest, refs[i].bits)
		}
		if length := min(int(shortest), 64*writes.word+bits.LeadingZeros64(differ)); length < 64*(writes.word+1) {
			writes.shortest = int(shortest)
			return length
		}
		writes.word++
		for i := range refs {
			refs[i].word = wordOf(w.keyAt(refs[i]), writes.word)
		}
	}
}

// labelOf returns that of the prefix whose length commonBits gave.
func (w *Window) labelOf(writes *group, length int, long *keys) label {
	if writes.word == 0 {
		return shortLabel(writes.refs[0].word, length)
	}
	return long.add(w.keyAt(writes.refs[0]), length)
}
