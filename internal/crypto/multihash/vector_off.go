//go:build !(goexperiment.simd && amd64)

package multihash

// Without GOEXPERIMENT=simd, messages are hashed one at a time, where AVX-512 takes 16.
// The Makefile sets it and says why a plain build does not. See journal/scan.md.
const vectorized = false

type vectorWorkspace struct{} //nolint:unused // it stands in a Hasher

func (*Hasher) sumVectors([][32]byte, string, []byte, []Extent, []int32) {
	panic("multihash: no vector path")
}

func (*Hasher) sumPadded([]*[32]byte, *[lanes]Row, int) { panic("multihash: no vector path") }

func (*Hasher) climbVectors(nodes [][32]byte) [][32]byte { return nodes }

type workspace512 struct{}

func (*workspace512) sumVectors([][64]byte, []Message) (done int) { return 0 }
