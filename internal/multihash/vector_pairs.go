//go:build goexperiment.simd && amd64

package multihash

import (
	"encoding/binary"
	"simd/archsimd"
)

type four = archsimd.Uint32x4

// sumInPairs uses the processor's SHA instructions, as the standard library does.
// But each waits for the last, which leaves time for a second message.
func (w *vectorWorkspace) sumInPairs(sums [][32]byte, prefix string, data []byte, messages []Extent, order []int32) {
	k := derive()
	copy(w.rows[0][:], prefix)
	copy(w.rows[1][:], prefix)
	for len(order) > 0 {
		i, j := order[0], order[min(1, len(order)-1)]
		blocks := w.fillRow(0, len(prefix), data[messages[i].Start:messages[i].End])
		if w.fillRow(1, len(prefix), data[messages[j].Start:messages[j].End]) == blocks {
			w.sumRows(&sums[i], &sums[j], blocks, k)
			order = order[min(2, len(order)):]
		} else {
			w.sumRows(&sums[i], new([32]byte), blocks, k)
			order = order[1:]
		}
	}
}

// parentsInPairs puts the next level of a tree in the first half of nodes.
func (w *vectorWorkspace) parentsInPairs(nodes [][32]byte) {
	k := derive()
	for i := range w.rows {
		copy(w.rows[i][:], nodePrefix)
		w.fillRow(i, len(nodePrefix), pairAt(nodes, 0)[:])
	}
	for i := 0; i < len(nodes); i += 4 {
		*(*[block]byte)(w.rows[0][len(nodePrefix):]) = *pairAt(nodes, i)
		*(*[block]byte)(w.rows[1][len(nodePrefix):]) = *pairAt(nodes, i+2)
		w.sumRows(&nodes[i/2], &nodes[i/2+1], 2, k)
	}
}

// fillRow puts data and its padding after a row's prefix, and returns its length in blocks.
func (w *vectorWorkspace) fillRow(i, prefixLen int, data []byte) (blocks int) {
	row := &w.rows[i]
	length := prefixLen + copy(row[prefixLen:], data)
	blocks = blocksOf(length)
	*(*[block]byte)(row[length+1:]) = [block]byte{} // the row has a spare block for this
	row[length] = 0x80
	binary.BigEndian.PutUint64(row[blocks*block-8:], 8*uint64(length))
	return blocks
}

func (w *vectorWorkspace) sumRows(first, second *[32]byte, blocks int, k *constants) {
	h, bigEndian := &k.initial256, archsimd.LoadInt8x16Slice(reversal[:])
	// The instructions keep the state as (f, e, b, a) and (h, g, d, c).
	left, right := archsimd.LoadUint32x4Slice(h[:]), archsimd.LoadUint32x4Slice(h[4:])
	upper, lower := right.SelectFromPair(1, 0, 5, 4, left), right.SelectFromPair(3, 2, 7, 6, left)
	state := [2][2]four{{upper, lower}, {upper, lower}}
	for b := range blocks {
		compressPair(&state, (*[block]byte)(w.rows[0][b*block:]), (*[block]byte)(w.rows[1][b*block:]), k)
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
	for t := 0; t < rounds256; t += 4 {
		constants := (*[4]uint32)(k.round256[t:])
		upper0, lower0 = fourRounds(upper0, lower0, a0.Add(archsimd.LoadUint32x4(constants)))
		upper1, lower1 = fourRounds(upper1, lower1, a1.Add(archsimd.LoadUint32x4(constants)))
		if t < rounds256-16 {
			a0, a1 = nextWords(a0, b0, c0, d0), nextWords(a1, b1, c1, d1)
		}
		a0, b0, c0, d0, a1, b1, c1, d1 = b0, c0, d0, a0, b1, c1, d1, a1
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
