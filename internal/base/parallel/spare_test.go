package parallel

import (
	"math"
	"runtime"
	"testing"
)

func TestSpareProcessorsLastUntilTheLastUserIsDone(t *testing.T) {
	t.Setenv("GOMAXPROCS", "set")
	all := runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	cores, first := WithSpare(math.MaxInt)
	again, second := WithSpare(math.MaxInt)
	first()
	if raised := runtime.GOMAXPROCS(0) > all; cores != all || again != all || raised != (all >= manyCores) {
		t.Errorf("on %d cores the users were told of %d and %d, and there are %d processors", all, cores, again, runtime.GOMAXPROCS(0))
	}
	if second(); runtime.GOMAXPROCS(0) != all {
		t.Errorf("%d processors are left on %d cores", runtime.GOMAXPROCS(0), all)
	}
}

func TestALimitOnProcessorsGetsNoSpareOnes(t *testing.T) {
	limit := max(1, runtime.NumCPU()-1)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(limit))
	cores, done := WithSpare(math.MaxInt)
	defer done()
	if cores != limit || runtime.GOMAXPROCS(0) != limit {
		t.Errorf("a limit of %d gave %d cores and %d processors", limit, cores, runtime.GOMAXPROCS(0))
	}
}

func TestSpareProcessorsAreNoMoreThanMemoryAllows(t *testing.T) {
	t.Setenv("GOMAXPROCS", "set")
	all := runtime.NumCPU()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	for _, most := range []int{all, all + 1} {
		_, done := WithSpare(most)
		if got := runtime.GOMAXPROCS(0); got < all || got > most {
			t.Errorf("%d processors on %d cores, with memory for %d", got, all, most)
		}
		done()
	}
}
