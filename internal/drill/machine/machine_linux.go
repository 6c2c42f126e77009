package machine

import (
	"os"
	"runtime/debug"
	"syscall"

	"golang.org/x/sys/unix"
)

// CanEvict says whether Evict does anything on this system.
const CanEvict = true

func evict(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) }

// UseHugePages asks for huge pages under the next so many bytes of heap, which
// spares a large state most of its address translations. Go has no setting for
// it, but advice on a range outlives the slice that first occupied the range.
func UseHugePages(bytes uint64) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}

// Usage returns a finished process's peak memory and what it read from disk, in bytes.
func Usage(p *os.ProcessState) (peak, read uint64) {
	usage := p.SysUsage().(*syscall.Rusage)
	return uint64(usage.Maxrss) << 10, uint64(usage.Inblock) << 9
}
