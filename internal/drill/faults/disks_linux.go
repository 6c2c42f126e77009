package faults

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// fillDisk makes every write to a file fail, by limiting the size of files to nothing.
func fillDisk(pid int) (mend func() error, err error) {
	var old unix.Rlimit
	if err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, nil, &old); err == nil {
		err = unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: old.Max}, nil)
	}
	if err != nil {
		return nil, skipped("a node's files cannot be limited here: " + err.Error())
	}
	return func() error {
		if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &old, nil); !errors.Is(err, unix.ESRCH) {
			return err
		}
		return nil
	}, nil
}

// failSyncs has strace answer every fsync with EIO.
func failSyncs(pid int) (mend func() error, err error) { return meddleWithSyncs(pid, "error=EIO") }

// slowSyncs has strace hold up every fsync.
func slowSyncs(pid int) (mend func() error, err error) {
	return meddleWithSyncs(pid, fmt.Sprint("delay_exit=", slowSync.Microseconds()))
}

func meddleWithSyncs(pid int, how string) (mend func() error, err error) {
	cmd := exec.Command("strace", "-f", "-o", os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:"+how, "-p", strconv.Itoa(pid))
	messages, err := cmd.StderrPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return nil, skipped("it needs strace: " + err.Error())
	}
	mend = func() error {
		_ = cmd.Process.Signal(unix.SIGTERM) // It has gone already if the node has.
		_, _ = io.Copy(io.Discard, messages)
		_ = cmd.Wait()
		return nil
	}
	if first, _ := bufio.NewReader(messages).ReadString('\n'); !strings.Contains(first, " attached") {
		return nil, errors.Join(skipped(fmt.Sprintf("strace may not trace a node here: %q", first)), mend())
	}
	return mend, nil
}
