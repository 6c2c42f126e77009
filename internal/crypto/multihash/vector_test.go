//go:build goexperiment.simd && amd64

package multihash

import (
	"simd/archsimd"
	"testing"
)

func TestPairsAgreeWithTheStandardLibrary(t *testing.T) {
	if !archsimd.X86.SHA() || !archsimd.X86.AVX2() {
		t.Skip("the processor lacks the SHA instructions")
	}
	defer func(was bool) { wide = was }(wide)
	wide = false
	checkQueue(t)
	checkSum(t)
	checkRoot(t)
	checkRows(t)
}
