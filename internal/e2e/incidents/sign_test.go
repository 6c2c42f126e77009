package incidents

import (
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
)

func TestATrusteeSignsNoCutUntypedAndNoRecordUncheckedOrWrongByMistake(t *testing.T) {
	s := breakIn(t)
	_, lost := s.Branch(40, 0, 1, 2, 3, 4)
	s.Refused(findings.MissingEntries, nil)
	cut := s.Cut()
	waiting, _ := s.Text("recover", "--trust", s.Trust, "--dir", s.AuditDir, "--log-key", s.NewLogKey, "--pool-key", s.NewPoolKey, cut)
	if !strings.Contains(waiting, "may have been saved, and may be lost") || !strings.Contains(waiting, "trustee check record --trust trust --key mine.key --dir mine --cut-at") {
		t.Fatalf("the operator is told: %s", waiting)
	}
	run := func(verb string, trustee int, typed string, want int, words string, flags ...string) {
		t.Helper()
		cmd := s.Command(append([]string{"trustee", verb, filepath.Join(s.AuditDir, "record"), "--trust", s.Trust, "--key", s.Keys.Trustees[trustee]}, flags...)...)
		cmd.Stdin = strings.NewReader(typed + "\n")
		out, _ := cmd.CombinedOutput() // the status says how it ended
		if status := cmd.ProcessState.ExitCode(); status != want || !strings.Contains(string(out), words) {
			t.Fatalf("%s %q: want status %d and %q, got %d:\n%s", verb, flags, want, words, status, out)
		}
	}
	run("sign", 0, "", 1, "--cut-at", "--yes")
	run("sign", 0, "", 1, "--cut-at", "--yes", "--cut-at", settle.CutName(lost.Tree))
	run("sign", 0, "yes", 1, "has not checked the record", cut)
	run("sign", 0, "unchecked", 0, "1 of the 3", cut)

	run("check", 1, "yes", findings.FoundStatus, "may be lost")
	run("sign", 1, "", findings.FoundStatus, "--despite-check", "--yes", cut)
	run("check", 1, "no", 1, "may be lost", cut)
	run("sign", 1, "yes", 0, "2 of the 3", cut)

	run("check", 2, "yes", findings.FoundStatus, "not at the cut that you typed", "--cut-at", settle.CutName(lost.Tree))
	run("sign", 2, "", 0, "3 of the 3", "--yes", "--despite-check", cut)
	s.finish(s.saved, "GAVE IT UP")
}
