package history

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

// A random is a SplitMix64 stream. It is one word, so a planner that holds
// one is copied by assignment, and a new stream for every change is free.
type random uint64

// Each use of the seed has its own stream, so that drawing more from one
// never shifts another.
const (
	streamLayout = iota + 1
	streamPlan
	streamWords
	streamText
	streamCadence
	streamSalt
	streamShape
	streamPlot
	streamDamage
	streamClock
	streamSpoil
	streamQuiet
	streamImport
)

// newRandom returns the nth stream of one use of a seed.
func newRandom(seed uint64, stream int, n uint64) random {
	r := random(seed)
	r = random(r.next() ^ uint64(stream))
	r = random(r.next() ^ n)
	return random(r.next())
}

func (r *random) next() uint64 {
	*r += 0x9e3779b97f4a7c15
	z := uint64(*r)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// below returns a number in [0, n).
func (r *random) below(n int) int {
	high, _ := bits.Mul64(r.next(), uint64(n))
	return int(high)
}

// between returns a number in [low, high].
func (r *random) between(low, high int) int { return low + r.below(high-low+1) }

// oneIn reports true once in n calls on average.
func (r *random) oneIn(n int) bool { return r.below(n) == 0 }

// skewed returns a number in [0, n) that favours small ones: a tenth of the
// draws fall on the first hundredth.
func (r *random) skewed(n int) int {
	u := r.next()
	square, _ := bits.Mul64(u, u)
	high, _ := bits.Mul64(square, uint64(n))
	return int(high)
}

// shuffle puts n things in a random order.
func (r *random) shuffle(n int, swap func(i, j int)) {
	for i := n - 1; i > 0; i-- {
		swap(i, r.below(i+1))
	}
}

// secret derives the 32 bytes that a seed gives to one named use, such as a key.
func secret(seed uint64, use string, n uint64) [32]byte {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 64), seed)
	b = binary.BigEndian.AppendUint64(b, n)
	return sha256.Sum256(append(b, use...))
}
