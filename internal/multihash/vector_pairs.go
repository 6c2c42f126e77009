//go:build goexperiment.simd && amd64

package multihash

import (
	"bytes"
	"encoding/binary"
	"simd/archsimd"
	"slices"
	"sync"
	"unsafe"
)

type four = archsimd.Uint32x4

// A row holds a padded node, or the ends of a message.
type row [3 * block]byte

// sumInPairs uses the processor's SHA instructions, as the standard library does.
// But each waits for the last, which leaves time for a second message.
func (w *vectorWorkspace) sumInPairs(sums [][32]byte, prefix string, data []byte, messages []Extent, order []int32) {
	k := deriveForPairs()
	var start [block]byte
	copy(start[:], prefix)
	var padded [lanes + 1]paddedMessage
	for group := range slices.Chunk(order, lanes) {
		for lane, i := range group {
			padded[lane].set(&w.rows[lane], &start, len(prefix), data[int(messages[i].Start)-len(prefix):messages[i].End])
		}
		padded[len(group)].count = 0
		for lane := 0; lane < len(group); {
			partner := lane
			if padded[lane+1].count == padded[lane].count {
				partner++
			}
			var state pairState
			state.begin(k)
			for n, first := range padded[lane].blocks[:padded[lane].count] {
				compressPair(&state, first, padded[partner].blocks[n], k)
			}
			state.end(&sums[group[lane]], &sums[group[partner]], k)
			lane = partner + 1
		}
	}
}

// A paddedMessage says where its blocks are. Only those at its ends are copies.
type paddedMessage struct {
	count  int
	blocks [mostBlocks + 1]*fours
}

// The block that starts n bytes before the middle of ones has n bytes of those, and that of marker has the padding's first byte after n.
var ones, marker = [2 * block]byte(append(bytes.Repeat([]byte{0xff}, block), make([]byte, block)...)), [2 * block]byte{block: 0x80}

func blockAt(b []byte, at int) *fours { return foursOf((*[block]byte)(b[at : at+block])) }

// set takes a message whose first bytes are to be replaced by a prefix, and which has the capacity for a Margin. The copies go in spare.
func (m *paddedMessage) set(spare *row, prefix *[block]byte, prefixLength int, message []byte) {
	whole, rest := len(message)/block, len(message)%block
	m.count = blocksOf(len(message))
	for n := 1; n < m.count-1; n++ { // unlike whole, the count is that of the message before, and so is predicted
		m.blocks[n] = blockAt(message, n*block)
	}
	m.blocks[whole] = blockAt(message, whole*block)

	to, from, mask, over := blockAt(spare[:], 0), blockAt(message, 0), blockAt(ones[:], block-prefixLength), foursOf(prefix)
	to[0], to[1] = from[0].AndNot(mask[0]).Or(over[0]), from[1].AndNot(mask[1]).Or(over[1])
	to[2], to[3] = from[2].AndNot(mask[2]).Or(over[2]), from[3].AndNot(mask[3]).Or(over[3])
	m.blocks[0] = to

	to, from, mask, over = blockAt(spare[:], block), m.blocks[whole], blockAt(ones[:], block-rest), blockAt(marker[:], block-rest)
	to[0], to[1] = from[0].And(mask[0]).Or(over[0]), from[1].And(mask[1]).Or(over[1])
	to[2], to[3] = from[2].And(mask[2]).Or(over[2]), from[3].And(mask[3]).Or(over[3])
	m.blocks[whole], m.blocks[whole+1] = to, blockAt(spare[:], 2*block)
	*(*[block]byte)(spare[2*block:]) = [block]byte{}
	binary.BigEndian.PutUint64(spare[(1+m.count-whole)*block-8:], 8*uint64(len(message)))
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
	var state pairState
	state.begin(k)
	for at := 0; at < blocks*block; at += block {
		compressPair(&state, blockAt(firstRow, at), blockAt(secondRow, at), k)
	}
	state.end(first, second, k)
}

// A pairState is that of two messages.
type pairState [2][2]four

func (state *pairState) begin(k *pairConstants) {
	state[0][0], state[0][1], state[1][0], state[1][1] = k.upper, k.lower, k.upper, k.lower
}

func (state *pairState) end(first, second *[32]byte, k *pairConstants) {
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
func compressPair(state *pairState, first, second *fours, k *pairConstants) {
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
