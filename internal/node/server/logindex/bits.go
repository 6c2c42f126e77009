package logindex

import "math/bits"

// The Exp-Golomb code of order k for n is n+2^k in binary, after a zero for
// each of its digits beyond k+1.

func codeBits(n uint64, order int) int { return 2*bits.Len64(n+1<<order) - order - 1 }

type bitWriter struct {
	bytes []byte
	used  int
}

func (w *bitWriter) code(n uint64, order int) {
	n += 1 << order
	for left := 2*bits.Len64(n) - order - 1; left > 0; {
		if w.used%8 == 0 {
			w.bytes = append(w.bytes, 0)
		}
		free := 8 - w.used%8
		take := min(free, left)
		left -= take
		w.bytes[w.used/8] |= byte(n>>left) & (1<<take - 1) << (free - take)
		w.used += take
	}
}

type bitReader struct {
	bytes   []byte
	used    int
	overrun bool
}

func (r *bitReader) bit() uint64 {
	if r.used >= 8*len(r.bytes) {
		r.overrun = true
		return 1
	}
	r.used++
	return uint64(r.bytes[(r.used-1)/8] >> (7 - (r.used-1)%8) & 1)
}

func (r *bitReader) code(order int) uint64 {
	digits, n := order, uint64(1)
	for r.bit() == 0 {
		digits++
	}
	for range digits {
		n = n<<1 | r.bit()
	}
	return n - 1<<order
}
