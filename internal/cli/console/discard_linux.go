package console

import "golang.org/x/sys/unix"

// discardTyped is tcflush(fd, TCIFLUSH), which also drops a line that has not been ended.
func discardTyped(fd uintptr) error { return unix.IoctlSetInt(int(fd), unix.TCFLSH, unix.TCIFLUSH) }
