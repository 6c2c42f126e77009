//go:build !(goexperiment.simd && amd64)

package curve

func processorEngines() []engineKind { return nil }

func beforeCopying() {}
