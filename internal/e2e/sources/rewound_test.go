package sources

import (
	"slices"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestADiskWhoseRewindWasKilledGivesAllItsSavedEntries(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "BEFORE")
	s.StopReplicas()

	// A kill just before a rewind's last step leaves the segment of the round that was never saved.
	dir := archive.LogDir(s.Disk)
	log := must(logstore.OpenCopy(dir))
	saved := must(log.Read(0, int(log.Size()), new(segment.Buffer)))
	w := must(segment.NewWriter(dir, 0))
	must(w.Add(0, slices.Concat(saved, logtest.Tiny(1, len(saved), segment.ChunkSize)), nil))
	ok(w.Commit())

	s.StartReplicas()
	s.Enrol(s.Client(), "AFTER")
	s.StopReplicas()
	args := []string{"audit", "--trust", s.Trust, "--dir", s.AuditDir, "--source", s.Disk}
	for _, m := range s.Founding.Current().Config.Mirrors.Members {
		args = append(args, "--skip-mirror", m.Name)
	}
	s.JSON(0, args...)
	f := must(findings.Read(s.AuditDir))
	if found := f.Sources[0]; f.Changes != 2 || found.Rewritten || found.Size != f.Head.Size {
		t.Errorf("%d changes; %s", f.Changes, found.Describe())
	}
}
