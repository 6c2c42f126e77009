package giveup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/receipt"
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

// The receipt's proof has one hash for the subtree in which the backup ends.
func TestABackupThatEndsInALaterReceiptsHoleCanBeKept(t *testing.T) {
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member, blocks := s.Client(), 0
	acme, key := s.Enrol(member, "ACME")
	allocate := func() *receipt.Receipt {
		blocks++
		return s.Allocate(member, acme, key, fmt.Sprintf("10.200.%d.0/24", blocks))
	}
	kept := allocate()
	for (kept.Index+2)%16 == 0 { // with its seal, it would end a subtree
		kept = allocate()
	}
	s.StopReplicas()
	backup := s.Clone(s.Replicas[0].Dir)
	s.StartReplicas()
	later := allocate()
	for later.Index < (kept.Index+2)/16*16+16 {
		later = allocate()
	}
	s.StopReplicas()
	file := filepath.Join(t.TempDir(), "receipt")
	s.Check(os.WriteFile(file, later.Marshal(), 0o644))
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	flags := []string{"--source", backup, "--receipt", file}
	r := s.Refused(findings.MissingEntries, []string{"it also loses earlier entries"}, flags...)
	if len(r.Cuts) != 2 || r.Cuts[0].Size <= kept.Index || r.AtRisk.First != r.Cuts[0].Size {
		t.Fatalf("the backup has entry %d, and it says: %v", kept.Index, &r)
	}
	atBackup, atReceipt := "--cut-at="+settle.CutName(r.Cuts[0].Tree), "--cut-at="+settle.CutName(r.Cuts[1].Tree)
	s.Refused(findings.MissingEntries, []string{backup + " ends among them", settle.CutName(r.Cuts[0].Tree)}, append(flags, atReceipt)...)

	flags = append(flags, atBackup)
	draftRecord(s, append(flags, "--trust", s.Trust)...)
	s.JSON(0, slices.Concat([]string{"trustee", "check", filepath.Join(s.AuditDir, "record"), "--trust", s.Trust}, flags)...)
	s.Recover(0, flags...)
	s.Verify(0)
	s.Serve()
	if now := s.HolderOf(s.Client(), "10.200.1.0/24"); now != "ACME" {
		t.Errorf("a block that the backup gives ACME is held by %q", now)
	}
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
