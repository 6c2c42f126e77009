package site

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/incident/findings"
)

// A Reply is what a command printed under --json.
type Reply struct {
	Status, Error string
	Refusal       findings.Refusal
	Head          checkpoint.Tree
	Quarantined   int
	Unlisted      int
	GivesUp       bool     `json:"gives_up"`
	NotProven     []string `json:"not_proven"`
	Recomputed    bool
	Changes       json.RawMessage

	// All is the whole object.
	All []byte `json:"-"`
}

// Command prepares a run of cadastre, with a memory of its own.
func (s *Site) Command(args ...string) *exec.Cmd {
	if s.patience != 0 && slices.Contains([]string{"change", "contact", "holder", "pool", "record", "route", "transfer"}, args[0]) &&
		!slices.Contains(args, "bundle") && !slices.Contains(args, "compare") && !slices.Contains(args, "--timeout") {
		args = append(slices.Clip(args), "--timeout", s.patience.String())
	}
	cmd := exec.CommandContext(s.Context(), Program, args...)
	cmd.Env = append(os.Environ(), "CADASTRE_MEMORY="+filepath.Join(s.Dir, "memory"))
	return cmd
}

// JSON runs cadastre, and fails unless it exits with this status.
func (s *Site) JSON(status int, args ...string) (r Reply) {
	s.Helper()
	var stdout, stderr bytes.Buffer
	cmd := s.Command(append(args, "--json")...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	start := time.Now()
	_ = cmd.Run()
	peak, _ := machine.Usage(cmd.ProcessState)
	s.Logf("%s: %.1f s, %.1f s of CPU, %d MiB",
		args[0], time.Since(start).Seconds(), (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds(), peak>>20)
	if err := json.Unmarshal(stdout.Bytes(), &r); err != nil || cmd.ProcessState.ExitCode() != status {
		s.Fatalf("%v: status %d, want %d; %v\n%.2000s\n%s", args, cmd.ProcessState.ExitCode(), status, err, &stdout, &stderr)
	}
	r.All = stdout.Bytes()
	if r.Error != "" {
		s.Log(r.Error)
	}
	return r
}

// Text runs cadastre, and returns all that it printed and its exit status.
func (s *Site) Text(args ...string) (string, int) {
	var out bytes.Buffer
	cmd := s.Command(args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		s.Fatal(err)
	}
	return strings.TrimSpace(out.String()), cmd.ProcessState.ExitCode()
}
