//go:build goexperiment.simd && amd64

package curve

import (
	"math"
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"
	"unsafe"

	fp "github.com/cloudflare/circl/math/fp25519"
)

var prime = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

// limbs lets a test set and read a vector's limbs, in units of each limb.
type limbs[V any] struct {
	start []uint64
	tight func(k int) int64
	set   func(v *V, k int, units *[lanes]int64)
	get   func(v *V, k int) [lanes]int64
}

// extreme returns a vector whose limbs are at or near loose times the tight bound.
func (l limbs[V]) extreme(random *rand.Rand, loose int64) *V {
	v := new(V)
	var signs, units [lanes]int64
	for lane := range signs {
		signs[lane] = []int64{0, -1, random.Int64()}[random.IntN(3)]
	}
	for k := range len(l.start) - 1 {
		for lane := range units {
			size := loose*l.tight(k) - random.Int64N(max(1, l.tight(k)>>random.IntN(52)))
			units[lane] = size * (1 - 2*(signs[lane]>>k&1))
		}
		l.set(v, k, &units)
	}
	return v
}

// value returns one lane modulo p, and whether its limbs are tight.
func (l limbs[V]) value(v *V, lane int) (sum *big.Int, tight bool) {
	sum, tight = new(big.Int), true
	for k := range len(l.start) - 1 {
		units := l.get(v, k)[lane]
		sum.Add(sum, new(big.Int).Lsh(big.NewInt(units), uint(l.start[k])))
		tight = tight && max(units, -units) <= l.tight(k)
	}
	return sum.Mod(sum, prime), tight
}

func number(e fp.Elt) *big.Int {
	slices.Reverse(e[:])
	n := new(big.Int).SetBytes(e[:])
	return n.Mod(n, prime)
}

func checkBounds[V any, P vector[V]](t *testing.T, l limbs[V]) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		a, b, product, square, loaded := l.extreme(random, 3), l.extreme(random, 4), new(V), new(V), new(V)
		P(product).multiply(a, b)
		P(square).square(a)
		var stored [lanes]fp.Elt
		P(b).store(&stored)
		P(loaded).load(&stored)
		for lane := range lanes {
			x, _ := l.value(a, lane)
			for z, factor := range map[*V]*V{product: b, square: a} {
				want, _ := l.value(factor, lane)
				want.Mod(want.Mul(want, x), prime)
				if got, tight := l.value(z, lane); got.Cmp(want) != 0 || !tight {
					t.Fatalf("%v times %v is %v in lane %d", *a, *factor, *z, lane)
				}
			}
			want, _ := l.value(b, lane)
			if again, _ := l.value(loaded, lane); number(stored[lane]).Cmp(want) != 0 || again.Cmp(want) != 0 {
				t.Fatalf("lane %d of %v is stored as %x, and loaded as %x", lane, *b, stored[lane], again)
			}
		}
	}
}

func needs(t *testing.T, name string) {
	if !slices.ContainsFunc(engines(), func(kind engineKind) bool { return kind.name == name }) {
		t.Skip("the processor lacks", name)
	}
}

// Random points seldom come near the bounds on which exactness rests.
func TestAVX512IsExactAtTheLimbsBounds(t *testing.T) {
	needs(t, "avx512")
	checkBounds(t, limbs[avx512]{
		start: []uint64{0, 51, 102, 153, 204, 255},
		tight: func(int) int64 { return 1<<51 + 1<<17 },
		set:   func(v *avx512, k int, units *[lanes]int64) { v[k] = archsimd.LoadInt64x8(units) },
		get:   func(v *avx512, k int) (units [lanes]int64) { v[k].Store(&units); return units },
	})
}

func (z *avx2) limbs() *[2][6][4]float64 { return (*[2][6][4]float64)(unsafe.Pointer(z)) }

func TestAVX2IsExactAtTheLimbsBounds(t *testing.T) {
	needs(t, "avx2")
	checkBounds(t, limbs[avx2]{
		start: limbStart[:],
		tight: func(k int) int64 { return (1<<30 + 1) << (limbStart[k+1] - limbStart[k] - 31) },
		set: func(v *avx2, k int, units *[lanes]int64) {
			for lane, n := range units {
				v.limbs()[lane/4][k][lane%4] = math.Ldexp(float64(n), int(limbStart[k]))
			}
		},
		get: func(v *avx2, k int) (units [lanes]int64) {
			for lane := range units {
				units[lane] = int64(math.Ldexp(v.limbs()[lane/4][k][lane%4], -int(limbStart[k])))
			}
			return units
		},
	})
}
