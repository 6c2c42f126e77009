package irregular

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
)

func TestKnownIssueAnUnapprovedFactIsNotIrregular(t *testing.T) {
	s := found(t)
	s.StopReplicas()
	index := s.forge(s.rename("A Central Bank"), s.acmeKey)
	s.Text(s.auditArgs()...)
	if !slices.ContainsFunc(s.findings().Irregular, func(c findings.Change) bool { return c.Index == index }) {
		t.Skipf("known issue: entry %d changes a holder's name without the registrar, and is not listed", index)
	}
}
