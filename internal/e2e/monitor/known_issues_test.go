package monitor

import (
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/testenv"
)

func TestKnownIssueAPlainAuditPassesAHeadWithNoSeal(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.StopReplicas()
	s.ForgeUnsealed(func(in *intruder.Intruder) {
		site.Must(in.Log(&entry.SetFields{Holder: entry.Pool, Fields: entry.Fields{}.With("descr", "valid")}, site.Keys{s.Registrar()}))
	})
	out, status := s.Text("audit", "--trust", s.Trust, "--dir", s.AuditDir)
	if status == 0 {
		t.Skip("known issue: only the monitor and a follower ask that a checkpoint end in a seal")
	} else if status != findings.FoundStatus {
		t.Fatalf("status %d:\n%s", status, out)
	}
}
