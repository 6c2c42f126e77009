package known

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/internal/testenv"
)

// A script's exit status. Any other means that it could not set its scene up, which shows nothing.
const (
	isRight  = 0
	showsBug = 1
)

// hung only ends a script that would never end.
const hung = 15 * time.Minute

var programs string

func TestMain(m *testing.M) {
	m.Run()
	_ = os.RemoveAll(programs)
}

// environment builds the programs, and returns what a script needs to find them.
var environment = sync.OnceValues(func() ([]string, error) {
	source, err := filepath.Abs("../../..")
	if err != nil {
		return nil, err
	}
	if programs, err = os.MkdirTemp("", "cadastre-known-"); err != nil {
		return nil, err
	}
	build := exec.CommandContext(context.Background(), "go", "build", "-C", source, "-o", programs, "./cmd/...")
	if out, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", build, err, out)
	}
	return append(os.Environ(), "PATH="+programs+":"+os.Getenv("PATH")+":/usr/sbin", "CADASTRE_SRC="+source, "CADASTRE_RELEASES="+programs, "PYTHONDONTWRITEBYTECODE=1"), nil
})

var hasPython = sync.OnceValue(func() bool {
	return exec.CommandContext(context.Background(), "python3", "-c", "import cryptography").Run() == nil
})

// expectToFail runs each script as a subtest, which is skipped while its bug shows.
func expectToFail(t *testing.T, scripts ...string) {
	t.Helper()
	testenv.Slow(t)
	if !hasPython() {
		testenv.Lacks(t, "these scripts need python3 with the package cryptography")
	}
	for _, name := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			switch status, out := run(t, name); status {
			case isRight:
			case showsBug:
				t.Skipf("known issue:\n%s", out)
			default:
				testenv.Lacks(t, "the script could not set its scene up (status %d):\n%s", status, out)
			}
		})
	}
}

func run(t *testing.T, name string) (status int, out []byte) {
	t.Helper()
	env, err := environment()
	if err != nil {
		t.Fatal(err)
	}
	path, err := filepath.Abs(filepath.Join("testdata", name, "run"))
	if err != nil {
		t.Fatal(err)
	}
	buildReleasesFor(t, path)
	ctx, cancel := context.WithTimeout(t.Context(), hung)
	defer cancel()
	script := exec.CommandContext(ctx, path)
	script.Env, script.SysProcAttr, script.WaitDelay = env, &syscall.SysProcAttr{Setsid: true}, 30*time.Second
	// An interrupted script stops the nodes that it started, which a killed one cannot.
	script.Cancel = func() error { return syscall.Kill(-script.Process.Pid, syscall.SIGINT) }
	if out, err = script.CombinedOutput(); script.ProcessState == nil {
		t.Fatal(err)
	}
	return script.ProcessState.ExitCode(), out
}

func TestEveryScriptBelongsToAKnownIssue(t *testing.T) {
	issues, err := os.ReadFile("issues_test.go")
	if err != nil {
		t.Fatal(err)
	}
	scripts, err := filepath.Glob("testdata/*/run")
	if err != nil {
		t.Fatal(err)
	}
	for _, script := range scripts {
		if name := filepath.Base(filepath.Dir(script)); !strings.HasPrefix(name, "lib-") && !bytes.Contains(issues, []byte(`"`+name+`"`)) {
			t.Errorf("no test in issues_test.go runs %s", name)
		}
	}
}
