package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func allowed() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                              // fails only on a bad pointer
	least := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // narrower on some systems
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")    // absent or "max" outside a container
	if limit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
		least = min(least, limit)
	}
	var addresses unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &addresses) == nil {
		// The runtime and its threads reserve over a gigabyte that they never use.
		least = min(least, addresses.Cur/2)
	}
	return least
}

// Many systems give huge pages only to ranges that ask, and Go's heap does not.
// So this has the heap map one large range, asks for that, and frees it
// untouched. The advice stays with the addresses, which the heap then reuses.
func expect(size uint64) {
	var system unix.Sysinfo_t
	// Under a limit, or with overcommit off, even addresses may be refused.
	if unix.Sysinfo(&system) != nil || debug.SetMemoryLimit(-1) < 1<<62 {
		return
	}
	size = min(size, uint64(system.Totalram)*uint64(system.Unit)/4) //nolint:unconvert // narrower on some systems
	probe, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	supported := unix.Madvise(probe, unix.MADV_HUGEPAGE) == nil
	if unix.Munmap(probe) == nil && supported {
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		advise(size)
		runtime.GC()
	}
}

// advise takes the range in pieces, because the heap zeroes the whole of an
// allocation if any page of it was used before. No collection may run meanwhile.
func advise(size uint64) {
	const piece = 16 << 20
	for range size / piece {
		_ = unix.Madvise(make([]byte, piece), unix.MADV_HUGEPAGE) // it is only advice
	}
}

// The table never shrinks, so one descriptor with a high number is enough.
func expectFiles(n int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(uint64(n), limit.Cur)) - 1
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(fd)
	}
}
