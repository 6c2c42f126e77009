package table

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestATableLosesNoKeyToCollisionsGrowthOrRemovals(t *testing.T) {
	var s Table[int, int]
	want := map[int]int{}
	hash := func(key int) uint32 { return ^uint32(key / 3 * 5) } // shared by three keys, and wraps around the slots
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 20 {
		for range 2000 {
			key, value := random.IntN(5000), 1+random.IntN(4)
			c := s.Get(hash(key), &key)
			if c.Value != want[key] {
				t.Fatalf("key %d has %d, not %d", key, c.Value, want[key])
			}
			c.Value, want[key] = value, value
			if key = random.IntN(5000); round%2 == 1 {
				s.Remove(hash(key), &key)
				delete(want, key)
			}
		}
		empty := 0
		for _, page := range s.Pages() {
			for _, c := range page {
				if c.Value == 0 {
					empty++
				}
			}
		}
		if empty != len(s.vacant) {
			t.Fatalf("in round %d, %d cells are empty and %d are kept for reuse", round, empty, len(s.vacant))
		}
		got := map[int]int{}
		for _, page := range s.Pages() {
			for _, c := range page {
				if c.Value != 0 {
					got[c.Key] = s.Find(hash(c.Key), &c.Key).Value
				}
			}
		}
		if !maps.Equal(got, want) || s.count-empty != len(want) {
			t.Fatalf("after round %d there are %d cells for %d keys, or some differ", round, s.count, len(want))
		}
	}
}
