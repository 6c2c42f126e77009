//go:build !(goexperiment.simd && amd64)

package multihash

const vectorized = false

type vectorWorkspace struct{}

func (*vectorWorkspace) sum256(*group, int) { panic("multihash: no vector path") }

func sum512Vectors([][64]byte, []Message) (done int) { return 0 }
