package machine

import (
	"fmt"
	"testing"
)

func TestCoresAreGivenTwiceOnlyIfThereAreTooFew(t *testing.T) {
	for want, counts := range map[string][]int{
		"[[2 3] [5] [7]] false":  {2, 1, 1},
		"[[2 3 5] [7 2]] true":   {3, 2},
		"[[2 3 5 7] [2 3]] true": {8, 2},
	} {
		if got := fmt.Sprint(divide([]int{2, 3, 5, 7}, counts)); got != want {
			t.Errorf("%v of four cores: %s, and should be %s", counts, got, want)
		}
	}
}
