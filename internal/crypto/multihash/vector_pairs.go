//go:build goexperiment.simd && amd64

package multihash

import (
	"simd/archsimd"
	"slices"
	"sync"
	"unsafe"
)

type four = archsimd.Uint32x4

// A row holds a padded message.
type row [(mostBlocks + 2) * block]byte

// sumInPairs uses the processor's SHA instructions, as the standard library does.
// But each waits for the last, which leaves time for a second message.
func (w *vectorWorkspace) sumInPairs(sums [][32]byte, prefix string, data []byte, messages []Extent, order []int32) {
	k := deriveForPairs()
	for i := range w.rows {
		copy(w.rows[i][:], prefix)
	}
	for group := range slices.Chunk(order, lanes) {
		var blocks [lanes + 1]int
		for lane, i := range group {
			row, length := w.rows[lane][:], int(messages[i].End-messages[i].Start)
			// By whole blocks, into the margin: a call of copy would branch on each length.
			for at := 0; at < length; at += block {
				from := int(messages[i].Start) + at
				copyBlock((*[block]byte)(row[len(prefix)+at:len(prefix)+at+block]), (*[block]byte)(data[from:from+block]))
			}
			blocks[lane] = pad(row, len(prefix)+length)
		}
		for lane := 0; lane < len(group); {
			partner := lane
			if blocks[lane+1] == blocks[lane] {
				partner++
			}
			sumRows(&sums[group[lane]], &sums[group[partner]], w.rows[lane][:], w.rows[partner][:], blocks[lane], k)
			lane = partner + 1
		}
	}
}

// parentsInPairs puts the next level of a tree in the first half of nodes.
func (w *vectorWorkspace) parentsInPairs(nodes [][32]byte) {
	k := deriveForPairs()
	for i := range w.rows {
		pad(w.rows[i][:], copy(w.rows[i][:], nodePrefix)+block)
	}
	for first := 0; first < len(nodes)/2; first += lanes {
		for lane := range w.rows {
			copyBlock((*[block]byte)(w.rows[lane][len(nodePrefix):]), pairAt(nodes, 2*(first+lane)))
		}
		for lane := 0; lane < lanes; lane += 2 {
			sumRows(&nodes[first+lane], &nodes[first+lane+1], w.rows[lane][:], w.rows[lane+1][:], 2, k)
		}
	}
}

// fours are a block's words.
type fours = [block / 16]four

func foursOf(b *[block]byte) *fours { return (*fours)(unsafe.Pointer(b)) }

func copyBlock(to, from *[block]byte) {
	t, f := foursOf(to), foursOf(from)
	t[0], t[1], t[2], t[3] = f[0], f[1], f[2], f[3]
}

// pairConstants are fields, since the compiler moves a call that loads a vector out of its place.
type pairConstants struct {
	// The instructions keep the state as (f, e, b, a) and (h, g, d, c).
	upper, lower four
	round        [rounds256 / 16]fours
	bigEndian    archsimd.Int8x16
}

var deriveForPairs = sync.OnceValue(func() *pairConstants {
	k, c := derive(), &pairConstants{bigEndian: archsimd.LoadInt8x16Slice(reversal[:])}
	left, right := archsimd.LoadUint32x4Slice(k.initial256[:]), archsimd.LoadUint32x4Slice(k.initial256[4:])
	c.upper, c.lower = right.SelectFromPair(1, 0, 5, 4, left), right.SelectFromPair(3, 2, 7, 6, left)
	for i := range rounds256 / 4 {
		c.round[i/4][i%4] = archsimd.LoadUint32x4Slice(k.round256[4*i:])
	}
	return c
})

func sumRows(first, second *[32]byte, firstRow, secondRow []byte, blocks int, k *pairConstants) {
	var state [2][2]four
	state[0][0], state[0][1], state[1][0], state[1][1] = k.upper, k.lower, k.upper, k.lower
	for at := 0; at < blocks*block; at += block {
		compressPair(&state, foursOf((*[block]byte)(firstRow[at:at+block])), foursOf((*[block]byte)(secondRow[at:at+block])), k)
	}
	k.swapped(state[0][0].SelectFromPair(3, 2, 7, 6, state[0][1])).AsUint8x16().StoreSlice(first[:])
	k.swapped(state[0][0].SelectFromPair(1, 0, 5, 4, state[0][1])).AsUint8x16().StoreSlice(first[16:])
	k.swapped(state[1][0].SelectFromPair(3, 2, 7, 6, state[1][1])).AsUint8x16().StoreSlice(second[:])
	k.swapped(state[1][0].SelectFromPair(1, 0, 5, 4, state[1][1])).AsUint8x16().StoreSlice(second[16:])
}

// swapped turns big-endian words into the processor's, and back.
func (k *pairConstants) swapped(words four) four {
	return words.AsUint8x16().PermuteOrZero(k.bigEndian).AsUint32x4()
}

// compressPair has no helpers in its loop. The compiler orders instructions by their place in the source,
// so those of an inlined function would move together, and overflow its 15 registers.
func compressPair(state *[2][2]four, first, second *fours, k *pairConstants) {
	a0, b0, c0, d0 := k.swapped(first[0]), k.swapped(first[1]), k.swapped(first[2]), k.swapped(first[3])
	a1, b1, c1, d1 := k.swapped(second[0]), k.swapped(second[1]), k.swapped(second[2]), k.swapped(second[3])
	upper0, lower0, upper1, lower1 := state[0][0], state[0][1], state[1][0], state[1][1]
	// Sixteen rounds are written out, so that no word has to move to another register.
	for i := 0; ; i++ {
		round := &k.round[i]
		w := a0.Add(round[0])
		lower0 = lower0.SHA256TwoRounds(upper0, w)
		upper0 = upper0.SHA256TwoRounds(lower0, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = a1.Add(round[0])
		lower1 = lower1.SHA256TwoRounds(upper1, w)
		upper1 = upper1.SHA256TwoRounds(lower1, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = b0.Add(round[1])
		lower0 = lower0.SHA256TwoRounds(upper0, w)
		upper0 = upper0.SHA256TwoRounds(lower0, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = b1.Add(round[1])
		lower1 = lower1.SHA256TwoRounds(upper1, w)
		upper1 = upper1.SHA256TwoRounds(lower1, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = c0.Add(round[2])
		lower0 = lower0.SHA256TwoRounds(upper0, w)
		upper0 = upper0.SHA256TwoRounds(lower0, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = c1.Add(round[2])
		lower1 = lower1.SHA256TwoRounds(upper1, w)
		upper1 = upper1.SHA256TwoRounds(lower1, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = d0.Add(round[3])
		lower0 = lower0.SHA256TwoRounds(upper0, w)
		upper0 = upper0.SHA256TwoRounds(lower0, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		w = d1.Add(round[3])
		lower1 = lower1.SHA256TwoRounds(upper1, w)
		upper1 = upper1.SHA256TwoRounds(lower1, w.AsUint64x2().InterleaveHi(w.AsUint64x2()).AsUint32x4())
		if i == len(k.round)-1 {
			break
		}
		a0 = a0.SHA256Message1(b0).Add(d0.AsUint8x16().ConcatShiftBytesRight(4, c0.AsUint8x16()).AsUint32x4()).SHA256Message2(d0)
		a1 = a1.SHA256Message1(b1).Add(d1.AsUint8x16().ConcatShiftBytesRight(4, c1.AsUint8x16()).AsUint32x4()).SHA256Message2(d1)
		b0 = b0.SHA256Message1(c0).Add(a0.AsUint8x16().ConcatShiftBytesRight(4, d0.AsUint8x16()).AsUint32x4()).SHA256Message2(a0)
		b1 = b1.SHA256Message1(c1).Add(a1.AsUint8x16().ConcatShiftBytesRight(4, d1.AsUint8x16()).AsUint32x4()).SHA256Message2(a1)
		c0 = c0.SHA256Message1(d0).Add(b0.AsUint8x16().ConcatShiftBytesRight(4, a0.AsUint8x16()).AsUint32x4()).SHA256Message2(b0)
		c1 = c1.SHA256Message1(d1).Add(b1.AsUint8x16().ConcatShiftBytesRight(4, a1.AsUint8x16()).AsUint32x4()).SHA256Message2(b1)
		d0 = d0.SHA256Message1(a0).Add(c0.AsUint8x16().ConcatShiftBytesRight(4, b0.AsUint8x16()).AsUint32x4()).SHA256Message2(c0)
		d1 = d1.SHA256Message1(a1).Add(c1.AsUint8x16().ConcatShiftBytesRight(4, b1.AsUint8x16()).AsUint32x4()).SHA256Message2(c1)
	}
	state[0][0], state[0][1] = state[0][0].Add(upper0), state[0][1].Add(lower0)
	state[1][0], state[1][1] = state[1][0].Add(upper1), state[1][1].Add(lower1)
}
