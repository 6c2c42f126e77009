package monitor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestMain(m *testing.M) { site.Main(m) }

// A monitor is `cadastre audit --follow`, running.
type monitor struct {
	t       *testing.T
	output  string
	status  chan int
	process *os.Process
}

func follow(t *testing.T, s *site.Site, more ...string) *monitor {
	m := &monitor{t: t, output: filepath.Join(t.TempDir(), "output"), status: make(chan int, 1)}
	f := site.Must(os.Create(m.output))
	defer f.Close()
	cmd := s.Command(append([]string{"audit", "--follow", "--trust", s.Trust, "--dir", s.AuditDir}, more...)...)
	cmd.Stdout, cmd.Stderr = f, f
	s.Check(cmd.Start())
	m.process = cmd.Process
	go func() {
		_ = cmd.Wait() // the status says it all
		m.status <- cmd.ProcessState.ExitCode()
	}()
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	return m
}

func (m *monitor) said() string { return string(site.Must(os.ReadFile(m.output))) }

func (m *monitor) await(words string) {
	m.t.Helper()
	m.awaitTimes(words, 1)
}

func (m *monitor) awaitTimes(words string, times int) {
	m.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		ended := len(m.status) > 0
		if strings.Count(m.said(), words) >= times {
			return
		}
		if ended || time.Now().After(deadline) {
			m.t.Fatalf("the monitor did not say %q:\n%s", words, m.said())
		}
	}
}

func (m *monitor) awaitFalseSeal() {
	m.t.Helper()
	m.await("ALARM: the seal at entry")
	if status := <-m.status; status != findings.FoundStatus {
		m.t.Fatalf("the monitor exited with status %d:\n%s", status, m.said())
	}
}

// sealFalsely has a false seal cosigned, with so many true ones after it. It returns its index.
func sealFalsely(s *site.Site, after int) (index uint64) {
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		index = in.Size()
		disk := site.Must(archive.OpenCopy(s.Context(), s.Disk, nil))
		truth := site.Must(disk.Log.Read(index-1, 1, new(segment.Buffer)))[0]
		s.Check(in.Raw(append([][]byte{entry.Seal(entry.Hash{1})}, slices.Repeat([][]byte{truth}, after)...)...))
	})
	return index
}

func TestAFalseSealThatIsNotTheLastIsFoundAndStaysFound(t *testing.T) {
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	index := sealFalsely(s, 1)

	for range 2 {
		follow(t, s).awaitFalseSeal()
	}
	fresh := filepath.Join(t.TempDir(), "fresh")
	for _, args := range [][]string{{"--dir", s.AuditDir}, {"--dir", fresh, "--scan"}} {
		text, status := s.Text(append([]string{"audit", "--trust", s.Trust}, args...)...)
		f := site.Must(findings.Read(args[1]))
		want := []replay.FalseSeals{{First: index, Last: index, Count: 1}}
		if status != findings.FoundStatus || !f.WrongSeal || !slices.Equal(f.Seals.False, want) || f.Seals.Checked != f.Head {
			t.Errorf("audit %v: status %d, seals %+v\n%s", args, status, f.Seals, text)
		}
	}

	// A recovery deals with it. It stays on record, and raises no more alarms.
	s.Recover(0, "--source", s.Disk)
	s.Serve()
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir)
	if f := site.Must(findings.Read(s.AuditDir)); f.WrongSeal || len(f.Seals.False) != 1 || len(f.Alarms) != 1 {
		t.Errorf("after the recovery: wrong_seal %v, seals %+v, alarms %+v", f.WrongSeal, f.Seals, f.Alarms)
	}
}

func TestABurstOfEntriesDoesNotHideAFalseSeal(t *testing.T) {
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	m := follow(t, s)
	m.await("all is well")
	sealFalsely(s, 1<<20+1)
	m.awaitFalseSeal()
}

func TestTheMonitorWarnsInAnOutageAndWaitsItOut(t *testing.T) {
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	m := follow(t, s)
	m.await("all is well")
	s.StopReplicas()
	s.Check(s.Stop(s.Mirrors...))
	s.NewAttempt("restarted")
	restarted := follow(t, s)
	restarted.await("WARNING: nothing new can be checked")
	m.await("WARNING: for 3")
	s.Check(s.Start(t.Context(), s.Mirrors...))
	s.StartReplicas()
	restarted.await("all is well")
	m.await("checkpoints are fresh again")
}

func TestAnAuditsStatusSaysThatASourceIsDamaged(t *testing.T) {
	s := site.FoundSmall(t)
	s.Enrol(s.Client(), "ACME")
	s.StopReplicas()
	damaged := s.Clone(s.Disk)
	s.JSON(0, "audit", "--trust", s.Trust, "--dir", s.AuditDir, "--scan", "--source", damaged)
	tail := filepath.Join(archive.LogDir(damaged), "0000000.tail")
	b := site.Must(os.ReadFile(tail))
	b[len(b)-100] ^= 0xff
	s.Check(os.Remove(tail))
	s.Check(os.WriteFile(tail, b, 0o644))
	s.JSON(findings.FoundStatus, "audit", "--trust", s.Trust, "--dir", s.AuditDir, "--scan", "--source", damaged)
}
