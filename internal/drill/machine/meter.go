package machine

import (
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Use is what some programs have used so far.
type Use struct {
	CPU time.Duration
	// Disk counts the bytes that were read from a disk or written for one. Files in memory take none.
	Disk uint64
	// Blocked says that a thread is waiting for a disk at this moment.
	Blocked bool
}

// A Meter adds up the use of the programs that run on a Share. Without Linux's /proc it learns of each only at its end.
// The zero value is ready, and safe for concurrent use.
type Meter struct {
	mu    sync.Mutex
	ended Use
	// running has the last reading of each process, since its accounts vanish a moment before it is settled.
	running map[int]Use
}

func (m *Meter) follow(pid int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running == nil {
		m.running = map[int]Use{}
	}
	m.running[pid] = Use{}
}

func (m *Meter) settle(pid int, ended *os.ProcessState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.running[pid]
	delete(m.running, pid)
	if ended != nil {
		const blockSize = 512
		usage := ended.SysUsage().(*syscall.Rusage)
		last.CPU = max(last.CPU, ended.UserTime()+ended.SystemTime())
		last.Disk = max(last.Disk, uint64(usage.Inblock+usage.Oublock)*blockSize)
	}
	m.ended.CPU, m.ended.Disk = m.ended.CPU+last.CPU, m.ended.Disk+last.Disk
}

// Read returns totals, which never fall.
func (m *Meter) Read() Use {
	m.mu.Lock()
	defer m.mu.Unlock()
	total := m.ended
	for pid, last := range m.running {
		now := UseOf(pid)
		last = Use{CPU: max(last.CPU, now.CPU), Disk: max(last.Disk, now.Disk)}
		m.running[pid] = last
		total = Use{total.CPU + last.CPU, total.Disk + last.Disk, total.Blocked || now.Blocked}
	}
	return total
}

// UseOf reads a process so far. It leaves out whatever it cannot read, as of a process that has ended.
func UseOf(pid int) (use Use) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return use
	}
	stat, _ := process.Stat()
	io, _ := process.IO()
	use = Use{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Disk: io.ReadBytes + io.WriteBytes}
	// The kernel's own account of delays is usually switched off, so the threads are sampled.
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		if stat, _ := thread.Stat(); stat.State == "D" {
			use.Blocked = true
			break
		}
	}
	return use
}
