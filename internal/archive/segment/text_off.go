//go:build !(goexperiment.simd && amd64)

package segment

func skipCommonText(text []byte) []byte { return text }
