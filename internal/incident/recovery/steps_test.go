package recovery

import (
	"slices"
	"testing"
)

func TestEachStageOfADirectoryLeadsThroughTheStepsThatAreLeft(t *testing.T) {
	all := []step{stepPrepare, stepFence, stepDraft, stepOpen, stepFinish}
	for name, c := range map[string]struct {
		stage stage
		want  []step
	}{
		"nothing is offered yet":             {stage{}, all},
		"a seed has no certificate":          {stage{seedIsWhole: true}, all},
		"the cosignatures are lacking":       {stage{isOffered: true, seedIsWhole: true}, all[3:]},
		"the offered seed is damaged":        {stage{isOffered: true}, all},
		"another opening has the votes":      {stage{isOffered: true, seedIsWhole: true, isOutvoted: true}, all},
		"it is certified":                    {stage{isCertified: true, seedIsWhole: true}, all[4:]},
		"the certified seed is damaged":      {stage{isCertified: true}, all},
		"a certificate outranks other votes": {stage{isCertified: true, isOffered: true, seedIsWhole: true, isOutvoted: true}, all[4:]},
	} {
		var got []step
		for next := c.stage.next(stepNone); next != stepDone && len(got) <= len(all); next = c.stage.next(next) {
			got = append(got, next)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the steps are %v, and not %v", name, got, c.want)
		}
	}
}
