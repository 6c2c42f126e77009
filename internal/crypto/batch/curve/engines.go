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

// beforeCopying must come between vector arithmetic and any copy of an array or a struct.
// The compiler copies with SSE instructions, and while the registers' upper halves are in
// use, Zen 3 and some others take about 100 cycles to switch to those, and 100 to switch back.
func beforeCopying() {
	if archsimd.X86.AVX() {
		archsimd.ClearAVXUpperBits()
	}
}

// rightBy holds counts for shifting. For an unsigned right shift by a constant, the
// compiler would use an SSE instruction: see beforeCopying.
var rightBy = func() (counts [64][lanes]uint64) {
	for n := range counts {
		counts[n] = each(uint64(n))
	}
	return counts
}()
