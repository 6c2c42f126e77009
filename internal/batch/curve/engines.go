//go:build goexperiment.simd && amd64

package curve

import "simd/archsimd"

func processorEngines() (kinds []engineKind) {
	if archsimd.X86.AVX512() {
		kinds = append(kinds, engineKind{"avx512", newMachine[avx512], 10})
	}
	if archsimd.X86.AVX2() && archsimd.X86.FMA() {
		kinds = append(kinds, engineKind{"avx2", newMachine[avx2], 3000})
	}
	return kinds
}
