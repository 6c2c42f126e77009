package giveup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
)

// backedUp returns a running site, and a backup that lacks its last allocation.
func backedUp(t *testing.T) (s *site.Site, backup string) {
	s = site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	member, blocks := s.Client(), 0
	acme, key := s.Enrol(member, "ACME")
	allocate := func() uint64 {
		blocks++
		return s.Allocate(member, acme, key, fmt.Sprintf("10.200.%d.0/24", blocks)).Index
	}
	first := allocate()
	for allocate() < first/16*16+16 { // so that a whole subtree of the backup has it
	}
	s.StopReplicas()
	backup = s.Clone(s.Replicas[0].Dir)
	s.StartReplicas()
	allocate()
	return s, backup
}

func loseEveryNodesDisk(s *site.Site) {
	s.StopReplicas()
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
}

func TestACertificateLetsARecoveryGoOnFromABackupOfBeforeIt(t *testing.T) {
	s, backup := backedUp(t)
	s.StopReplicas()
	s.Recover(0, "--source", s.Replicas[0].Dir)
	certificate := filepath.Join(s.AuditDir, "certificate")
	s.Serve()

	loseEveryNodesDisk(s)
	s.NewAttempt("second")
	s.Refused(findings.MissingEntries, []string{"--certificate"}, "--source", backup)
	cutAndServe(s, "--source", backup, "--certificate", certificate)
}

func TestARecordsEdgeLetsARecoveryGoOnFromABackupOfBeforeAnUpkeep(t *testing.T) {
	s, backup := backedUp(t)
	if out, status := s.Upkeep("--newest-record"); status != 0 {
		s.Fatal(out)
	}
	loseEveryNodesDisk(s)
	cutAndServe(s, "--source", backup)
}

func cutAndServe(s *site.Site, flags ...string) {
	s.Refused(findings.MissingEntries, nil, flags...)
	flags = append(flags, s.Cut())
	s.Refused(findings.MissingEntries, nil, flags...)
	s.Recover(0, append(flags, "--ruling", s.GiveUp())...)
	s.Verify(0)
	s.Serve()
	if now := s.HolderOf(s.Client(), "10.200.1.0/24"); now != "ACME" {
		s.Errorf("a block that the backup gives ACME is held by %q", now)
	}
}
