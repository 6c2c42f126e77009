//go:build goexperiment.simd && amd64

package multihash

import (
	"encoding/binary"
	"simd/archsimd"
)

const (
	lanes512  = 8
	rounds512 = 80
)

// sum512Vectors hashes the messages that make whole groups of eight.
func sum512Vectors(sums [][64]byte, messages []Message) (done int) {
	if !wide {
		return 0
	}
	var schedule [rounds512][lanes512]int64
	for lane := range lanes512 { // the padding: a one bit, zeros, and the length
		schedule[12][lane], schedule[15][lane] = -1<<63, 8*int64(len(Message{}))
	}
	for ; done+lanes512 <= len(messages); done += lanes512 {
		for lane := range lanes512 {
			message := &messages[done+lane]
			for i := range 12 {
				schedule[i][lane] = int64(binary.BigEndian.Uint64(message[8*i:]))
			}
		}
		var state [8][lanes512]int64
		compress512(&state, &schedule, derive())
		for lane := range lanes512 {
			sum := &sums[done+lane]
			for i := range state {
				binary.BigEndian.PutUint64(sum[8*i:], uint64(state[i][lane]))
			}
		}
	}
	return done
}

// compress512 is section 6.4.2 of FIPS 180-4 for a first block, already in w[:16].
// The words are signed for the same reason as those of SHA-256.
func compress512(state *[8][lanes512]int64, w *[rounds512][lanes512]int64, k *constants) {
	seven, six := archsimd.BroadcastUint64x8(7), archsimd.BroadcastUint64x8(6)
	start := func(i int) archsimd.Int64x8 { return archsimd.BroadcastInt64x8(int64(k.initial[i])) }
	a, b, c, d, e, f, g, h := start(0), start(1), start(2), start(3), start(4), start(5), start(6), start(7)
	for t := range rounds512 {
		if t < rounds512-16 {
			x, y := archsimd.LoadInt64x8(&w[t+1]), archsimd.LoadInt64x8(&w[t+14])
			s0 := x.RotateAllRight(1).Xor(x.RotateAllRight(8)).Xor(x.AsUint64x8().ShiftRight(seven).AsInt64x8())
			s1 := y.RotateAllRight(19).Xor(y.RotateAllRight(61)).Xor(y.AsUint64x8().ShiftRight(six).AsInt64x8())
			s0.Add(archsimd.LoadInt64x8(&w[t])).Add(archsimd.LoadInt64x8(&w[t+9])).Add(s1).Store(&w[t+16])
		}
		choice, majority := f.Xor(g).And(e).Xor(g), a.Xor(b).And(a.Xor(c)).Xor(a)
		t1 := archsimd.BroadcastInt64x8(int64(k.round[t])).Add(archsimd.LoadInt64x8(&w[t])).Add(h).Add(choice).
			Add(e.RotateAllRight(14).Xor(e.RotateAllRight(18)).Xor(e.RotateAllRight(41)))
		t2 := a.RotateAllRight(28).Xor(a.RotateAllRight(34)).Xor(a.RotateAllRight(39)).Add(majority)
		a, b, c, d, e, f, g, h = t1.Add(t2), a, b, c, d.Add(t1), e, f, g
	}
	for i, v := range [...]archsimd.Int64x8{a, b, c, d, e, f, g, h} {
		v.Add(start(i)).Store(&state[i])
	}
	archsimd.ClearAVXUpperBits()
}
