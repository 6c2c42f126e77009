//go:build !(goexperiment.simd && amd64)

package segment

// Without GOEXPERIMENT=simd, the caller checks all of the text, where AVX2 skips 32 bytes
// at a time. The Makefile sets it and says why a plain build does not. See journal/scan.md.
func skipCommonText(text []byte) []byte { return text }
