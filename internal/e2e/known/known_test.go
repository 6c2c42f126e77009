//go:build known

package known

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A script exits with one of these, or with any other status if it could not set its case up.
const behaviourIsRight, bugShows = 0, 1

// Some bugs take a race, so a script that misses its bug is tried again.
const tries = 3

// Each script asserts the right behaviour, and is expected to fail. One that passes
// every time marks a bug that is gone, whose script must give way to a test in Go.
func TestKnownIssuesStillShow(t *testing.T) {
	scripts, err := filepath.Glob("testdata/*/run")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		name := filepath.Base(filepath.Dir(script))
		if strings.HasPrefix(name, "lib-") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			passed, said := 0, ""
			for range tries {
				var status int
				status, said = run(t, script)
				if status == bugShows {
					t.Logf("fails as expected: %s", said)
					return
				}
				if status == behaviourIsRight {
					passed++
				}
			}
			if passed == tries {
				t.Fatalf("it passes, so give the fix a test of its own, and remove this script and its known issue: %s", said)
			}
			t.Skipf("it could not set its case up here, and so shows nothing: %s", said)
		})
	}
}

// run returns a script's exit status, and the last line that it printed.
func run(t *testing.T, script string) (int, string) {
	root, err := filepath.Abs("../../..")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, script)
	cmd.Env = append(os.Environ(), "PATH="+filepath.Join(root, "bin")+":"+os.Getenv("PATH"), "CADASTRE_SRC="+root, "PYTHONDONTWRITEBYTECODE=1")
	// A script stops its own nodes when it is interrupted.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	cmd.WaitDelay = 10 * time.Second
	out, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited && cmd.ProcessState == nil {
		t.Fatalf("starting %s: %v", script, err)
	}
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	if ctx.Err() != nil {
		return -1, "it took too long"
	}
	return cmd.ProcessState.ExitCode(), lines[len(lines)-1]
}
