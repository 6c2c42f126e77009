//go:build goexperiment.simd && amd64

package multihash

import "simd/archsimd"

type four = archsimd.Uint32x4

// sumInPairs uses the processor's SHA instructions, as the standard library does.
// But each waits for the last, which leaves time for a second message.
func sumInPairs(g *group, blocks int) {
	k := derive()
	h, bigEndian := &k.initial256, archsimd.LoadInt8x16Slice(reversal[:])
	// The instructions keep the state as (f, e, b, a) and (h, g, d, c).
	upper, lower := archsimd.LoadUint32x4(&[4]uint32{h[5], h[4], h[1], h[0]}), archsimd.LoadUint32x4(&[4]uint32{h[7], h[6], h[3], h[2]})
	for lane := 0; lane < g.count; lane += 2 {
		state := [2][2]four{{upper, lower}, {upper, lower}}
		for b := range blocks {
			compressPair(&state, (*[block]byte)(g.rows[lane][b*block:]), (*[block]byte)(g.rows[lane+1][b*block:]), k)
		}
		for i, sum := range g.sums[lane:min(lane+2, g.count)] {
			upper, lower := state[i][0], state[i][1]
			upper.SelectFromPair(3, 2, 7, 6, lower).AsUint8x16().PermuteOrZero(bigEndian).StoreSlice(sum[:])
			upper.SelectFromPair(1, 0, 5, 4, lower).AsUint8x16().PermuteOrZero(bigEndian).StoreSlice(sum[16:])
		}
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
