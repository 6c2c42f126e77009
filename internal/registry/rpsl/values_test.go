package rpsl

import (
	"testing"
	"time"
)

func TestCommentsAndRepeatsDoNotHideAValue(t *testing.T) {
	earliest, latest := Dates("noc@example.net 20210630 # moved\n2011-01-01\nunknown\n2015-03-04T05:06:07Z")
	for _, c := range [][2]string{
		{Country("eu # used in several countries"), "EU"},
		{Country("# none yet\nKE"), "KE"},
		{Country("12"), ""},
		{Word("ASSIGNED PA #since 2019"), "ASSIGNED PA"},
		{Name("ALPHA-NET # renamed"), "ALPHA-NET"},
		{Name("Shop #2"), "Shop #2"},
		{earliest.Format(time.DateOnly), "2011-01-01"},
		{latest.Format(time.DateOnly), "2021-06-30"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
