package memory

import (
	_ "net" // links the C library, as the programs do in a plain build
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"testing"
)

const confinedJob = "CONFINED_JOB"

// confined runs job in a process of its own, with 4 GiB of addresses.
func confined(t *testing.T, job func()) (syscall.WaitStatus, []byte) {
	if os.Getenv(confinedJob) != "" {
		Confine()
		job()
		t.SkipNow()
	}
	if builtWith("-race", "true") {
		t.Skip("the race detector reserves terabytes of addresses")
	}
	cmd := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -v 4194304 && exec "$@"`, "sh", os.Args[0], "-test.run", "^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), confinedJob+"=1")
	out, _ := cmd.CombinedOutput()
	return cmd.ProcessState.Sys().(syscall.WaitStatus), out
}

func TestRunningOutOfMemoryDoesNotPassForARefusal(t *testing.T) {
	status, out := confined(t, func() { garbage = make([]byte, 1<<30); garbage = make([]byte, 8*len(garbage)) })
	if status.Signal() != syscall.SIGABRT {
		t.Errorf("exit status %d: %.500s", status.ExitStatus(), out)
	}
}

func TestThreadsLeaveTheHeapItsAddresses(t *testing.T) {
	status, out := confined(t, func() {
		var started, done sync.WaitGroup
		done.Add(1)
		defer done.Done()
		for range 200 {
			started.Add(1)
			go func() {
				runtime.LockOSThread()
				started.Done()
				done.Wait()
			}()
		}
		started.Wait()
		garbage = make([]byte, Allowed()*9/10)
	})
	if status != 0 {
		t.Errorf("status %#x: %.500s", status, out)
	}
}
