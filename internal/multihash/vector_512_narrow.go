//go:build goexperiment.simd && amd64

package multihash

import (
	"encoding/binary"
	"simd/archsimd"
	"unsafe"
)

const narrowLanes = 4

// quads are one word of SHA-512 in each of AVX2's four lanes.
type quads = archsimd.Uint64x4

var hasAVX2 = archsimd.X86.AVX2()

type narrowWorkspace512 struct {
	schedule, round [rounds512]quads
	initial, state  [8]quads
	by              [64]quads // shift counts, as in workspace512
	ready           bool
}

func (w *narrowWorkspace512) prepare() {
	k := derive()
	for n := range w.by {
		w.by[n] = archsimd.BroadcastUint64x4(uint64(n))
	}
	for i := range w.round {
		w.round[i] = archsimd.BroadcastUint64x4(k.round[i])
	}
	for i := range w.initial {
		w.initial[i] = archsimd.BroadcastUint64x4(k.initial[i])
	}
	w.schedule[12], w.schedule[15] = archsimd.BroadcastUint64x4(1<<63), archsimd.BroadcastUint64x4(8*uint64(len(Message{})))
	w.ready = true
	archsimd.ClearAVXUpperBits()
}

// sumVectors hashes the messages that make whole groups of four.
func (w *narrowWorkspace512) sumVectors(sums [][64]byte, messages []Message) (done int) {
	if !w.ready {
		w.prepare()
	}
	for ; done+narrowLanes <= len(messages); done += narrowLanes {
		group, out := (*[narrowLanes]Message)(messages[done:]), (*[narrowLanes][64]byte)(sums[done:])
		for i := range len(Message{}) / 8 {
			for lane := range group {
				lanesOf(&w.schedule[i])[lane] = binary.BigEndian.Uint64(group[lane][8*i:])
			}
		}
		w.compress()
		for i := range w.state {
			for lane := range out {
				binary.BigEndian.PutUint64(out[lane][8*i:], lanesOf(&w.state[i])[lane])
			}
		}
	}
	return done
}

func lanesOf(q *quads) *[narrowLanes]uint64 { return (*[narrowLanes]uint64)(unsafe.Pointer(q)) }

// compress is workspace512.compress with shifts for the rotations that AVX2 lacks.
func (w *narrowWorkspace512) compress() {
	from := &w.initial
	a, b, c, d := from[0], from[1], from[2], from[3]
	e, f, g, h := from[4], from[5], from[6], from[7]
	for t := range rounds512 {
		if t < rounds512-16 {
			m := (*[17]quads)(w.schedule[t:])
			x, y := m[1], m[14]
			small0 := x.ShiftRight(w.by[1]).Xor(x.ShiftRight(w.by[8])).Xor(x.ShiftRight(w.by[7])).Xor(x.ShiftAllLeft(63).Xor(x.ShiftAllLeft(56)))
			small1 := y.ShiftRight(w.by[19]).Xor(y.ShiftRight(w.by[61])).Xor(y.ShiftRight(w.by[6])).Xor(y.ShiftAllLeft(45).Xor(y.ShiftAllLeft(3)))
			m[16] = small0.Add(m[0]).Add(m[9]).Add(small1)
		}
		big1 := e.ShiftRight(w.by[14]).Xor(e.ShiftRight(w.by[18])).Xor(e.ShiftRight(w.by[41])).Xor(e.ShiftAllLeft(50).Xor(e.ShiftAllLeft(46)).Xor(e.ShiftAllLeft(23)))
		t1 := w.round[t].Add(w.schedule[t]).Add(h).Add(f.Xor(g).And(e).Xor(g)).Add(big1)
		big0 := a.ShiftRight(w.by[28]).Xor(a.ShiftRight(w.by[34])).Xor(a.ShiftRight(w.by[39])).Xor(a.ShiftAllLeft(36).Xor(a.ShiftAllLeft(30)).Xor(a.ShiftAllLeft(25)))
		t2 := a.And(b.Xor(c)).Xor(b.And(c)).Add(big0)
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	for i, v := range [...]quads{a, b, c, d, e, f, g, h} {
		w.state[i] = v.Add(from[i])
	}
	archsimd.ClearAVXUpperBits()
}
