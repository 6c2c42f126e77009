package batch

import (
	"encoding/binary"

	"meridian.example/cadastre/internal/batch/curve"
)

const (
	scalarBits = 253 // the length of a reduced scalar
	run        = 32  // items read ahead
)

// sumErrors returns the sum of the listed signatures' errors. The one at
// position i counts weigh(i, ids[i]) times, which is below 2^bits.
func (v *Verifier) sumErrors(ids []int32, weigh func(i int, id int32) weight, bits int) curve.Point {
	// Between calls every accumulator, even past the slice's length, is zero.
	v.keySums = resize(v.keySums, len(v.keys))
	v.keysInSum = v.keysInSum[:0]
	v.terms = resize(v.terms, len(ids))
	var responses accumulator
	for i, id := range ids {
		// In a search the items are scattered. Reading a run of them in a tight
		// loop lets their cache misses overlap.
		if i%run == 0 {
			for j, id := range ids[i:min(i+run, len(ids))] {
				v.terms[i+j] = curve.Term{Point: v.items[id].nonce}
			}
		}
		it, z, term := v.items[id], weigh(i, id), &v.terms[i]
		binary.LittleEndian.PutUint64(term.Scalar[:], z.low)
		binary.LittleEndian.PutUint64(term.Scalar[8:], z.high)
		responses.addProduct(z, it.response()[:])
		keySum := &v.keySums[it.key]
		if keySum.products == 0 {
			v.keysInSum = append(v.keysInSum, it.key)
		}
		keySum.addProduct(z, it.challenge[:])
	}
	sum := v.curve.Sum(v.terms, bits)

	s := responses.reduce()
	v.terms = append(v.terms[:0], curve.Term{Point: curve.Base, Scalar: [32]byte(s.Negate(&s).Bytes())})
	for _, k := range v.keysInSum {
		h := v.keySums[k].reduce()
		v.keySums[k] = accumulator{}
		v.terms = append(v.terms, curve.Term{Point: v.keys[k].point, Scalar: [32]byte(h.Bytes())})
	}
	keyTerms := v.curve.Sum(v.terms, scalarBits)
	sum.Add(&keyTerms)
	sum.Double(3)
	return sum
}
