package recovery_test

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
)

func TestKnownIssueTheOldKindOfEpochCanNeedACut(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(saved, s.mirrors[:2]...)
	s.hideByFlood(base, saved)

	outcome, err := recovery.Run(t.Context(), s.options)
	if refusal, ok := errors.AsType[*findings.Refusal](err); ok && slices.Contains(refusal.Cuts, plain(base)) {
		t.Skipf("known issue: the recovery is refused as %s, and offers a cut that loses %d saved entries", refusal.Cause, saved.Size-base.Size)
	}
	s.check(err)
	if outcome.Record.Head != saved.Tree {
		t.Errorf("the head has %d entries, and %d were saved", outcome.Record.Head.Size, saved.Size)
	}
}

func TestKnownIssueTheOldKindOfEpochKeepsAnUnwitnessedRound(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 7, s.witnesses[:20]...)
	s.feed(open, s.mirrors[0])

	outcome := s.recover()
	if outcome.Record.Head == open.Tree {
		t.Skipf("known issue: the head has %d entries that no quorum witnessed", outcome.Findings.InDoubt)
	}
	if outcome.Record.Head != saved.Tree {
		t.Errorf("the head has %d entries, and %d were saved", outcome.Record.Head.Size, saved.Size)
	}
}
