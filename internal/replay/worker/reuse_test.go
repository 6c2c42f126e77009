package worker

import (
	"slices"
	"testing"
)

// Whole replays cannot show this, since a span that is not inherited is scanned again, as one of a slow worker is.
func TestASessionHoldsTheSpansOfTheOneBeforeUnlessThatHasEnded(t *testing.T) {
	for _, ended := range []bool{false, true} {
		earlier := &session{keeper: new(keeper), scanned: map[int][]kept{0: nil, 2: nil}, end: func() {}, spareKeeper: func() bool { return !ended }}
		next := new(session)
		c, n := &coordinator{spans: []*span{{}, {}, {}}}, &node{inherited: next.inherit(earlier)}
		c.noteInherited(n)
		for i, s := range c.spans {
			_, holds := next.scanned[i]
			if known, want := slices.Contains(s.holders, n), !ended && i != 1; holds != want || known != want {
				t.Errorf("span %d is held: %t, and known to be: %t (the earlier session had ended: %t)", i, holds, known, ended)
			}
		}
		if shares := next.keeper == earlier.keeper; shares == ended {
			t.Errorf("it has the earlier keeper: %t (that session had ended: %t)", shares, ended)
		}
	}
}
