package crash

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

const job = "CRASH_TEST_JOB"

func TestMain(m *testing.M) {
	if os.Getenv(job) == "" {
		os.Exit(m.Run())
	}
	os.Exit(Apart(func() int {
		if os.Getenv(job) == "wait" {
			fmt.Println("waiting")
			time.Sleep(24 * time.Hour)
		}
		status, err := strconv.Atoi(os.Getenv(job))
		if err != nil {
			panic(err)
		}
		return status
	}))
}

func doing(t *testing.T, what string) *exec.Cmd {
	t.Setenv(job, what)
	return exec.CommandContext(t.Context(), os.Args[0])
}

func TestWindowsTellsACrashFromARefusal(t *testing.T) {
	for what, want := range map[string]int{"0": 0, "1": 1, "2": 2, "3": 3, "panic": 134} {
		cmd := doing(t, what)
		if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != want {
			t.Errorf("%s gives status %d, and not %d: %s", what, cmd.ProcessState.ExitCode(), want, output)
		}
	}
}

func TestWindowsEndsTheCommandWithItsWatcher(t *testing.T) {
	cmd := doing(t, "wait")
	pipe, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	output := bufio.NewReader(pipe)
	if line, err := output.ReadString('\n'); line != "waiting\n" {
		t.Fatal(line, err)
	}
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	// The pipe ends only once both processes have.
	if rest, err := io.ReadAll(output); len(rest) > 0 || err != nil {
		t.Errorf("%q, %v", rest, err)
	}
	_ = cmd.Wait() // It was killed.
}
