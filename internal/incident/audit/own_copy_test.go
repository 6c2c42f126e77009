package audit

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestALongCopyIsAskedAboutWhenThatIsDueAndWhatWasLostEachTime(t *testing.T) {
	var long []uint64
	for n := range uint64(segment.Chunks + 1) {
		long = append(long, n)
	}
	now := time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC)
	lately := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		last          asking
		unshown, want []uint64
		asOf          time.Time
	}{
		"never asked":          {asking{}, long, long, now},
		"asked lately":         {asking{1, lately, nil}, long, nil, lately},
		"some were lost":       {asking{1, lately, []uint64{3, 99}}, long, []uint64{3}, lately},
		"overdue":              {asking{1, now.Add(-askEvery), nil}, long, long, now},
		"the clock went back":  {asking{1, now.Add(time.Hour), nil}, long, long, now},
		"a later release's":    {asking{2, lately, nil}, long, long, now},
		"one call asks it all": {asking{1, lately, nil}, long[1:], long[1:], now},
	} {
		if got, asOf := c.last.due(c.unshown, now, askEvery); !slices.Equal(got, c.want) || !asOf.Equal(c.asOf) {
			t.Errorf("%s: chunks %v are due, and the rest count as of %v", name, got, asOf)
		}
	}
}
