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

func TestLateStepRemovesNothingThatASyncKept(t *testing.T) {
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
				t.Errorf("the sync left %q, and the late steps made that %q", left, now)
			}
		})
	}
}

func TestLateStepChangesNoRowOfEmptyCells(t *testing.T) {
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
				t.Errorf("the sync left %q, and the late steps made that %q", left, now)
			}
		})
	}
}

func TestLateDeletionSparesARowWithNoValues(t *testing.T) {
	t.Parallel()
	const bare = "10.1.0.0/28,,\n"
	s, options := newSyncer(t), Options{Prune: true, EmptyCells: RemoveFields}
	s.apply(s.plan(bare+rowB, options))
	s.delay(s.plan(rowB, options))
	s.apply(s.plan(bare+rowB, options))
	s.deliver()
	if now := s.records(); len(now) != 2 {
		t.Errorf("the late step left %q", now)
	}
}

func TestLateStepPublishesNoColumnThatASyncOmitted(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA, Options{Omit: []string{"descr"}}))
	s.delay(s.plan(rowA, Options{}))
	s.apply(s.plan(rowA, Options{Omit: []string{"descr"}}))
	s.deliver()
	if got := s.field("10.1.0.1", "descr"); got != "" {
		t.Errorf("the omitted field is %q", got)
	}
}

func TestKeepingAFieldUndoesNoLaterEdit(t *testing.T) {
	t.Parallel()
	const name, emptied = "10.1.0.0/28", "10.1.0.0/28,A,\n"
	s := newSyncer(t)
	s.apply(s.plan(rowA, Options{}))
	s.delay(s.plan(emptied, Options{EmptyCells: RemoveFields}))
	keeping := s.plan(emptied, Options{EmptyCells: KeepFields})
	s.apply(s.plan(name+",A,later\n", Options{}))
	s.apply(keeping)
	if got := s.field("10.1.0.1", "descr"); got != "later" {
		t.Errorf("the saved field became %q", got)
	}
	if steps := s.plan(emptied, Options{EmptyCells: KeepFields}).Steps; len(steps) > 0 {
		t.Errorf("the late step is settled, and yet a run takes: %s", steps[0].Op)
	}
}
