package crash

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"unsafe"

	"golang.org/x/sys/windows"
)

// watched is set in the environment of the second process.
const watched = "CADASTRE_WATCHED"

const (
	// ambiguous is the status of the runtime's crashes, and of refusals.
	ambiguous = 2
	// refused stands for a refusal between the two processes.
	refused = 0x10002
	// aborted is what a Unix shell shows for a crash.
	aborted = 128 + int(syscall.SIGABRT)
)

// Apart runs main in a second process, and returns its exit status.
func Apart(main func() int) int {
	if os.Getenv(watched) != "" {
		_ = os.Unsetenv(watched) // A command that it starts watches for itself.
		if status := main(); status != ambiguous {
			return status
		}
		return refused
	}
	status, err := watch()
	switch {
	case err != nil:
		fmt.Fprintln(os.Stderr, "cannot start the command:", err)
		return 1
	case status == refused:
		return ambiguous
	case status == ambiguous:
		return aborted
	}
	return status
}

func watch() (status int, _ error) {
	self, err := os.Executable()
	if err != nil {
		return 0, err
	}
	if err := endTogether(); err != nil {
		return 0, err
	}
	// The console sends Ctrl-C to both processes, and the second decides what it means.
	signal.Notify(make(chan os.Signal, 1), os.Interrupt, syscall.SIGTERM)
	cmd := &exec.Cmd{Path: self, Args: os.Args, Env: append(os.Environ(), watched+"=1"), Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	if err := cmd.Run(); cmd.ProcessState == nil {
		return 0, err
	}
	return cmd.ProcessState.ExitCode(), nil
}

// endTogether has Windows end this process's descendants when it ends, however it does.
func endTogether() error {
	job, err := windows.CreateJobObject(nil, nil) // Only the end of the process closes it.
	if err != nil {
		return err
	}
	var limits windows.JOBOBJECT_EXTENDED_LIMIT_INFORMATION
	limits.BasicLimitInformation.LimitFlags = windows.JOB_OBJECT_LIMIT_KILL_ON_JOB_CLOSE
	if _, err := windows.SetInformationJobObject(job, windows.JobObjectExtendedLimitInformation, uintptr(unsafe.Pointer(&limits)), uint32(unsafe.Sizeof(limits))); err != nil {
		return err
	}
	return windows.AssignProcessToJobObject(job, windows.CurrentProcess())
}
