package curve

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

// Random values almost never carry through a whole word.
func TestPortableSquareLosesNoCarry(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 20000 {
		var a, got portable
		for i := range 4 * lanes {
			near := []uint64{0, 1 << 32, 1 << 63, random.Uint64()}[random.IntN(4)]
			binary.LittleEndian.PutUint64(a[i/4][i%4*8:], near+uint64(random.IntN(3)-1)*uint64(1+random.IntN(2)*random.IntN(40)))
		}
		got.square(&a)
		for i := range a {
			if want := times(a[i], a[i]); reduced(got[i]) != reduced(want) {
				t.Fatalf("the square of %v is %v, not %v", a[i], got[i], want)
			}
		}
	}
}
