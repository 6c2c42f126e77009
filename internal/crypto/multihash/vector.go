//go:build goexperiment.simd && amd64

package multihash

import (
	"math"
	"math/big"
	"simd/archsimd"
	"sync"
)

var (
	wide       = archsimd.X86.AVX512()
	vectorized = wide || archsimd.X86.SHA() && archsimd.X86.AVX2()
)

type constants struct {
	initial [8]uint64
	round   [rounds512]uint64
	// Those of SHA-256 are the upper halves of those of SHA-512.
	initial256 [8]uint32
	round256   [rounds512]uint32
}

// FIPS 180-4 takes its constants from the square and cube roots of the first primes.
var derive = sync.OnceValue(func() *constants {
	c := new(constants)
	for i, n := 0, int64(2); i < len(c.round); n++ {
		if !big.NewInt(n).ProbablyPrime(0) {
			continue
		}
		if i < len(c.initial) {
			c.initial[i] = rootFraction(n, 2)
			c.initial256[i] = uint32(c.initial[i] >> 32)
		}
		c.round[i] = rootFraction(n, 3)
		c.round256[i] = uint32(c.round[i] >> 32)
		i++
	}
	return c
})

// rootFraction returns the first 64 bits after the point of a root of n.
func rootFraction(n, degree int64) uint64 {
	target := new(big.Int).Lsh(big.NewInt(n), uint(64*degree))
	root, power := new(big.Int), new(big.Int)
	for bit := 67; bit >= 0; bit-- {
		if power.Exp(root.SetBit(root, bit, 1), big.NewInt(degree), nil).Cmp(target) > 0 {
			root.SetBit(root, bit, 0)
		}
	}
	return root.And(root, new(big.Int).SetUint64(math.MaxUint64)).Uint64()
}
