package replay

import "testing"

func TestARelayKeepsTheOrderAndIsDoneWhenDrained(t *testing.T) {
	done := 0
	s := relay[int]{prepare: func(item *int) { *item = -*item }, do: func(item *int) {
		if done++; *item != done {
			t.Errorf("item %d came in place %d", *item, done)
		}
	}}
	put := 0
	for _, count := range []int{0, 1, 512, 5000, 0} {
		for range count {
			put++
			*s.next() = -put
		}
		if s.drain(); done != put {
			t.Fatalf("%d of %d items are done", done, put)
		}
	}
}
