//go:build !(goexperiment.simd && amd64)

package curve

// A build without GOEXPERIMENT=simd has only the portable engine. The vector engines
// check a signature in a third of its time with AVX-512, and two thirds with AVX2. They
// are off in a plain `go build` because they need Go's experimental simd package, which a
// module cannot turn on for itself. Set the variable for any build that will audit or
// recover, as the Makefile does. See journal/signatures.md and journal/sums.md.
func processorEngines() []engineKind { return nil }

func beforeCopying() {}
