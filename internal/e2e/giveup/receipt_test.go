package giveup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
)

func TestATrusteeCanCheckARecordThatNeededAReceipt(t *testing.T) {
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member := s.Client()
	acme, key := s.Enrol(member, "ACME")
	lost := s.Allocate(member, acme, key, "10.200.0.0/24")
	s.Allocate(member, acme, key, "10.201.0.0/24")
	file := filepath.Join(t.TempDir(), "receipt")
	s.Check(os.WriteFile(file, lost.Marshal(), 0o644))
	given := append(s.LoseEntry(lost.Entry), "--trust", s.Trust)
	guide := draftRecord(s, append(given, "--receipt", file)...)

	check := slices.Concat([]string{"trustee", "check", filepath.Join(s.AuditDir, "record")}, given)
	s.JSON(0, append(check, "--receipt", file)...)
	s.Expect(guide, "trustee check record .*--receipt ")
}

func TestATrusteeIsToldOfTheCopyInTheRecoverysDirectory(t *testing.T) {
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member := s.Client()
	acme, key := s.Enrol(member, "ACME")
	lost := s.Allocate(member, acme, key, "10.200.0.0/24")
	s.Allocate(member, acme, key, "10.201.0.0/24")
	s.JSON(0, "audit", "--dir", s.AuditDir, "--trust", s.Trust)
	given := append(s.LoseEntry(lost.Entry), "--trust", s.Trust)
	draftRecord(s, given...)

	check := slices.Concat([]string{"trustee", "check", filepath.Join(s.AuditDir, "record")}, given)
	failure, _ := s.Text(check...)
	s.Expect(failure, "the `copy` in its directory")
	s.JSON(0, append(check, "--source", filepath.Join(s.AuditDir, "copy"))...)
}

// draftRecord fences the epoch, and returns what recover then says.
func draftRecord(s *site.Site, flags ...string) string {
	draft := append([]string{"recover", "--dir", s.AuditDir, "--log-key", s.NewLogKey, "--pool-key", s.NewPoolKey}, flags...)
	s.JSON(3, draft...)
	for _, trustee := range s.Keys.Trustees[:3] {
		s.JSON(0, "trustee", "sign", filepath.Join(s.AuditDir, "fence"), "--trust", s.Trust, "--key", trustee, "--yes")
	}
	guide, _ := s.Text(draft...)
	return guide
}
