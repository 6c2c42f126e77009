package incidents

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/verdict"
)

var (
	smallDisk = flag.String("small.disk", "", "a directory on a small file system of its own, such as a tmpfs, for the test to fill")
	smallStep = flag.Int64("small.step", 4096, "how many more bytes each run gets")
	smallJunk = flag.Int("small.junk", 100, "how many junk entries the log has")
)

// smallFileSystem returns -small.disk, or else mounts a tmpfs, which takes root.
func smallFileSystem(t *testing.T) string {
	if *smallDisk != "" {
		return *smallDisk
	}
	dir := t.TempDir()
	testenv.MountSmallDisk(t, dir, "64m")
	return dir
}

// Package recovery has a test that needs no root, and makes writes fail with a limit on the size of files.
func TestARecoveryOnAFullDiskSaysSoAndGoesOnWhenThereIsRoom(t *testing.T) {
	disk := smallFileSystem(t)
	var fs syscall.Statfs_t
	if err := syscall.Statfs(disk, &fs); err != nil || fs.Blocks*uint64(fs.Bsize) > 1<<30 {
		t.Fatalf("%s must be on a file system of at most 1 GiB: %v", disk, err)
	}
	s := breakIn(t)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, *smallJunk)...)) })
	root := must(os.MkdirTemp(disk, ""))
	t.Cleanup(func() { _ = os.RemoveAll(root) })
	s.AuditDir = filepath.Join(root, "audit")
	ballast := must(os.Create(filepath.Join(root, "ballast")))
	defer ballast.Close()
	for block := make([]byte, 4096); ; {
		if _, err := ballast.Write(block); errors.Is(err, syscall.ENOSPC) {
			break
		} else {
			s.Check(err)
		}
	}
	failures := map[string]bool{}
	for size := must(ballast.Stat()).Size(); ; size -= *smallStep {
		s.Check(ballast.Truncate(size))
		cmd := s.Command(s.RecoverArgs("--source", s.Disk, "--fence-anyway")...) // or no step would meet the full disk
		out, err := cmd.CombinedOutput()
		if err == nil {
			break
		}
		_, failure, _ := strings.Cut(string(out), "cadastre: ")
		if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(failure, "no space left") || !strings.Contains(failure, "same command again") {
			t.Fatalf("status %d: %s", cmd.ProcessState.ExitCode(), out)
		}
		if failure = strings.Map(withoutDigits, failure); !failures[failure] {
			failures[failure] = true
			t.Log(failure)
		}
	}
	s.Check(ballast.Truncate(0))
	if v := s.Verify(0, "--log", s.Disk); v.Quarantined != *smallJunk || len(failures) < 2 {
		t.Fatalf("after %d kinds of failure: %+v", len(failures), v)
	}
	s.Serve()
}

func withoutDigits(r rune) rune {
	if '0' <= r && r <= '9' {
		return -1
	}
	return r
}

func TestARecoveryFencesOnlyOnceItsDiskHasRoomToFinish(t *testing.T) {
	disk := t.TempDir()
	testenv.MountSmallDisk(t, disk, "64m")
	s := breakIn(t)
	// The seed carries the log's last chunk, which no saved progress shows.
	random, junk := rand.NewChaCha8([32]byte{}), make([][]byte, 100)
	for i := range junk {
		junk[i] = make([]byte, 40_000)
		must(random.Read(junk[i]))
	}
	s.Forge(s.Disk, true, func(in *intruder.Intruder) { s.Check(in.Raw(junk...)) })
	s.AuditDir = filepath.Join(disk, "audit")
	ballast := filepath.Join(disk, "ballast")
	for free := 2 << 20; ; free += 2 << 20 {
		s.Check(os.WriteFile(ballast, make([]byte, 64<<20-free-(1<<18)), 0o600))
		out, status := s.Text(s.RecoverArgs("--source", s.Disk)...)
		if status == 0 && free > 2<<20 {
			return
		}
		if status != 1 || !strings.Contains(out, "nothing was fenced") || strings.Contains(out, "writes stop now") {
			t.Fatalf("with %d MiB free, status %d: %s", free>>20, status, out)
		}
	}
}

func TestAFloodTooLongToListIsChargedForItsRoomBeforeTheFence(t *testing.T) {
	testenv.Slow(t)
	disk := t.TempDir()
	testenv.MountSmallDisk(t, disk, "64m")
	s := breakIn(t)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		s.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, verdict.MaxListed+1)...))
	})
	s.AuditDir = filepath.Join(disk, "audit")
	out, status := s.Text(s.RecoverArgs("--source", s.Disk)...)
	if status != 1 || !strings.Contains(out, "nothing was fenced") || strings.Contains(out, "writes stop now") {
		t.Fatalf("status %d: %s", status, out)
	}
}
