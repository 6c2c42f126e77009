package retry

import (
	"testing"
	"time"
)

func TestPausesDoubleUpToTheLongestUntilTheyAreReset(t *testing.T) {
	pauses := Doubling(time.Second, 5*time.Second)
	for range 2 {
		for _, want := range []float64{1, 2, 4, 5, 5} {
			if got := pauses.Next(); got.Seconds() != want {
				t.Fatalf("got %v, want %v s", got, want)
			}
		}
		pauses.Reset()
	}
}
