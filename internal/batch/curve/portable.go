package curve

import (
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// portable is the vector for any processor.
type portable [lanes]fp.Elt

func (z *portable) load(from *[lanes]fp.Elt) { *z = *from }

func (z *portable) store(to *[lanes]fp.Elt) { *to = *z }

func (b *bucket) point() *Point { return (*Point)(unsafe.Pointer(b)) }

func (*portable) identity() (b bucket) {
	*b.point() = Identity()
	return b
}

func (*portable) gather(p *vectorPoint[portable], buckets []bucket, at *[lanes]uint32) {
	for i := range at {
		b := buckets[at[i]].point()
		p.x[i], p.y[i], p.z[i], p.t[i] = b.x, b.y, b.z, b.t
	}
}

func (*portable) addToBuckets(r *registers[portable], buckets []bucket, a *addend[portable]) {
	for i, at := range &r.at {
		if at != 0 { // which is never read
			buckets[at].point().finishAdding(a.x[i], a.y[i], &a.product[i], r.signs[i] != 0)
		}
	}
}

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

func (z *portable) square(a *portable) {
	for i := range z {
		fp.Sqr(&z[i], &a[i])
	}
}
