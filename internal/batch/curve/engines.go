//go:build goexperiment.simd && amd64

package curve

import "simd/archsimd"

func processorEngines() (kinds []engineKind) {
	if archsimd.X86.AVX512() {
		kinds = append(kinds, engineKind{"avx512", newMachine[avx512], 10})
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		kinds = append(kinds, engineKind{"avx2", newMachine[avx2], 20})
	}
	return kinds
}

// A transposed vector keeps its lanes side by side, so it must move its buckets
// into registers and back.
type transposed[V any] interface {
	vector[V]
	scatter(p *vectorPoint[V], buckets []bucket, at *[lanes]uint32)
	// signed sets the receiver to a, negated where signs has -1 and not 0.
	signed(a *V, signs *[lanes]int64)
}

func addTransposed[V any, P transposed[V]](r *registers[V], buckets []bucket, a *addend[V]) {
	P(&r.e).gather(&r.next, buckets, &r.at)
	P(&r.e).signed(&a.x, &r.signs)
	P(&r.product).signed(&a.product, &r.signs)
	P(&r.sum).butterfly(&r.difference, &a.y, &r.e)
	finishAdding[V, P](r, &r.next, &r.next.z)
	P(&r.e).scatter(&r.next, buckets, &r.at)
}
