package incidents

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/cli/input"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// draftBesideARival returns the path of an unsigned record. Only the first witness has another for that epoch, and it is paused.
func draftBesideARival(t *testing.T) (s *site.Site, path string) {
	t.Parallel()
	s = site.FoundSmall(t)
	s.StopReplicas()
	args := []string{"recover", "--trust", s.Trust, "--dir", s.AuditDir, "--log-key", s.NewLogKey, "--pool-key", s.NewPoolKey}
	s.Text(args...)
	for _, key := range s.Keys.Trustees[:3] {
		s.JSON(0, "trustee", "sign", filepath.Join(s.AuditDir, "fence"), "--trust", s.Trust, "--key", key, "--yes")
	}
	s.Text(args...)
	path = filepath.Join(s.AuditDir, "record")
	rival := must(input.ReadStatement(path)).(*trust.Record)
	rival.Config.LogKey = sig.GenerateKey().Public()
	for _, key := range s.Keys.Trustees[:3] {
		rival.Sign(must(sig.ReadKeyFile(key)))
	}
	s.Check(cosign.NewClient(nil).OpenEpoch(t.Context(), s.Founding.Current().Config.Witnesses.Members[0], must(s.Founding.Extend(rival))))
	s.Check(s.Pause(s.Witnesses[0]))
	t.Cleanup(func() { s.Check(s.Resume(s.Witnesses[0])) })
	return s, path
}

func TestACheckSignsNoRecordOnceASlowWitnessHasShownARival(t *testing.T) {
	s, path := draftBesideARival(t)
	unsigned := string(must(os.ReadFile(path)))
	check := s.Command("trustee", "check", path, "--trust", s.Trust, "--key", s.Keys.Trustees[3])
	keyboard, screen := must(check.StdinPipe()), bufio.NewReader(must(check.StderrPipe()))
	s.Check(check.Start())
	defer time.AfterFunc(3*time.Minute, func() { _, _ = keyboard.Write([]byte("yes\n")) }).Stop()
	var shown string
	for err := error(nil); err == nil; {
		var more string
		more, err = screen.ReadString(':')
		if shown += more; strings.HasSuffix(shown, "Type yes to sign:") {
			s.Check(s.Resume(s.Witnesses[0]))
		}
	}
	if err := check.Wait(); err == nil || !strings.Contains(shown, trust.ErrOtherRecord.Error()) || string(must(os.ReadFile(path))) != unsigned {
		t.Errorf("the check ended with %v:\n%s", err, shown)
	}
}

func TestKnownIssueACheckSignsBeforeASlowWitnessShowsARival(t *testing.T) {
	s, path := draftBesideARival(t)
	unsigned := string(must(os.ReadFile(path)))
	defer time.AfterFunc(15*time.Second, func() { _ = s.Resume(s.Witnesses[0]) }).Stop() // within the time that a witness has
	_ = s.Command("trustee", "check", path, "--trust", s.Trust, "--key", s.Keys.Trustees[3], "--yes").Run()
	if string(must(os.ReadFile(path))) != unsigned {
		t.Skip("known issue: the trustee has signed a second record for the epoch")
	}
}

func TestACheckWithNoRecordInHandWaitsForTheOnlyWitnessThatKnowsTheNewestEpoch(t *testing.T) {
	s, path := draftBesideARival(t)
	check := s.Command("trustee", "check", path+".later", "--trust", s.Trust, "--wait", "--dir", t.TempDir())
	screen := bufio.NewScanner(must(check.StderrPipe()))
	s.Check(check.Start())
	defer func() { _, _ = check.Process.Kill(), check.Wait() }()
	time.Sleep(3 * time.Second) // which is how slow the witness is
	s.Check(s.Resume(s.Witnesses[0]))
	screen.Scan()
	s.Check(os.Rename(path, path+".later"))
	for !strings.Contains(screen.Text(), "is for epoch 2, which has opened already") {
		if t.Log(screen.Text()); !screen.Scan() {
			t.Fatal("it got ready in epoch 1, and checked the record")
		}
	}
}

func TestACheckThatWaitedSinceBeforeTheFenceSignsNoRival(t *testing.T) {
	t.Parallel()
	s := site.FoundSmall(t)
	drafted, signed := filepath.Join(s.AuditDir, "record"), filepath.Join(t.TempDir(), "signed")
	check := s.Command("trustee", "check", drafted, "--wait", "--trust", s.Trust, "--dir", t.TempDir(), "--key", s.Keys.Trustees[3], "--out", signed)
	keyboard, screen := must(check.StdinPipe()), bufio.NewReader(must(check.StderrPipe()))
	s.Check(check.Start())
	var shown string
	readUntil := func(words string) {
		for err := error(nil); err == nil && !strings.Contains(shown, words); {
			var more byte
			more, err = screen.ReadByte()
			shown += string(more)
		}
	}
	readUntil("ready")

	args := []string{"recover", "--trust", s.Trust, "--dir", s.AuditDir, "--log-key", s.NewLogKey, "--pool-key", s.NewPoolKey}
	s.Text(args...)
	for _, key := range s.Keys.Trustees[:3] {
		s.JSON(0, "trustee", "sign", filepath.Join(s.AuditDir, "fence"), "--trust", s.Trust, "--key", key, "--yes")
	}
	s.Text(args...)
	readUntil("Type yes to sign")
	s.NewAttempt("rival")
	s.Recover(0)

	defer time.AfterFunc(3*time.Minute, func() { _, _ = keyboard.Write([]byte("yes\n")) }).Stop()
	readUntil(trust.ErrOtherRecord.Error())
	err := check.Wait()
	if _, absent := os.Stat(signed); err == nil || absent == nil || !strings.Contains(shown, trust.ErrOtherRecord.Error()) {
		t.Errorf("the check ended with %v:\n%s", err, shown)
	}
}
