//go:build goexperiment.simd && amd64

package multihash

import "simd/archsimd"

const narrowLanes = 4

// quads are one word of SHA-512 in each of AVX2's four lanes.
type quads = archsimd.Uint64x4

var hasAVX2 = archsimd.X86.AVX2()

// A narrowRound has all that belongs to one round, so that one pointer reaches it and its neighbours.
// The state is the a and the e of the last four rounds: with the counts for shifting, it would not fit the registers.
type narrowRound struct{ a, e, word, constant quads }

// before is how many narrowRounds hold only the initial state.
const before = 4

type narrowWorkspace512 struct {
	rounds   [before + rounds512]narrowRound
	by       [64]quads // shift counts, as in workspace512
	reversal archsimd.Int8x32
	rotation archsimd.Int8x32 // of each word, right by a byte
	ready    bool
}

func (w *narrowWorkspace512) prepare() {
	k := derive()
	var reversal, rotation [32]int8
	for i := range reversal {
		reversal[i], rotation[i] = int8(i%16^7), int8(i&8+(i+1)%8)
	}
	w.reversal, w.rotation = archsimd.LoadInt8x32(&reversal), archsimd.LoadInt8x32(&rotation)
	all := archsimd.BroadcastUint64x4
	for n := range w.by {
		w.by[n] = all(uint64(n))
	}
	for i := range before {
		w.rounds[i].a, w.rounds[i].e = all(k.initial[3-i]), all(k.initial[7-i])
	}
	for i, constant := range k.round {
		w.rounds[before+i].constant = all(constant)
	}
	w.rounds[before+12].word, w.rounds[before+15].word = all(1<<63), all(8*uint64(len(Message{})))
	w.ready = true
}

// sumVectors hashes the messages that make whole groups of four.
func (w *narrowWorkspace512) sumVectors(sums [][64]byte, messages []Message) (done int) {
	if !w.ready {
		w.prepare()
	}
	first, last := (*[before]narrowRound)(w.rounds[:]), (*[before]narrowRound)(w.rounds[rounds512:])
	for ; done+narrowLanes <= len(messages); done += narrowLanes {
		group, out := (*[narrowLanes]Message)(messages[done:]), (*[narrowLanes][64]byte)(sums[done:])
		for i := 0; i < len(Message{})/8; i += 4 {
			r := (*[4]narrowRound)(w.rounds[before+i:])
			r[0].word, r[1].word, r[2].word, r[3].word = w.turn(quadsAt(&group[0], i), quadsAt(&group[1], i), quadsAt(&group[2], i), quadsAt(&group[3], i))
		}
		w.compress()
		w.store(out, 0, last[3].a.Add(first[3].a), last[2].a.Add(first[2].a), last[1].a.Add(first[1].a), last[0].a.Add(first[0].a))
		w.store(out, 32, last[3].e.Add(first[3].e), last[2].e.Add(first[2].e), last[1].e.Add(first[1].e), last[0].e.Add(first[0].e))
	}
	archsimd.ClearAVXUpperBits()
	return done
}

func quadsAt(m *Message, word int) quads { return archsimd.LoadUint8x32Slice(m[8*word:]).AsUint64x4() }

func (w *narrowWorkspace512) store(out *[narrowLanes][64]byte, at int, a, b, c, d quads) {
	a, b, c, d = w.turn(a, b, c, d)
	a.AsUint8x32().StoreSlice(out[0][at:])
	b.AsUint8x32().StoreSlice(out[1][at:])
	c.AsUint8x32().StoreSlice(out[2][at:])
	d.AsUint8x32().StoreSlice(out[3][at:])
}

// turn swaps rows and columns, and reverses the bytes of each word.
func (w *narrowWorkspace512) turn(a, b, c, d quads) (_, _, _, _ quads) {
	a, b, c, d = shuffled(a, w.reversal), shuffled(b, w.reversal), shuffled(c, w.reversal), shuffled(d, w.reversal)
	a, b, c, d = a.InterleaveLoGrouped(b), a.InterleaveHiGrouped(b), c.InterleaveLoGrouped(d), c.InterleaveHiGrouped(d)
	return a.Select128FromPair(0, 2, c), b.Select128FromPair(0, 2, d), a.Select128FromPair(1, 3, c), b.Select128FromPair(1, 3, d)
}

func shuffled(q quads, bytes archsimd.Int8x32) quads {
	return q.AsUint8x32().PermuteOrZeroGrouped(bytes).AsUint64x4()
}

// compress is workspace512.compress with shifts for the rotations that AVX2 lacks, and without the last addition.
func (w *narrowWorkspace512) compress() {
	a, e := w.rounds[before-1].a, w.rounds[before-1].e
	// With an index, the compiler would compute every address apart.
	for r := w.rounds[:]; len(r) > before; r = r[1:] {
		big1 := e.ShiftRight(w.by[14]).Xor(e.ShiftRight(w.by[18])).Xor(e.ShiftRight(w.by[41])).Xor(e.ShiftAllLeft(50).Xor(e.ShiftAllLeft(46)).Xor(e.ShiftAllLeft(23)))
		t1 := r[4].constant.Add(r[4].word).Add(r[0].e).Add(r[2].e.Xor(r[1].e).And(e).Xor(r[1].e)).Add(big1)
		e = r[0].a.Add(t1)
		big0 := a.ShiftRight(w.by[28]).Xor(a.ShiftRight(w.by[34])).Xor(a.ShiftRight(w.by[39])).Xor(a.ShiftAllLeft(36).Xor(a.ShiftAllLeft(30)).Xor(a.ShiftAllLeft(25)))
		a = a.And(r[2].a.Xor(r[1].a)).Xor(r[2].a.And(r[1].a)).Add(big0).Add(t1)
		r[4].a, r[4].e = a, e
		if len(r) > before+16 {
			x, y := r[before+1].word, r[before+14].word
			small0 := x.ShiftRight(w.by[1]).Xor(x.ShiftAllLeft(63)).Xor(x.ShiftRight(w.by[7])).Xor(shuffled(x, w.rotation))
			small1 := y.ShiftRight(w.by[19]).Xor(y.ShiftRight(w.by[61])).Xor(y.ShiftRight(w.by[6])).Xor(y.ShiftAllLeft(45).Xor(y.ShiftAllLeft(3)))
			r[before+16].word = small0.Add(r[before].word).Add(r[before+9].word).Add(small1)
		}
	}
}
