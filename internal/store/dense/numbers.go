package dense

import (
	"errors"
	"math/bits"
)

// A number is a symbol in a column, which gives its rough size, and plain bits for the rest.
//
//	symbols 0 to 63      the number itself
//	symbols 64 to 207    its length, from 7 to 24 bits, and the three bits after its first
//	symbols 208 to 247   its length, from 25 to 64 bits
const (
	firstMedium = 64
	firstLong   = 208
	firstUnused = 248
)

// split returns a number's symbol, and how many plain bits follow.
func split(v uint64) (symbol byte, plain int) {
	switch n := bits.Len64(v); {
	case n < 7:
		return byte(v), 0
	case n < 25:
		return byte(firstMedium + (n-7)*8 + int(v>>(n-4)&7)), n - 4
	default:
		return byte(firstLong + n - 25), n - 1
	}
}

func (w *writer) number(p part, context int, v uint64) {
	symbol, plain := split(v)
	w.symbol(p, context, symbol)
	w.plain(p, v, plain)
}

var errNumber = errors.New("a number is out of range")

func (r *reader) number(p part, context int) uint64 {
	switch s := int(r.symbol(p, context)); {
	case s < firstMedium:
		return uint64(s)
	case s < firstLong:
		n := (s-firstMedium)/8 + 3
		return uint64(8+s&7)<<n | r.plain(p, n)
	case s < firstUnused:
		n := s - firstLong + 24
		return 1<<n | r.plain(p, n)
	}
	r.fail(errNumber)
	return 0
}

// upTo reads a number that may not pass most.
func (r *reader) upTo(p part, context, most int) int {
	if v := r.number(p, context); v <= uint64(most) {
		return int(v)
	}
	r.fail(errNumber)
	return 0
}

// zigzag makes a difference small if it is near 0 on either side. Differences wrap, so any two numbers have one.
func zigzag(difference uint64) uint64 { return difference<<1 ^ -(difference >> 63) }

// near writes a number as the error of a guess.
func (w *writer) near(p part, context int, v, guess uint64) { w.number(p, context, zigzag(v-guess)) }

func (r *reader) near(p part, context int, guess uint64) uint64 {
	u := r.number(p, context)
	return guess + (u>>1 ^ -(u & 1))
}

// even writes a number from 0 to most, all of which are as likely. Unless they are a power of
// two in all, the lowest few take one bit less than the others (a truncated binary code).
func (w *writer) even(p part, v, most uint64) {
	n, short := evenCode(most)
	if v < short {
		w.plain(p, v, n-1)
	} else if n > 0 {
		w.plain(p, (v+short)>>1, n-1)
		w.plain(p, v+short, 1)
	}
}

func (r *reader) even(p part, most uint64) uint64 {
	n, short := evenCode(most)
	if n == 0 {
		return 0
	}
	v := r.plain(p, n-1)
	if v < short {
		return v
	}
	return v<<1 + r.plain(p, 1) - short
}

func evenCode(most uint64) (length int, short uint64) {
	length = bits.Len64(most)
	return length, 1<<length - 1 - most
}

// A bitQueue holds bits, the lowest first.
type bitQueue struct {
	bytes []byte
	held  uint64
	count int // of the bits in held
}

func (q *bitQueue) flush() []byte {
	if q.count > 0 {
		return append(q.bytes, byte(q.held))
	}
	return q.bytes
}

// plain writes the low n bits of v.
func (w *writer) plain(p part, v uint64, n int) {
	if n > 32 {
		w.plain(p, v, 32)
		v, n = v>>32, n-32
	}
	q := &w.bits[p]
	q.held |= v & (1<<n - 1) << q.count
	for q.count += n; q.count >= 8; q.count -= 8 {
		q.bytes, q.held = append(q.bytes, byte(q.held)), q.held>>8
	}
}

func (r *reader) plain(p part, n int) uint64 {
	if n > 32 {
		low := r.plain(p, 32)
		return low | r.plain(p, n-32)<<32
	}
	q := &r.bits[p]
	for ; q.count < n; q.count += 8 {
		if len(q.bytes) == 0 {
			r.fail(errShort)
			return 0
		}
		q.held, q.bytes = q.held|uint64(q.bytes[0])<<q.count, q.bytes[1:]
	}
	v := q.held & (1<<n - 1)
	q.held, q.count = q.held>>n, q.count-n
	return v
}
