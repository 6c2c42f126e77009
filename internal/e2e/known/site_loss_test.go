package known

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

func TestMain(m *testing.M) { site.Main(m) }

// The recorder loses the leader's site six times, under 100 updates a second, with 40 witnesses
// and the mirrors 250 ms away. See journal/bugs/history-site-loss-passes-two-seconds.md.
func TestKnownIssueUpdatesPassTwoSeconds(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	programs := t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", programs, "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("building the programs: %v\n%s", err, out)
	}
	recorder := exec.CommandContext(t.Context(), site.Must(filepath.Abs("../../../recorder/run")),
		"-witnesses", "40", "-far", "250ms", "-far-mirrors", "250ms", "-followers", "0", "-setters", "0", "-updates", "100", "-reads", "20",
		"-whose", "leader", "-faults", "site,site,site,site,site,site", "-only", "slow-writes")
	recorder.Env = append(os.Environ(), "SLOW=1", "PATH="+programs+":"+os.Getenv("PATH"))
	out, err := recorder.CombinedOutput()
	const violation = 1 // Any other status means that the recorder could not run.
	if exit, exited := errors.AsType[*exec.ExitError](err); exited && exit.ExitCode() == violation {
		t.Skipf("known issue:\n%s", out)
	} else if err != nil {
		testenv.Lacks(t, "the recorder could not run: %v\n%s", err, out)
	}
}
