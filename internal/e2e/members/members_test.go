package members

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"meridian.example/cadastre/internal/drill/cluster"
)

// up starts a cluster, and returns it with the path of the cadastre program.
func up(t *testing.T) (*cluster.Cluster, string) {
	t.Helper()
	c, err := cluster.Up(t.Context(), cluster.Options{Dir: t.TempDir(), Replicas: 3, Witnesses: 5})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Down() })
	binary, err := c.Binary(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return c, binary
}

func scripts(c *cluster.Cluster, binary, dir string) testscript.Params {
	return testscript.Params{
		Dir: dir,
		Setup: func(env *testscript.Env) error {
			env.Setenv("PATH", filepath.Dir(binary)+string(os.PathListSeparator)+env.Getenv("PATH"))
			env.Setenv("CADASTRE_TRUST", c.Trust)
			env.Setenv("CADASTRE_MEMORY", filepath.Join(env.WorkDir, "memory"))
			env.Setenv("REGISTRAR", c.Keys.Registrars[0])
			env.Setenv("TRUSTEE", strings.TrimSuffix(c.Keys.Trustees[0], "1.key"))
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"keep":   keep,
			"status": status,
			// witnesses stop|start acts on two of the five, which is one too many.
			"witnesses": func(ts *testscript.TestScript, _ bool, args []string) {
				if args[0] == "stop" {
					ts.Check(c.Kill(c.Witnesses[:2]...))
					return
				}
				ts.Check(c.Start(context.Background(), c.Witnesses[:2]...))
				ts.Check(c.Wait(context.Background(), c.Witnesses[:2]...))
				ts.Check(c.WaitServing(context.Background()))
			},
		},
	}
}

// status N COMMAND... runs a command, which must exit with that status.
func status(ts *testscript.TestScript, _ bool, args []string) {
	code := 0
	err := ts.Exec(args[1], args[2:]...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		code = exit.ExitCode()
	} else {
		ts.Check(err)
	}
	if strconv.Itoa(code) != args[0] {
		ts.Fatalf("exit status %d, want %s", code, args[0])
	}
}

// keep NAME PATTERN sets a variable to the pattern's group in the last output.
func keep(ts *testscript.TestScript, _ bool, args []string) {
	match := regexp.MustCompile(args[1]).FindStringSubmatch(ts.ReadFile("stdout"))
	if match == nil {
		ts.Fatalf("no match for %s", args[1])
	}
	ts.Setenv(args[0], match[1])
}

func TestMembersDoTheirDailyWork(t *testing.T) {
	c, binary := up(t)
	t.Run("together", func(t *testing.T) {
		t.Run("javascript", func(t *testing.T) { t.Parallel(); testJavaScript(t, c) })
		t.Run("lost", func(t *testing.T) { t.Parallel(); testLostReplies(t, c, binary) })
		t.Run("killed", func(t *testing.T) { t.Parallel(); testKilledCommandMakesItsChangeOnce(t, c, binary) })
		t.Run("killed submit", func(t *testing.T) { t.Parallel(); testKilledSubmitIsNeverCalledRefused(t, c, binary) })
		t.Run("race", func(t *testing.T) { t.Parallel(); testCreationWipesNothingSavedAfterItsChecks(t, c, binary) })
		t.Run("as seen", func(t *testing.T) { t.Parallel(); testEveryReplicaPassesOnThatASaleIsAsSeen(t, c, binary) })
		t.Run("post-dated", func(t *testing.T) { t.Parallel(); testTrusteeSignsNoPostdatedOrder(t, c, binary) })
		testscript.Run(t, scripts(c, binary, "testdata"))
	})
	t.Run("alone", func(t *testing.T) { testscript.Run(t, scripts(c, binary, "testdata/outage")) })
}
