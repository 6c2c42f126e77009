//go:build goexperiment.simd && amd64

package multihash

import "testing"

func TestFourLanesOfSHA512AgreeWithTheStandardLibrary(t *testing.T) {
	defer func(was bool) { wide = was }(wide)
	wide = false
	TestSum512AgreesWithTheStandardLibrary(t)
}
