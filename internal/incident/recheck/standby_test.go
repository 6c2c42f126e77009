package recheck

import (
	"slices"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/settle"
)

func TestACheckIsReadyOnlyOnceItsTurnsAreShortOrStopShrinking(t *testing.T) {
	for name, seconds := range map[string][]int{
		"a small log":                     {2},
		"a long download, then its wake":  {2400, 45, 6},
		"a machine whose every turn lags": {2400, 60, 30, 31},
	} {
		if at := slices.IndexFunc(seconds, closeAfterSeconds(new(closingIn))); at != len(seconds)-1 {
			t.Errorf("%s: ready after turn %d of %v", name, at, seconds)
		}
	}
}

func closeAfterSeconds(c *closingIn) func(int) bool {
	return func(seconds int) bool { return c.isCloseAfter(time.Duration(seconds) * time.Second) }
}

func TestOnAnIdleLogATrusteeIsReadyAtTheNewestNoteThatItsAuditCovers(t *testing.T) {
	checked := &audit.Result{Standing: &settle.Standing{Head: new(head.Head)}, Findings: new(findings.Findings)}
	checked.Findings.Head.Size = 10
	s := &Standby{Auditor: &audit.Auditor{Request: audit.Request{From: checked}}, isReady: true}
	for size, isCovered := range map[uint64]bool{10: true, 11: false} {
		note := new(checkpoint.Signed)
		note.Size = size
		s.head = &settle.Standing{Head: &head.Head{SavedNote: note}}
		if got := s.readiness().Checkpoint; (got == note) != isCovered {
			t.Errorf("with 10 entries checked and a note of %d: %v", size, got)
		}
	}
}
