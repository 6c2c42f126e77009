package coldstart

import (
	"slices"
	"testing"

	"meridian.example/cadastre/bases"
	tt "meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/trust"
)

func TestAWaitingCheckGetsReadyFromTheSittingBeforeTheLast(t *testing.T) {
	chain := tt.Found(t, tt.Escrowing(4, 3))
	const small, large = 1001, 320_001 // entries a day
	for name, c := range map[string]struct {
		day      uint64
		sittings []uint64 // days ago
		// The base is at least and at most so many days old.
		least, most uint64
	}{
		"a small registry":              {small, []uint64{90, 180, 270, 360}, 180, 180},
		"the largest":                   {large, []uint64{90, 180, 270, 360}, 180, 180},
		"trustees who sat on many days": {large, []uint64{88, 90, 175, 178, 180, 270}, 175, 175},
		"a sitting yesterday":           {small, []uint64{1, 3, 91, 181}, 91, 91},
		"one was missed, earlier":       {small, []uint64{90, 180, 450}, 180, 180},
		"only one":                      {small, []uint64{90}, 90, 90},
		"only one, after many strides":  {large, []uint64{10}, 183, 209},
		"two that lie far apart":        {large, []uint64{10, 700}, 183, 209},
		"none for a year":               {large, []uint64{365, 455}, 365, 365},
	} {
		for _, age := range []uint64{6 * 365, 20 * 365} {
			head := age * c.day
			var sizes []uint64
			for _, ago := range c.sittings {
				sizes = append(sizes, head-ago*c.day)
			}
			// Older ones are thinned out, and would only slow the test.
			for size := sizes[0] / bases.Stride * bases.Stride; size > 0 && size+12*bases.Stride > head; size -= bases.Stride {
				sizes = append(sizes, size)
			}
			slices.Sort(sizes)
			word := Word{Chain: chain, Newest: trust.NewestToSigners(chain.Current()), Vouches: vouchesFor(chain, append(sizes, head+1)...)}
			if days := (head - word.Ahead(head).Size) / c.day; days < c.least || days > c.most {
				t.Errorf("%s, %d days old: the base lies %d days back", name, age, days)
			}
		}
	}
	if base := (Word{Chain: chain}).Ahead(1000); base != nil {
		t.Errorf("with no vouch it names %v", base)
	}
}
