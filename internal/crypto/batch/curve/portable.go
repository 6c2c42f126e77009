package curve

import fp "github.com/cloudflare/circl/math/fp25519"

// portable is the vector for any processor.
type portable [lanes]fp.Elt

func (z *portable) load(from *[lanes]fp.Elt) { *z = *from }

func (z *portable) store(to *[lanes]fp.Elt) { *to = *z }

func (z *portable) add(a, b *portable) {
	for i := range z {
		fp.Add(&z[i], &a[i], &b[i])
	}
}

func (z *portable) butterfly(difference, a, b *portable) {
	if z != a || difference != b {
		*z, *difference = *a, *b
	}
	for i := range z {
		fp.AddSub(&z[i], &difference[i])
	}
}

func (z *portable) multiply(a, b *portable) {
	for i := range z {
		fp.Mul(&z[i], &a[i], &b[i])
	}
}
