package operator

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/replica/operator"
)

func TestAnUpkeepThatIsRunAgainSaysWhatHasEndedItsEpoch(t *testing.T) {
	for _, c := range []struct {
		saved, fenced uint64
		want          string
	}{{2, 0, ""}, {1, 1, ""}, {2, 2, "fenced epoch 2"}, {3, 0, "epoch 3 has followed"}, {3, 3, "fenced epoch 3"}} {
		report := &operator.Report{Fenced: c.fenced}
		report.Checkpoint.Epoch = c.saved
		if got := sinceOpening(2, report); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%+v gives %q", c, got)
		}
	}
}
