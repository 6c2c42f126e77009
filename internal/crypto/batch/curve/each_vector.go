//go:build goexperiment.simd && amd64

package curve

import (
	"simd/archsimd"
	"unsafe"
)

// sumEach is Straus's method in each lane: a table of every term's first multiples, and
// then for each window some doublings and one addition a term.
func (m *machine[V, P]) sumEach(lists *[lanes][]Term, bits int) [lanes]Point {
	r, terms := m.registers, 0
	for _, list := range lists {
		terms = max(terms, len(list))
	}
	additions := func(width int) int { return 1<<(width-1) + divideUp(bits, width) }
	width := 1
	for additions(width+1) < additions(width) {
		width++
	}
	size := 1 << (width - 1)
	m.fillTables(lists, terms, size)

	total := &r.running
	m.setIdentity(total)
	for n := divideUp(bits, width) - 1; n >= 0; n-- {
		window := newWindow(n*width, width)
		for i := range terms {
			for lane, list := range lists {
				digit := 0
				if i < len(list) {
					digit = window.digit(&list[i].Scalar)
				}
				sign := digit >> 63
				r.signs[lane], r.at[lane] = int64(sign), tableIndex(i, lane, size, digit^sign-sign)
			}
			P(&r.e).gather(&r.next, m.buckets, &r.at)
			P(&r.e).signed(&r.addend, r.next.addend(), &r.signs)
			P(&r.g).multiply(&total.z, &r.next.t)
			m.finishAdding(total, &r.g)
		}
		if n > 0 {
			m.double(total, width)
		}
	}
	archsimd.ClearAVXUpperBits()
	return m.points(total)
}

// tableIndex is the bucket that holds a multiple, from 0 to size, of one lane's term i.
func tableIndex(i, lane, size, multiple int) uint32 {
	return uint32((i*lanes+lane)*(size+1) + multiple)
}

// addend views a table's entry, whose x, y and z hold an addend and whose t holds its Z.
func (p *vectorPoint[V]) addend() *addend[V] { return (*addend[V])(unsafe.Pointer(p)) }

func (m *machine[V, P]) fillTables(lists *[lanes][]Term, terms, size int) {
	r := m.registers
	m.buckets = resize(m.buckets, terms*lanes*(size+1))
	multiple, entry := &r.weighed, &r.next
	for i := range terms {
		beforeCopying()
		for lane, list := range lists {
			p := &Base
			if i < len(list) {
				p = &list[i].Point
			}
			r.bytes[0][lane], r.bytes[1][lane] = p.x, p.y
		}
		m.loadAddend(&r.addend)
		m.setIdentity(multiple)
		for k := 0; k <= size; k++ {
			if k > 0 {
				m.finishAdding(multiple, &multiple.z)
			}
			a := entry.addend()
			P(&a.sum).butterfly(&a.difference, &multiple.y, &multiple.x)
			P(&a.product).multiply(&multiple.t, &r.twoD)
			beforeCopying()
			entry.t = multiple.z
			for lane := range r.at {
				r.at[lane] = tableIndex(i, lane, size, k)
			}
			P(&r.e).scatter(entry, m.buckets, &r.at)
		}
	}
}

// double follows Point.Double.
func (m *machine[V, P]) double(p *vectorPoint[V], n int) {
	r := m.registers
	for ; n > 0; n-- {
		// Its e and g are negated here, and so then are all four coordinates.
		P(&r.h).square(&p.y)
		P(&r.g).square(&p.x)
		P(&r.product).square(&p.z)
		P(&r.e).multiply(&p.x, &p.y)
		P(&r.h).butterfly(&r.g, &r.h, &r.g)
		P(&r.product).add(&r.product, &r.product)
		P(&r.e).add(&r.e, &r.e)
		P(&p.t).butterfly(&r.f, &r.product, &r.g) // f has looseness 4
		P(&p.y).multiply(&r.g, &r.h)
		P(&p.x).multiply(&r.e, &r.f)
		P(&p.z).multiply(&r.f, &r.g)
		if n == 1 { // doubling does not read T
			P(&p.t).multiply(&r.e, &r.h)
		}
	}
}

func (m *machine[V, P]) setIdentity(p *vectorPoint[V]) {
	beforeCopying()
	*p = vectorPoint[V]{y: m.decoder.one, z: m.decoder.one}
}

// sumRanked follows sumRankedAlone. A shorter list begins with identities.
func (m *machine[V, P]) sumRanked(lists *[lanes][]Affine) (sums [lanes]Ranked) {
	r, longest, identity := m.registers, 0, Affine{y: one}
	for _, list := range lists {
		longest = max(longest, len(list))
	}
	m.setIdentity(&r.running)
	m.setIdentity(&r.weighed)
	for i := longest - 1; i >= 0; i-- {
		beforeCopying()
		for lane, list := range lists {
			p := &identity
			if i < len(list) {
				p = &list[i]
			}
			r.bytes[0][lane], r.bytes[1][lane] = p.x, p.y
		}
		m.loadAddend(&r.addend)
		m.finishAdding(&r.running, &r.running.z)
		m.add(&r.weighed, &r.running)
	}
	archsimd.ClearAVXUpperBits()
	plain, ranked := m.points(&r.running), m.points(&r.weighed)
	for lane := range sums {
		sums[lane] = Ranked{plain[lane], ranked[lane]}
	}
	return sums
}
