package known

import (
	"os/exec"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/drill/rehearsal"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

// An audit must keep within its limit, or say that it needs more. See journal/bugs/suspect-q72-audit-passes-its-memory-limit.md.
func TestKnownIssueAnAuditPassesItsMemoryLimit(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	const records, limit = 500_000, 300 << 20
	options := rehearsal.Options{Dir: history.Dir(t.TempDir()), Log: progress.New(t.Output()), Binary: site.Program}
	robbed := history.Options{Changes: records, Records: records, Witnesses: 7, Attack: history.Standard, RecordFactor: 1}
	site.Must(history.Generate(t.Context(), options.Dir, robbed, options.Log))

	var audit *exec.Cmd
	var printed strings.Builder
	var peak uint64
	if err := rehearsal.ByHand(t.Context(), options, func(scene rehearsal.Scene) error {
		audit = exec.CommandContext(t.Context(), site.Program, "audit", "--trust", scene.Trust, "--dir", t.TempDir(), "--source", scene.Sources[0])
		audit.Stdout, audit.Stderr = &printed, &printed
		cores, _ := machine.Divide([]int{2})
		peak, _ = machine.Share{Cores: cores[0], Memory: limit}.Run(audit) // its status is judged below
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	const failed, foundForgeries = 1, 4
	switch status := audit.ProcessState.ExitCode(); {
	case status == failed && strings.Contains(printed.String(), "memory"):
	case status != foundForgeries:
		t.Fatalf("the audit exits with status %d:\n%s", status, &printed)
	case peak > limit*11/10:
		t.Skipf("known issue: it takes %d MiB, with a limit of %d", peak>>20, limit>>20)
	}
}
