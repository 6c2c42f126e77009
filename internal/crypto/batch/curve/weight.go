package curve

import (
	"encoding/binary"
	"math/rand/v2"

	fp "github.com/cloudflare/circl/math/fp25519"
)

const multiplierBits = 128

// WeightBits bounds the size of a Weight: a sum of at most 8 multipliers of 128 bits.
const WeightBits = 131

// A Weight is how many times a point counts in a RandomSum.
type Weight struct {
	Low, High, Top uint64 // the size, least significant word first
	Negative       bool
}

// Term returns z times p, for a Sum of WeightBits bits.
func (z Weight) Term(p Affine) Term {
	term := Term{Point: p}
	if z.Negative {
		fp.Neg(&term.Point.x, &p.x)
	}
	binary.LittleEndian.PutUint64(term.Scalar[0:], z.Low)
	binary.LittleEndian.PutUint64(term.Scalar[8:], z.High)
	binary.LittleEndian.PutUint64(term.Scalar[16:], z.Top)
	return term
}

// A multiplierRow has the multipliers of a row of bins. Each is in three parts of up
// to partBits bits, so that a few can be added with no carries.
type multiplierRow [3][lanes]int64

const (
	partBits = 43
	partMask = 1<<partBits - 1
)

// draw gives each multiplier one of the 2^128 values around zero. The size of a sum of four then mostly fits in two words.
func (r *multiplierRow) draw(random *rand.Rand) {
	const tops = 1 << (multiplierBits - 2*partBits)
	for lane := range lanes {
		r[0][lane], r[1][lane] = random.Int64N(1<<partBits), random.Int64N(1<<partBits)
		r[2][lane] = random.Int64N(tops) - tops/2
	}
}

// weightOf joins three signed parts.
func weightOf(a, b, c int64) Weight {
	sign := (c + (b+a>>partBits)>>partBits) >> 63
	a = (a ^ sign) - sign
	b = (b ^ sign) - sign + a>>partBits
	c = (c ^ sign) - sign + b>>partBits
	low, middle, high := uint64(a&partMask), uint64(b&partMask), uint64(c)
	return Weight{low | middle<<partBits, middle>>(64-partBits) | high<<(2*partBits-64), high >> (128 - 2*partBits), sign != 0}
}

// weightsAlong gives each lane the signed sum of the multipliers along a route.
func weightsAlong(weights *[lanes]Weight, multipliers []multiplierRow, route []stop) {
	for lane := range weights {
		var a, b, c int64
		for _, stop := range route {
			to, negated := stop.lane(lane)
			row, sign := &multipliers[stop.row], 1-2*int64(negated)
			a, b, c = a+sign*row[0][to], b+sign*row[1][to], c+sign*row[2][to]
		}
		weights[lane] = weightOf(a, b, c)
	}
}
