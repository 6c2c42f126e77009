package spill

import (
	"math/rand/v2"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/testenv"
)

func TestAMapAgreesWithGosOwnEvenWithoutADisk(t *testing.T) {
	testenv.Slow(t)
	type value [100]uint64 // so that few keys outgrow the cache
	const keys = 40_000
	for _, hasDisk := range []bool{true, false} {
		dir := t.TempDir()
		if !hasDisk {
			dir = filepath.Join(dir, "absent")
		}
		m, plain, random := NewMap[uint64, value](dir), map[uint64]uint64{}, rand.New(rand.NewPCG(1, 2))
		for range 3 * keys {
			key, n := random.Uint64N(keys), random.Uint64N(5)
			if got := m.Get(key); got != (value{0: plain[key], 99: plain[key]}) {
				t.Fatalf("key %d has %d, not %d", key, got[0], plain[key])
			}
			m.Set(key, value{0: n, 99: n})
			plain[key] = n
		}
		if (m.slots.file != nil) != hasDisk || (len(m.slots.unwritten) == 0) != hasDisk {
			t.Errorf("with a disk (%t), %d pages are unwritten", hasDisk, len(m.slots.unwritten))
		}
	}
}
