package machine

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

func ownCores() (cores []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return firstCores()
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// keepToCores confines the calling thread, and has cmd killed if that thread ends first.
func keepToCores(cmd *exec.Cmd, cores []int) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set)
}

// PeakSoFar is the most memory that a running process has had.
func PeakSoFar(pid int) uint64 { return memoryOf(fmt.Sprint("/proc/", pid), "VmHWM:") }

// memoryOf is 0 for a process that has ended.
func memoryOf(process, field string) (bytes uint64) {
	status, _ := os.ReadFile(process + "/status")
	_, line, _ := strings.Cut(string(status), field)
	_, _ = fmt.Sscan(line, &bytes)
	return bytes << 10
}

// HeldUnder looks at this process's children that have a file open under dir. It returns
// the bytes of those files that have no name, which DiskUsed misses, and the children's memory.
func HeldUnder(dir string) (unnamed, resident uint64) {
	lists, _ := filepath.Glob("/proc/self/task/*/children") // these patterns are valid
	for _, list := range lists {
		children, _ := os.ReadFile(list) // any thread, process or file may be gone by now
		for _, pid := range strings.Fields(string(children)) {
			descriptors, _ := filepath.Glob("/proc/" + pid + "/fd/*")
			var memory uint64
			for _, fd := range descriptors {
				if path, _ := os.Readlink(fd); !strings.HasPrefix(path, dir+"/") {
					continue
				}
				memory = memoryOf("/proc/"+pid, "VmRSS:")
				var stat unix.Stat_t
				if unix.Stat(fd, &stat) == nil && stat.Nlink == 0 {
					unnamed += uint64(stat.Size)
				}
			}
			resident += memory
		}
	}
	return unnamed, resident
}

// yield lowers the priority of the calling thread alone, which its children inherit.
func yield() error { return unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19) }
