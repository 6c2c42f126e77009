package load

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"time"
)

// A Process is a server on this machine.
type Process struct {
	Name, Role string
	PID        int
}

// Usage is what a process took during the run.
type Usage struct {
	Name  string  `json:"name"`
	Role  string  `json:"role"`
	Cores float64 `json:"cores"`
	// MemoryMiB is resident at the end.
	MemoryMiB int64 `json:"memory_mib"`
}

const roleLoad = "load"

// A meter reads Linux's accounts of processes. Elsewhere it finds nothing.
type meter struct {
	processes []Process
	began     time.Time
	ticks     []int64
}

func startMeter(servers []Process) *meter {
	m := &meter{processes: append([]Process{{roleLoad, roleLoad, os.Getpid()}}, servers...), began: time.Now()}
	for _, p := range m.processes {
		ticks, _, _ := readStat(p.PID)
		m.ticks = append(m.ticks, ticks)
	}
	return m
}

// stop leaves out the processes that have ended.
func (m *meter) stop() (all []Usage) {
	const ticksPerSecond = 100
	seconds := time.Since(m.began).Seconds()
	for i, p := range m.processes {
		if ticks, pages, ok := readStat(p.PID); ok {
			all = append(all, Usage{
				Name:      p.Name,
				Role:      p.Role,
				Cores:     float64(ticks-m.ticks[i]) / ticksPerSecond / seconds,
				MemoryMiB: pages * int64(os.Getpagesize()) >> 20,
			})
		}
	}
	return all
}

// readStat returns a process's processor time and resident pages; see proc_pid_stat(5).
func readStat(pid int) (ticks, pages int64, ok bool) {
	const state, utime, stime, rss = 3, 14, 15, 24
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
	if err != nil || len(fields) <= rss-state {
		return 0, 0, false
	}
	field := func(n int) int64 {
		value, _ := strconv.ParseInt(string(fields[n-state]), 10, 64)
		return value
	}
	return field(utime) + field(stime), field(rss), true
}
