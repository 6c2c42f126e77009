package site

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
)

// NewAttempt gives the next recovery an empty directory and new keys.
func (s *Site) NewAttempt(name string) {
	var errs [2]error
	s.AuditDir = filepath.Join(s.TempDir(), "audit")
	s.NewLogKey, _, errs[0] = s.NewKey(name + "-log")
	s.NewPoolKey, _, errs[1] = s.NewKey(name + "-registrar")
	s.Check(errs[0])
	s.Check(errs[1])
}

// RecoverArgs is the command line of a recovery that three trustees sign at once.
func (s *Site) RecoverArgs(more ...string) []string {
	args := []string{"recover", "--trust", s.Trust, "--dir", s.AuditDir, "--log-key", s.NewLogKey}
	if len(s.Founding.Current().Config.Mirrors.Members) > 0 {
		args = append(args, "--pool-key", s.NewPoolKey)
	} else {
		args = append(args, "--roster", s.rosterWithAMirror())
	}
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--trustee-key", key)
	}
	return append(args, more...)
}

// Recover runs a recovery, and fails unless it exits with this status.
func (s *Site) Recover(status int, more ...string) Reply {
	s.Helper()
	return s.JSON(status, s.RecoverArgs(more...)...)
}

// Refused fails unless a recovery is refused for this cause, with these words.
func (s *Site) Refused(cause findings.Cause, words []string, more ...string) findings.Refusal {
	s.Helper()
	r := s.Recover(2, more...)
	if r.Status != "refused" || r.Refusal.Cause != cause || slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(r.Error, w) }) {
		s.Fatalf("want %s and %q, got %s: %s", cause, words, r.Refusal.Cause, r.Error)
	}
	return r.Refusal
}

// GiveUp makes a ruling as the refusal says to: from the text of the findings.
func (s *Site) GiveUp() string {
	var findings struct {
		Refusal struct {
			GiveUp json.RawMessage `json:"give_up"`
		}
	}
	s.Check(json.Unmarshal(Must(os.ReadFile(filepath.Join(s.AuditDir, workdir.FindingsFile))), &findings))
	return s.Ruling(`{"give_up": ` + string(findings.Refusal.GiveUp) + "}\n")
}

// Ruling writes a ruling to a new file, and returns its path.
func (s *Site) Ruling(text string) string {
	path := filepath.Join(s.TempDir(), "ruling.json")
	s.Check(os.WriteFile(path, []byte(text), 0o644))
	return path
}

// Instead is Ruling for one that replaces what was tried. It has an audit take back by name all that the ruling loses.
func (s *Site) Instead(text string) string { return s.TakeBackFor(s.Ruling(text)) }

// TakeBackFor audits under a ruling's file, and again with the flag that the audit offers, if any. It returns the file.
func (s *Site) TakeBackFor(file string) string {
	args := []string{"audit", "--trust", s.Trust, "--dir", s.AuditDir, "--ruling", file}
	out, _ := s.Text(args...)
	if _, offered, found := strings.Cut(out, " --take-back "); found {
		s.Text(append(args, "--take-back", strings.Fields(offered)[0])...)
	}
	return file
}

// Verify checks the recovery's certificate.
func (s *Site) Verify(status int, more ...string) Reply {
	s.Helper()
	return s.JSON(status, append([]string{"verify", "--trust", s.Trust, filepath.Join(s.AuditDir, "certificate")}, more...)...)
}

// Seed is the directory of the recovery's seed.
func (s *Site) Seed() string { return filepath.Join(s.AuditDir, workdir.SeedDir) }

// Serve starts a replica from the seed, and has it save a change.
func (s *Site) Serve() {
	s.Helper()
	s.Check(s.ReplaceReplicas(s.Context(), s.Seed(), s.NewLogKey))
	s.Check(s.Wait(s.Context(), s.Replicas...))
	s.Check(s.WaitServing(s.Context()))
	s.JSON(0, "pool", "add", "203.0.113.0/24", "--trust", s.Trust, "--key", s.NewPoolKey)
}

// Cut returns the --cut-at of the marked cut that the refusal lists, or else of its only one.
func (s *Site) Cut() string {
	s.Helper()
	cuts := Must(findings.Read(s.AuditDir)).Refusal.Cuts
	for _, c := range cuts {
		if c.Marked || len(cuts) == 1 {
			return "--cut-at=" + settle.CutName(c.Tree)
		}
	}
	s.Fatalf("none of the cuts is marked: %v", cuts)
	return ""
}
