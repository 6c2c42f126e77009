package memory

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

func ofMachine() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system)                            // fails only on a bad pointer
	ram := uint64(system.Totalram) * uint64(system.Unit) //nolint:unconvert // narrower on some systems
	// The runtime reserves over a gigabyte of addresses that it never uses.
	return min(ram, addressLimit()/2)
}

// ofGroup is the limit of a container or a systemd unit. Outside those there is none to be read.
func ofGroup() uint64 {
	if limit, err := memlimit.FromCgroup(); err == nil {
		return limit
	}
	return math.MaxUint64
}

func addressLimit() uint64 {
	var addresses unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_AS, &addresses) != nil {
		return unix.RLIM_INFINITY
	}
	return addresses.Cur
}

func confine() {
	// A core dump would hold private keys, and could fill a disk.
	_ = unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{})
	if addressLimit() != unix.RLIM_INFINITY {
		shrinkThreads()
	}
}

// A plain `go build` links the C library, for looking up names. That reserves 8 MiB
// of stack and a heap of 64 MiB for each thread, which on 32 cores is 3 GiB of
// addresses. It reads both settings only at the start, so this starts again.
func shrinkThreads() {
	const heaps, stackSize = "MALLOC_ARENA_MAX", 1 << 20
	self, err := os.Executable()
	if err != nil || !builtWith("CGO_ENABLED", "1") || os.Getenv(heaps) != "" {
		return
	}
	var stack unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_STACK, &stack) == nil {
		stack.Cur = min(stack.Cur, stackSize)
		_ = unix.Setrlimit(unix.RLIMIT_STACK, &stack)
	}
	_ = unix.Exec(self, os.Args, append(os.Environ(), heaps+"=1")) // else go on as we are
}

func builtWith(key, value string) bool {
	build, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(build.Settings, debug.BuildSetting{Key: key, Value: value})
}

// Many systems give huge pages only to ranges that ask, and Go's heap does not.
// So this has the heap map one large range, asks for that, and frees it
// untouched. The advice stays with the addresses, which the heap then reuses.
func expect(size uint64) {
	// Under a limit on addresses, or with overcommit off, even those may be refused.
	if addressLimit() != unix.RLIM_INFINITY {
		return
	}
	size = min(size, Allowed()/4)
	probe, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return
	}
	supported := unix.Madvise(probe, unix.MADV_HUGEPAGE) == nil
	if unix.Munmap(probe) == nil && supported {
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
