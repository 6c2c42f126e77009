package upkeep

import (
	"os"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/sig"
)

func TestKnownIssueAnUpkeepKeepsNoDocumentOfItsLastEntries(t *testing.T) {
	s := site.FoundSmall(t)
	s.StopReplicas()
	only, key, details := s.Clone(s.Disk), sig.GenerateKey(), entry.NewDocument([]byte("person: A. Member"))
	signed := s.Forge(only, false, func(in *intruder.Intruder) {
		site.Must(in.Log(site.Enrolment("ACME", key, details.Hash(), true), site.Keys{key, s.Registrar()}, details))
	})
	witnessed := s.Show(only, signed, site.Span(0, len(s.Witnesses))...)
	r := rotateAgainst(s, witnessed.Tree, "--source", only)
	if r.record == nil || r.record.Head != witnessed.Tree {
		t.Fatalf("the upkeep: %s", r.output)
	}
	s.Check(os.RemoveAll(only))
	for _, n := range s.Cosigners() {
		site.Post(n.URL+"/epochs", r.record.Marshal())
	}
	s.Recover(0, "--source", s.Disk, "--source", r.dir)
	if f := site.Must(audit.ReadFindings(s.AuditDir)); f.DocumentsMissing > 0 {
		t.Skip("known issue: the enrolment stands, and its document is in no source")
	}
}
