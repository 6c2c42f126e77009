package stored

import (
	"os"

	"golang.org/x/sys/unix"
)

// setDirect asks that reads of f go around the page cache, or no longer. A file
// system that cannot do that refuses, and its reads work as ever.
func setDirect(f *os.File, on bool) {
	flags := 0
	if on {
		flags = unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, flags)
}

// adviseHuge asks for huge pages under b. A direct read into small ones takes many
// more requests of the disk, and is a third as fast.
func adviseHuge(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }
