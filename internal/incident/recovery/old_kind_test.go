package recovery_test

import (
	"errors"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
)

// These pin what docs/spec/old-logs.md says of rounds that earlier releases cosigned.

func TestAFloodThatWasCosignedInTheOldKindOfEpochLeavesOnlyACut(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(saved, s.mirrors[:2]...)
	s.hideByFlood(base, saved)

	_, err := recovery.Run(t.Context(), s.options)
	if refusal, ok := errors.AsType[*findings.Refusal](err); !ok || !slices.Contains(refusal.Cuts, plain(base)) {
		t.Errorf("want a refusal that offers a cut at %d entries, got: %v", base.Size, err)
	}
}

func TestARecoveryKeepsAndAnnouncesAnOpenRoundOfTheOldKind(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 7, s.witnesses[:20]...)
	s.feed(open, s.mirrors[0])

	outcome := s.recover()
	if outcome.Record.Head != open.Tree || outcome.Findings.InDoubt != open.Size-saved.Size {
		t.Errorf("the head has %d entries, %d of them in doubt; %d were saved, and %d open", outcome.Record.Head.Size, outcome.Findings.InDoubt, saved.Size, open.Size)
	}
}
