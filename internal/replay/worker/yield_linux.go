package worker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// yield has the calling goroutine give way to the process's others, until it ends.
// Scanners do, since the shards and the network can use only a few cores, and the
// replay ends no sooner than they do.
func yield() {
	const nice = 10
	runtime.LockOSThread()                                       // the thread ends with the goroutine
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nice) // it only costs time to go without
}
