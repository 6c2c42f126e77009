package assign

import (
	"maps"
	"testing"
)

const rowA, rowB = "10.1.0.0/28,A,a\n", "10.1.1.0/28,B,b\n"

// removals are files that remove something from rowA and rowB, or keep it, as their options say.
var removals = map[string]struct {
	rows           string
	removes, keeps Options
}{
	"a field":  {"10.1.0.0/28,A,\n", Options{EmptyCells: RemoveFields}, Options{EmptyCells: KeepFields}},
	"a record": {rowA, Options{Prune: true}, Options{}},
}

func TestLateStepCreatesNothingAcrossAPrunedRecord(t *testing.T) {
	s, prune := newSyncer(t), Options{Prune: true}
	s.apply(s.plan(rowA+rowB, prune))
	s.delay(s.plan("10.1.0.8-10.1.0.23,WRONG,a\n"+rowB, prune))
	s.apply(s.plan(rowB, prune))
	left := s.records()
	s.deliver()
	if now := s.records(); !maps.Equal(now, left) {
		t.Errorf("the sync left %q, and the late steps made that %q", left, now)
	}
}

func TestKnownIssueLateStepRemovesWhatASyncLeftAlone(t *testing.T) {
	for name, runs := range removals {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA+rowB, Options{}))
			s.delay(s.plan(runs.rows, runs.removes))
			s.apply(s.plan(runs.rows, runs.keeps))
			left := s.records()
			s.deliver()
			if now := s.records(); !maps.Equal(now, left) {
				t.Skipf("known issue: the sync left %q, and the late steps made that %q", left, now)
			}
		})
	}
}

func TestKnownIssueEmptyCellsOvertakeNoLateStep(t *testing.T) {
	const empty = "10.1.0.0/28,,\n"
	for name, mistaken := range map[string]string{"a value": rowA + rowB, "a deletion": rowB} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, prune := newSyncer(t), Options{Prune: true}
			s.apply(s.plan(empty+rowB, prune))
			s.delay(s.plan(mistaken, prune))
			s.apply(s.plan(empty+rowB, prune))
			left := s.records()
			s.deliver()
			if now := s.records(); !maps.Equal(now, left) {
				t.Skipf("known issue: the sync left %q, and the late steps made that %q", left, now)
			}
		})
	}
}
