package curve

import fp "github.com/cloudflare/circl/math/fp25519"

const lanes = 8

// A vector is eight field elements, in whatever form a processor multiplies best.
//
// Adding does not carry, so it loosens a value: a product has looseness 1, what is
// loaded has 2, and a sum or difference has that of its parts together. Factors'
// loosenesses may multiply to 12, and what is stored may have 4.
type vector[V any] interface {
	*V
	// The values that load takes and store gives may be anything below 2^256.
	load(from *[lanes]fp.Elt)
	// store also clears the registers' upper halves, which would slow other code.
	store(to *[lanes]fp.Elt)

	add(a, b *V)
	// butterfly sets the receiver to a+b, and difference to a-b. The receiver may
	// be a, and difference may be b.
	butterfly(difference, a, b *V)
	// The receiver of a product must not be one of its factors.
	multiply(a, b *V)
	square(a *V)
}

// An engine decodes and sums with one kind of vector.
type engine interface {
	decoding() pointDecoder
	sum(terms []Term, bits int) Point
	newMixer() mixer
}

type engineKind struct {
	name        string
	new         func() engine
	fewestTerms int // in a sum that its vectors make faster
}

// engines lists those that this processor runs, fastest first.
func engines() []engineKind {
	return append(processorEngines(), engineKind{"portable", newPortable, 0})
}

func each[T any](v T) [lanes]T { return [...]T{v, v, v, v, v, v, v, v} }

func broadcast[V any, P vector[V]](to P, value fp.Elt) {
	values := each(value)
	to.load(&values)
}
