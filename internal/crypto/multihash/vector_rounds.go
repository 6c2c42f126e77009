//go:build goexperiment.simd && amd64

package multihash

// The functions of section 4.1.2 of FIPS 180-4.

func choice(x, y, z words) words   { return y.Xor(z).And(x).Xor(z) }
func majority(x, y, z words) words { return x.Xor(y).And(x.Xor(z)).Xor(x) }

func big0(x words) words {
	return x.RotateAllRight(2).Xor(x.RotateAllRight(13)).Xor(x.RotateAllRight(22))
}

func big1(x words) words {
	return x.RotateAllRight(6).Xor(x.RotateAllRight(11)).Xor(x.RotateAllRight(25))
}

// These two read their counts from memory. Constants would take two registers, and
// push the state out of the rest.

func (w *vectorWorkspace) small0(x words) words {
	return x.RotateAllRight(7).Xor(x.RotateAllRight(18)).Xor(x.AsUint32x16().ShiftRight(w.three).AsInt32x16())
}

func (w *vectorWorkspace) small1(x words) words {
	return x.RotateAllRight(17).Xor(x.RotateAllRight(19)).Xor(x.AsUint32x16().ShiftRight(w.ten).AsInt32x16())
}

// compress is section 6.2.2 of FIPS 180-4, for the block in w.schedule[:16].
//
// Eight rounds are written out, because the eight variables are then back under
// their own names and none has to move. Each round waits for the last, so it
// adds d early and takes it away again, which shortens the wait by one step, and it
// makes a later round's word meanwhile.
func (w *vectorWorkspace) compress(to, from *state) {
	a, b, c, d, e, f, g, h := from[0], from[1], from[2], from[3], from[4], from[5], from[6], from[7]
	// With an index in place of these slices, the compiler computes every address by itself.
	schedule, round := w.schedule[:], w.round[:]
	for ; len(schedule) > 16; schedule, round = schedule[8:], round[8:] {
		m, k := (*[24]words)(schedule), (*[8]words)(round)
		h = h.Add(k[0]).Add(m[0]).Add(d).Add(choice(e, f, g)).Add(big1(e))
		d, h = h, h.Sub(d).Add(majority(a, b, c)).Add(big0(a))
		m[16] = w.small0(m[1]).Add(m[0]).Add(m[9]).Add(w.small1(m[14]))
		g = g.Add(k[1]).Add(m[1]).Add(c).Add(choice(d, e, f)).Add(big1(d))
		c, g = g, g.Sub(c).Add(majority(h, a, b)).Add(big0(h))
		m[17] = w.small0(m[2]).Add(m[1]).Add(m[10]).Add(w.small1(m[15]))
		f = f.Add(k[2]).Add(m[2]).Add(b).Add(choice(c, d, e)).Add(big1(c))
		b, f = f, f.Sub(b).Add(majority(g, h, a)).Add(big0(g))
		m[18] = w.small0(m[3]).Add(m[2]).Add(m[11]).Add(w.small1(m[16]))
		e = e.Add(k[3]).Add(m[3]).Add(a).Add(choice(b, c, d)).Add(big1(b))
		a, e = e, e.Sub(a).Add(majority(f, g, h)).Add(big0(f))
		m[19] = w.small0(m[4]).Add(m[3]).Add(m[12]).Add(w.small1(m[17]))
		d = d.Add(k[4]).Add(m[4]).Add(h).Add(choice(a, b, c)).Add(big1(a))
		h, d = d, d.Sub(h).Add(majority(e, f, g)).Add(big0(e))
		m[20] = w.small0(m[5]).Add(m[4]).Add(m[13]).Add(w.small1(m[18]))
		c = c.Add(k[5]).Add(m[5]).Add(g).Add(choice(h, a, b)).Add(big1(h))
		g, c = c, c.Sub(g).Add(majority(d, e, f)).Add(big0(d))
		m[21] = w.small0(m[6]).Add(m[5]).Add(m[14]).Add(w.small1(m[19]))
		b = b.Add(k[6]).Add(m[6]).Add(f).Add(choice(g, h, a)).Add(big1(g))
		f, b = b, b.Sub(f).Add(majority(c, d, e)).Add(big0(c))
		m[22] = w.small0(m[7]).Add(m[6]).Add(m[15]).Add(w.small1(m[20]))
		a = a.Add(k[7]).Add(m[7]).Add(e).Add(choice(f, g, h)).Add(big1(f))
		e, a = a, a.Sub(e).Add(majority(b, c, d)).Add(big0(b))
		m[23] = w.small0(m[8]).Add(m[7]).Add(m[16]).Add(w.small1(m[21]))
	}
	for ; len(schedule) > 0; schedule, round = schedule[8:], round[8:] {
		m, k := (*[8]words)(schedule), (*[8]words)(round)
		h = h.Add(k[0]).Add(m[0]).Add(d).Add(choice(e, f, g)).Add(big1(e))
		d, h = h, h.Sub(d).Add(majority(a, b, c)).Add(big0(a))
		g = g.Add(k[1]).Add(m[1]).Add(c).Add(choice(d, e, f)).Add(big1(d))
		c, g = g, g.Sub(c).Add(majority(h, a, b)).Add(big0(h))
		f = f.Add(k[2]).Add(m[2]).Add(b).Add(choice(c, d, e)).Add(big1(c))
		b, f = f, f.Sub(b).Add(majority(g, h, a)).Add(big0(g))
		e = e.Add(k[3]).Add(m[3]).Add(a).Add(choice(b, c, d)).Add(big1(b))
		a, e = e, e.Sub(a).Add(majority(f, g, h)).Add(big0(f))
		d = d.Add(k[4]).Add(m[4]).Add(h).Add(choice(a, b, c)).Add(big1(a))
		h, d = d, d.Sub(h).Add(majority(e, f, g)).Add(big0(e))
		c = c.Add(k[5]).Add(m[5]).Add(g).Add(choice(h, a, b)).Add(big1(h))
		g, c = c, c.Sub(g).Add(majority(d, e, f)).Add(big0(d))
		b = b.Add(k[6]).Add(m[6]).Add(f).Add(choice(g, h, a)).Add(big1(g))
		f, b = b, b.Sub(f).Add(majority(c, d, e)).Add(big0(c))
		a = a.Add(k[7]).Add(m[7]).Add(e).Add(choice(f, g, h)).Add(big1(f))
		e, a = a, a.Sub(e).Add(majority(b, c, d)).Add(big0(b))
	}
	to[0], to[1], to[2], to[3] = a.Add(from[0]), b.Add(from[1]), c.Add(from[2]), d.Add(from[3])
	to[4], to[5], to[6], to[7] = e.Add(from[4]), f.Add(from[5]), g.Add(from[6]), h.Add(from[7])
}
