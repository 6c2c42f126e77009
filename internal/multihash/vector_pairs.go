//go:build goexperiment.simd && amd64

package multihash

import (
	"simd/archsimd"
	"slices"
)

type four = archsimd.Uint32x4

// A row holds a padded message.
type row [(mostBlocks + 2) * block]byte

// sumInPairs uses the processor's SHA instructions, as the standard library does.
// But each waits for the last, which leaves time for a second message.
func (w *vectorWorkspace) sumInPairs(sums [][32]byte, prefix string, data []byte, messages []Extent, order []int32) {
	k := derive()
	for i := range w.rows {
		copy(w.rows[i][:], prefix)
	}
	for group := range slices.Chunk(order, lanes) {
		var blocks [lanes + 1]int
		for lane, i := range group {
			row := w.rows[lane][:]
			blocks[lane] = pad(row, len(prefix)+copy(row[len(prefix):], data[messages[i].Start:messages[i].End]))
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
	k := derive()
	for i := range w.rows {
		pad(w.rows[i][:], copy(w.rows[i][:], nodePrefix)+block)
	}
	for first := 0; first < len(nodes)/2; first += lanes {
		for lane := range w.rows {
			copy(w.rows[lane][len(nodePrefix):], pairAt(nodes, 2*(first+lane))[:])
		}
		for lane := 0; lane < lanes; lane += 2 {
			sumRows(&nodes[first+lane], &nodes[first+lane+1], w.rows[lane][:], w.rows[lane+1][:], 2, k)
		}
	}
}

func sumRows(first, second *[32]byte, firstRow, secondRow []byte, blocks int, k *constants) {
	h, bigEndian := &k.initial256, archsimd.LoadInt8x16Slice(reversal[:])
	// The instructions keep the state as (f, e, b, a) and (h, g, d, c).
	left, right := archsimd.LoadUint32x4Slice(h[:]), archsimd.LoadUint32x4Slice(h[4:])
	upper, lower := right.SelectFromPair(1, 0, 5, 4, left), right.SelectFromPair(3, 2, 7, 6, left)
	state := [2][2]four{{upper, lower}, {upper, lower}}
	for b := range blocks {
		compressPair(&state, (*[block]byte)(firstRow[b*block:]), (*[block]byte)(secondRow[b*block:]), k)
	}
	for i, sum := range [...]*[32]byte{first, second} {
		upper, lower := state[i][0], state[i][1]
		upper.SelectFromPair(3, 2, 7, 6, lower).AsUint8x16().PermuteOrZero(bigEndian).StoreSlice(sum[:])
		upper.SelectFromPair(1, 0, 5, 4, lower).AsUint8x16().PermuteOrZero(bigEndian).StoreSlice(sum[16:])
	}
}

func compressPair(state *[2][2]four, first, second *[block]byte, k *constants) {
	a0, b0, c0, d0 := swapped(first[0:]), swapped(first[16:]), swapped(first[32:]), swapped(first[48:])
	a1, b1, c1, d1 := swapped(second[0:]), swapped(second[16:]), swapped(second[32:]), swapped(second[48:])
	upper0, lower0, upper1, lower1 := state[0][0], state[0][1], state[1][0], state[1][1]
	// Sixteen rounds are written out, so that no word has to move to another register.
	for round := k.round256[:rounds256]; len(round) >= 16; round = round[16:] {
		upper0, lower0 = fourRounds(upper0, lower0, a0.Add(archsimd.LoadUint32x4Slice(round[0:16])))
		upper1, lower1 = fourRounds(upper1, lower1, a1.Add(archsimd.LoadUint32x4Slice(round[0:16])))
		upper0, lower0 = fourRounds(upper0, lower0, b0.Add(archsimd.LoadUint32x4Slice(round[4:16])))
		upper1, lower1 = fourRounds(upper1, lower1, b1.Add(archsimd.LoadUint32x4Slice(round[4:16])))
		if len(round) > 16 {
			a0, a1 = nextWords(a0, b0, c0, d0), nextWords(a1, b1, c1, d1)
			b0, b1 = nextWords(b0, c0, d0, a0), nextWords(b1, c1, d1, a1)
		}
		upper0, lower0 = fourRounds(upper0, lower0, c0.Add(archsimd.LoadUint32x4Slice(round[8:16])))
		upper1, lower1 = fourRounds(upper1, lower1, c1.Add(archsimd.LoadUint32x4Slice(round[8:16])))
		upper0, lower0 = fourRounds(upper0, lower0, d0.Add(archsimd.LoadUint32x4Slice(round[12:16])))
		upper1, lower1 = fourRounds(upper1, lower1, d1.Add(archsimd.LoadUint32x4Slice(round[12:16])))
		if len(round) > 16 {
			c0, c1 = nextWords(c0, d0, a0, b0), nextWords(c1, d1, a1, b1)
			d0, d1 = nextWords(d0, a0, b0, c0), nextWords(d1, a1, b1, c1)
		}
	}
	state[0][0], state[0][1] = state[0][0].Add(upper0), state[0][1].Add(lower0)
	state[1][0], state[1][1] = state[1][0].Add(upper1), state[1][1].Add(lower1)
}

func fourRounds(upper, lower, words four) (four, four) {
	lower = lower.SHA256TwoRounds(upper, words)
	return upper.SHA256TwoRounds(lower, words.PermuteScalars(2, 3, 0, 1)), lower
}

// nextWords extends the schedule, given its last sixteen words.
func nextWords(a, b, c, d four) four {
	return a.SHA256Message1(b).Add(d.AsUint8x16().ConcatShiftBytesRight(4, c.AsUint8x16()).AsUint32x4()).SHA256Message2(d)
}

// swapped reads four big-endian words.
func swapped(b []byte) four {
	return archsimd.LoadUint8x16Slice(b).PermuteOrZero(archsimd.LoadInt8x16Slice(reversal[:])).AsUint32x4()
}
