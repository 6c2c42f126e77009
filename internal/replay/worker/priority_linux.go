package worker

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// giveWay has the calling goroutine yield its core to all that is not scanning, for as long as it
// lives. Any span can be scanned later, but the end of the replay waits for each shard in turn.
func giveWay() {
	const niceness = 10
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // it only saves time
}
