package monitor

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

func TestTheMonitorRaisesAnAlarmWhenEveryMirrorLosesOldEntries(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		disk := site.Must(archive.OpenCopy(s.Context(), s.Disk, nil))
		seal := site.Must(disk.Log.Read(in.Size()-1, 1, new(segment.Buffer)))
		s.Check(in.Raw(slices.Repeat(seal, segment.ChunkSize)...))
	})
	m := follow(t, s)
	m.await("all is well")

	s.Check(s.Stop(s.Mirrors...))
	for _, mirror := range s.Mirrors {
		s.Check(site.Must(archive.Open(mirror.Dir, archive.Options{})).Close()) // which seals the chunk
		log := archive.LogDir(mirror.Dir)
		roots, _, err := segment.NewDir(log).Roots(0)
		s.Check(err)
		var p segment.Packed
		s.Check(segment.NewDir(log).Pack(0, roots[0], &p))
		file := site.Must(os.ReadFile(filepath.Join(log, segment.Name(0))))
		clear(file[bytes.Index(file, p.Blocks)+len(p.Blocks)/2:][:len(p.Blocks)/8])
		s.Check(os.WriteFile(filepath.Join(log, segment.Name(0)), file, 0o644))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...)) // Each then checks its archive.

	m.await("every source has lost")
	s.Await("the monitor exits", func() bool { return len(m.status) > 0 })
	if status := <-m.status; status != findings.FoundStatus || !strings.Contains(m.said(), "ALARM") {
		t.Errorf("status %d:\n%s", status, m.said())
	}
}
