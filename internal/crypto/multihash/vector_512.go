//go:build goexperiment.simd && amd64

package multihash

import "simd/archsimd"

const (
	lanes512  = 8
	rounds512 = 80
)

// longs are one word of SHA-512 in each lane. The compiler fuses logical operations
// only on signed vectors.
type longs = archsimd.Int64x8

type workspace512 struct {
	schedule, round [rounds512]longs
	initial, state  [8]longs
	reversal        archsimd.Int8x64 // of each word's bytes
	low, high       archsimd.Uint64x8
	// The compiler would make a constant count anew for every unsigned right shift.
	six, seven archsimd.Uint64x8
	narrow     narrowWorkspace512
	ready      bool
}

func (w *workspace512) prepare() {
	k := derive()
	for i := range w.round {
		w.round[i] = archsimd.BroadcastInt64x8(int64(k.round[i]))
	}
	var low, high [lanes512]uint64
	for i := range uint64(lanes512) {
		w.initial[i] = archsimd.BroadcastInt64x8(int64(k.initial[i]))
		low[i], high[i] = i/2+i%2*8, 4+i/2+i%2*8
	}
	var reversal [64]int8
	for i := range reversal {
		reversal[i] = int8(i%16 ^ 7)
	}
	w.reversal, w.low, w.high = archsimd.LoadInt8x64(&reversal), archsimd.LoadUint64x8(&low), archsimd.LoadUint64x8(&high)
	w.six, w.seven = archsimd.BroadcastUint64x8(6), archsimd.BroadcastUint64x8(7)
	// The padding never changes: a one bit, zeros, and the length.
	w.schedule[12], w.schedule[15] = archsimd.BroadcastInt64x8(-1<<63), archsimd.BroadcastInt64x8(8*int64(len(Message{})))
	w.ready = true
}

// sumVectors hashes the messages that make whole groups of eight.
func (w *workspace512) sumVectors(sums [][64]byte, messages []Message) (done int) {
	if !hasAVX2 {
		return 0
	}
	if !wide {
		return w.narrow.sumVectors(sums, messages)
	}
	if !w.ready {
		w.prepare()
	}
	for ; done+lanes512 <= len(messages); done += lanes512 {
		group, out := (*[lanes512]Message)(messages[done:]), (*[lanes512][64]byte)(sums[done:])
		// Words 0 to 7, and then words 4 to 11.
		for first := 0; first <= 4; first += 4 {
			for lane := range group {
				w.state[lane] = archsimd.LoadUint8x64Slice(group[lane][8*first:]).PermuteOrZeroGrouped(w.reversal).AsInt64x8()
			}
			w.transpose((*[8]longs)(w.schedule[first:]), &w.state)
		}
		w.compress()
		w.transpose(&w.state, &w.state)
		for lane := range out {
			w.state[lane].AsUint8x64().PermuteOrZeroGrouped(w.reversal).Store(&out[lane])
		}
	}
	archsimd.ClearAVXUpperBits()
	return done
}

// transpose swaps rows and columns: three perfect shuffles do that to 64 values.
func (w *workspace512) transpose(to, from *[8]longs) {
	low, high := w.low, w.high
	a, b, c, d, e, f, g, h := from[0], from[1], from[2], from[3], from[4], from[5], from[6], from[7]
	for range 3 {
		a, b, c, d, e, f, g, h = a.ConcatPermute(e, low), a.ConcatPermute(e, high), b.ConcatPermute(f, low), b.ConcatPermute(f, high),
			c.ConcatPermute(g, low), c.ConcatPermute(g, high), d.ConcatPermute(h, low), d.ConcatPermute(h, high)
	}
	to[0], to[1], to[2], to[3], to[4], to[5], to[6], to[7] = a, b, c, d, e, f, g, h
}

// The functions of section 4.1.3 of FIPS 180-4.

func longChoice(x, y, z longs) longs   { return y.Xor(z).And(x).Xor(z) }
func longMajority(x, y, z longs) longs { return x.Xor(y).And(x.Xor(z)).Xor(x) }

func longBig0(x longs) longs {
	return x.RotateAllRight(28).Xor(x.RotateAllRight(34)).Xor(x.RotateAllRight(39))
}

func longBig1(x longs) longs {
	return x.RotateAllRight(14).Xor(x.RotateAllRight(18)).Xor(x.RotateAllRight(41))
}

func longSmall0(x longs, seven archsimd.Uint64x8) longs {
	return x.RotateAllRight(1).Xor(x.RotateAllRight(8)).Xor(x.AsUint64x8().ShiftRight(seven).AsInt64x8())
}

func longSmall1(x longs, six archsimd.Uint64x8) longs {
	return x.RotateAllRight(19).Xor(x.RotateAllRight(61)).Xor(x.AsUint64x8().ShiftRight(six).AsInt64x8())
}

// compress is section 6.4.2 of FIPS 180-4 for a first block, in w.schedule[:16]. Its
// rounds are written out for the same reasons as those of SHA-256.
func (w *workspace512) compress() {
	from, to := &w.initial, &w.state
	a, b, c, d, e, f, g, h := from[0], from[1], from[2], from[3], from[4], from[5], from[6], from[7]
	schedule, round := w.schedule[:], w.round[:]
	for ; len(schedule) > 16; schedule, round = schedule[8:], round[8:] {
		m, k := (*[24]longs)(schedule), (*[8]longs)(round)
		m[16] = longSmall0(m[1], w.seven).Add(m[0]).Add(m[9]).Add(longSmall1(m[14], w.six))
		h = h.Add(k[0].Add(m[0])).Add(longChoice(e, f, g)).Add(longBig1(e))
		d, h = d.Add(h), h.Add(longMajority(a, b, c).Add(longBig0(a)))
		m[17] = longSmall0(m[2], w.seven).Add(m[1]).Add(m[10]).Add(longSmall1(m[15], w.six))
		g = g.Add(k[1].Add(m[1])).Add(longChoice(d, e, f)).Add(longBig1(d))
		c, g = c.Add(g), g.Add(longMajority(h, a, b).Add(longBig0(h)))
		m[18] = longSmall0(m[3], w.seven).Add(m[2]).Add(m[11]).Add(longSmall1(m[16], w.six))
		f = f.Add(k[2].Add(m[2])).Add(longChoice(c, d, e)).Add(longBig1(c))
		b, f = b.Add(f), f.Add(longMajority(g, h, a).Add(longBig0(g)))
		m[19] = longSmall0(m[4], w.seven).Add(m[3]).Add(m[12]).Add(longSmall1(m[17], w.six))
		e = e.Add(k[3].Add(m[3])).Add(longChoice(b, c, d)).Add(longBig1(b))
		a, e = a.Add(e), e.Add(longMajority(f, g, h).Add(longBig0(f)))
		m[20] = longSmall0(m[5], w.seven).Add(m[4]).Add(m[13]).Add(longSmall1(m[18], w.six))
		d = d.Add(k[4].Add(m[4])).Add(longChoice(a, b, c)).Add(longBig1(a))
		h, d = h.Add(d), d.Add(longMajority(e, f, g).Add(longBig0(e)))
		m[21] = longSmall0(m[6], w.seven).Add(m[5]).Add(m[14]).Add(longSmall1(m[19], w.six))
		c = c.Add(k[5].Add(m[5])).Add(longChoice(h, a, b)).Add(longBig1(h))
		g, c = g.Add(c), c.Add(longMajority(d, e, f).Add(longBig0(d)))
		m[22] = longSmall0(m[7], w.seven).Add(m[6]).Add(m[15]).Add(longSmall1(m[20], w.six))
		b = b.Add(k[6].Add(m[6])).Add(longChoice(g, h, a)).Add(longBig1(g))
		f, b = f.Add(b), b.Add(longMajority(c, d, e).Add(longBig0(c)))
		m[23] = longSmall0(m[8], w.seven).Add(m[7]).Add(m[16]).Add(longSmall1(m[21], w.six))
		a = a.Add(k[7].Add(m[7])).Add(longChoice(f, g, h)).Add(longBig1(f))
		e, a = e.Add(a), a.Add(longMajority(b, c, d).Add(longBig0(b)))
	}
	for ; len(schedule) > 0; schedule, round = schedule[8:], round[8:] {
		m, k := (*[8]longs)(schedule), (*[8]longs)(round)
		h = h.Add(k[0].Add(m[0])).Add(longChoice(e, f, g)).Add(longBig1(e))
		d, h = d.Add(h), h.Add(longMajority(a, b, c).Add(longBig0(a)))
		g = g.Add(k[1].Add(m[1])).Add(longChoice(d, e, f)).Add(longBig1(d))
		c, g = c.Add(g), g.Add(longMajority(h, a, b).Add(longBig0(h)))
		f = f.Add(k[2].Add(m[2])).Add(longChoice(c, d, e)).Add(longBig1(c))
		b, f = b.Add(f), f.Add(longMajority(g, h, a).Add(longBig0(g)))
		e = e.Add(k[3].Add(m[3])).Add(longChoice(b, c, d)).Add(longBig1(b))
		a, e = a.Add(e), e.Add(longMajority(f, g, h).Add(longBig0(f)))
		d = d.Add(k[4].Add(m[4])).Add(longChoice(a, b, c)).Add(longBig1(a))
		h, d = h.Add(d), d.Add(longMajority(e, f, g).Add(longBig0(e)))
		c = c.Add(k[5].Add(m[5])).Add(longChoice(h, a, b)).Add(longBig1(h))
		g, c = g.Add(c), c.Add(longMajority(d, e, f).Add(longBig0(d)))
		b = b.Add(k[6].Add(m[6])).Add(longChoice(g, h, a)).Add(longBig1(g))
		f, b = f.Add(b), b.Add(longMajority(c, d, e).Add(longBig0(c)))
		a = a.Add(k[7].Add(m[7])).Add(longChoice(f, g, h)).Add(longBig1(f))
		e, a = e.Add(a), a.Add(longMajority(b, c, d).Add(longBig0(b)))
	}
	to[0], to[1], to[2], to[3] = a.Add(from[0]), b.Add(from[1]), c.Add(from[2]), d.Add(from[3])
	to[4], to[5], to[6], to[7] = e.Add(from[4]), f.Add(from[5]), g.Add(from[6]), h.Add(from[7])
}
