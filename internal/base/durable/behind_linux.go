package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriting has the disk begin on a file's new pages, and does not wait.
func startWriting(f *os.File) {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	// This form leaves any failure to be reported by the fsync that follows.
	_ = conn.Control(func(fd uintptr) { _ = unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
}

// dropCached has the next reads of a file go to the disk, but for pages that are yet to be written.
func dropCached(f *os.File) {
	conn, err := f.SyscallConn()
	if err != nil {
		return
	}
	_ = conn.Control(func(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) })
}
