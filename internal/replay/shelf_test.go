package replay

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestAShelfLosesNoKeyToCollisionsGrowthRemovalsOrSweeps(t *testing.T) {
	var s shelf[int, int]
	want := map[int]int{}
	hash := func(key int) uint32 { return ^uint32(key / 3 * 5) } // shared by three keys, and wraps around the slots
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 20 {
		for range 2000 {
			key, value := random.IntN(5000), 1+random.IntN(4)
			c := s.get(hash(key), &key)
			if c.value != want[key] {
				t.Fatalf("key %d has %d, not %d", key, c.value, want[key])
			}
			c.value, want[key] = value, value
			if key = random.IntN(5000); round%2 == 1 {
				s.remove(hash(key), &key)
				delete(want, key)
			}
		}
		empty := 0
		for _, page := range s.all() {
			for _, c := range page {
				if c.value == 0 {
					empty++
				}
			}
		}
		if empty != len(s.vacant) {
			t.Fatalf("in round %d, %d cells are empty and %d are kept for reuse", round, empty, len(s.vacant))
		}
		dead := 1 + round%5
		s.sweep(func(value *int) bool { return *value == dead || *value == 0 })
		maps.DeleteFunc(want, func(_, value int) bool { return value == dead })
		got := map[int]int{}
		for _, page := range s.all() {
			for _, c := range page {
				got[c.key] = s.find(hash(c.key), &c.key).value
			}
		}
		if !maps.Equal(got, want) || s.count != len(want) {
			t.Fatalf("after sweep %d there are %d cells for %d keys, or some differ", round, s.count, len(want))
		}
	}
}
