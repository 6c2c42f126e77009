//go:build goexperiment.simd && amd64

package multihash

import "simd/archsimd"

const rounds256 = 64

// words holds one word of each of sixteen messages. It is signed because only then
// does the compiler fuse logical operations on three values into one instruction.
type words = archsimd.Int32x16

type vectorWorkspace struct {
	schedule       [rounds256]words
	state, scratch [lanes]words // only the first eight of state count
}

var (
	lowHalves  = [lanes]uint32{0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23}
	highHalves = [lanes]uint32{8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31}
	reversal   = func() (r [block]int8) {
		for i := range r {
			r[i] = int8(i%16 ^ 3)
		}
		return r
	}()
)

func (w *vectorWorkspace) sumAbreast(g *group, blocks int) {
	k := derive()
	for i, v := range k.initial256 {
		w.state[i] = archsimd.BroadcastInt32x16(int32(v))
	}
	first := (*[lanes]words)(w.schedule[:])
	for b := range blocks {
		bigEndian := archsimd.LoadInt8x64(&reversal)
		for lane := range first {
			first[lane] = archsimd.LoadUint8x64Slice(g.rows[lane][b*block:]).PermuteOrZeroGrouped(bigEndian).AsInt32x16()
		}
		w.transpose(first)
		w.compress(k)
	}
	w.transpose(&w.state)
	bigEndian := archsimd.LoadInt8x64(&reversal)
	for lane, sum := range g.sums[:g.count] {
		w.state[lane].AsUint8x64().PermuteOrZeroGrouped(bigEndian).GetLo().Store(sum)
	}
	archsimd.ClearAVXUpperBits()
}

// transpose swaps rows and columns: four perfect shuffles do that to 256 values.
func (w *vectorWorkspace) transpose(rows *[lanes]words) {
	shuffleTwice(&w.scratch, rows)
	shuffleTwice(rows, &w.scratch)
}

func shuffleTwice(to, from *[lanes]words) {
	low, high := archsimd.LoadUint32x16(&lowHalves), archsimd.LoadUint32x16(&highHalves)
	for i := range 4 {
		a, b, c, d := from[i], from[i+4], from[i+8], from[i+12]
		a, b, c, d = a.ConcatPermute(c, low), a.ConcatPermute(c, high), b.ConcatPermute(d, low), b.ConcatPermute(d, high)
		to[4*i], to[4*i+1] = a.ConcatPermute(c, low), a.ConcatPermute(c, high)
		to[4*i+2], to[4*i+3] = b.ConcatPermute(d, low), b.ConcatPermute(d, high)
	}
}

// compress is section 6.2.2 of FIPS 180-4, for a block that is in schedule[:16].
// Each round waits for the last, so it also makes a later round's word meanwhile.
func (w *vectorWorkspace) compress(k *constants) {
	s, m := &w.state, &w.schedule
	three, ten := archsimd.BroadcastUint32x16(3), archsimd.BroadcastUint32x16(10)
	a, b, c, d, e, f, g, h := s[0], s[1], s[2], s[3], s[4], s[5], s[6], s[7]
	for t := range rounds256 {
		if t < rounds256-16 {
			x, y := m[t+1], m[t+14]
			s0 := x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.AsUint32x16().ShiftRight(three).AsInt32x16())
			s1 := y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.AsUint32x16().ShiftRight(ten).AsInt32x16())
			m[t+16] = s0.Add(m[t]).Add(m[t+9]).Add(s1)
		}
		choice, majority := f.Xor(g).And(e).Xor(g), a.Xor(b).And(a.Xor(c)).Xor(a)
		t1 := archsimd.BroadcastInt32x16(int32(k.round256[t])).Add(m[t]).Add(h).Add(choice).
			Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		t2 := a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22)).Add(majority)
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	s[0], s[1], s[2], s[3] = a.Add(s[0]), b.Add(s[1]), c.Add(s[2]), d.Add(s[3])
	s[4], s[5], s[6], s[7] = e.Add(s[4]), f.Add(s[5]), g.Add(s[6]), h.Add(s[7])
}
