package sitting

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/trust"
)

func TestASittingIsOverdueThreeMonthsAfterTheLogLeftItsBaseBehind(t *testing.T) {
	known := make([]trust.KnownBase, 3)
	for i := range known {
		known[i].Size, known[i].Vouched = uint64(10*(i+1)), i < 2 // one trustee's proposal is no sitting
	}
	ago := func(days int) dating.Period {
		return dating.Period{Before: time.Now().Add(-time.Duration(days)*day - time.Minute)}
	}
	for words, periods := range map[string][]dating.Period{
		"(days ago: 91).":                      {ago(400), ago(91)},
		"(days ago: 93). A sitting is OVERDUE": {ago(400), ago(93)},
		"(days ago: 0).":                       {ago(1), ago(-5)},
		"show no later entry":                  {ago(400), {}},
		"Too few witnesses":                    nil,
	} {
		age := AgeOfLast(known, func(indexes []uint64) []dating.Period {
			if !slices.Equal(indexes, []uint64{19, 20}) {
				t.Errorf("it dates the entries %v", indexes)
			}
			return periods
		})
		if !strings.Contains(age.String(), words) || age.Overdue != strings.Contains(words, "OVERDUE") {
			t.Errorf("want %q, got: %s", words, age)
		}
	}
	if age := AgeOfLast(known[2:], nil); age != nil {
		t.Errorf("with no vouched base: %s", age)
	}
}
