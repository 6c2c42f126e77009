package machine

import (
	"cmp"
	"fmt"
	"os/exec"
	"runtime"
	"time"
)

// A Share is the part of this machine that stands for another.
type Share struct {
	// Cores are the operating system's numbers for them.
	Cores  []int
	Memory uint64
	// Meter, if set, counts what the share's programs use.
	Meter *Meter
	// Glance is how often a program's memory is read, if not every 10 ms.
	Glance time.Duration
	// Yields gives its programs the lowest priority, so that a crowd of them cannot starve the nodes that share their cores.
	Yields bool
}

// Divide gives each count that many of this process's cores. If there are too few, some are given twice, and shared is true.
func Divide(counts []int) (shares [][]int, shared bool) { return divide(ownCores(), counts) }

func divide(cores, counts []int) (shares [][]int, shared bool) {
	next := 0
	for _, count := range counts {
		var share []int
		for i := range min(count, len(cores)) {
			share = append(share, cores[(next+i)%len(cores)])
		}
		shares, next = append(shares, share), next+count
	}
	return shares, next > len(cores)
}

func firstCores() []int {
	cores := make([]int, runtime.NumCPU())
	for i := range cores {
		cores[i] = i
	}
	return cores
}

// Run runs a Go program on the share's cores, tells it that the share's memory is all that there
// is, and returns the most that it had resident. Nothing stops it from taking more.
func (s Share) Run(cmd *exec.Cmd) (peak uint64, err error) {
	cmd.Env = append(cmd.Environ(), fmt.Sprint("GOMAXPROCS=", len(s.Cores)), fmt.Sprint("GOMEMLIMIT=", s.Memory))
	started, ended := make(chan error), make(chan error)
	go func() {
		// A child inherits the cores of the thread that starts it. The thread stays locked, and so ends with this goroutine.
		runtime.LockOSThread()
		err := keepToCores(cmd, s.Cores)
		if err == nil && s.Yields {
			err = yield()
		}
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			ended <- cmd.Wait()
		}
	}()
	if err := <-started; err != nil {
		return 0, err
	}
	if s.Meter != nil {
		s.Meter.follow(cmd.Process.Pid)
		defer func() { s.Meter.settle(cmd.Process.Pid, cmd.ProcessState) }()
	}
	// The peak that a child leaves behind is never below its parent's, so it is read while the child lives.
	for tick := time.Tick(cmp.Or(s.Glance, 10*time.Millisecond)); ; {
		peak = max(peak, PeakSoFar(cmd.Process.Pid))
		select {
		case err := <-ended:
			return peak, err
		case <-tick:
		}
	}
}
