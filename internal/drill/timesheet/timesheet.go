// Package timesheet measures where the time of a job on several machines goes.
//
// The job is a list of steps, grouped into phases. Each step ends when the machines that
// work on it have finished. The machines are read many times a second, and each moment of
// each one is put down to its link, its cores, its disk, or whomever it was waiting for.
package timesheet

import (
	"context"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/machine"
)

// A Machine takes part in the job.
type Machine struct {
	Name  string
	Cores int
	Read  func() Reading
}

// A Reading has a machine's totals so far.
type Reading struct {
	machine.Use
	Pulled, Sent uint64
	// Down and Up are how long each direction of its link has been busy.
	Down, Up time.Duration
}

// Replies is what a machine waits for while it is idle with its own part of a step unfinished: round trips, servers and timers.
const Replies = "replies"

// A Row is one machine's part in one phase. Times are in seconds.
type Row struct {
	Phase   string  `json:"phase"`
	Machine string  `json:"party"`
	Seconds float64 `json:"seconds"`
	// Finished is when it finished its last step of the phase, from the start of the job. It is 0 if it had none.
	Finished float64 `json:"finished_s"`

	// These add up to Seconds. Waiting is by whom it was for.
	Computing    float64            `json:"computing_s"`
	Transferring float64            `json:"transferring_s"`
	OnDisk       float64            `json:"on_disk_s"`
	Waiting      map[string]float64 `json:"waiting_s"`

	// These overlap. The shares are of what all its cores, and its link's busier direction, could have done.
	CPU       float64 `json:"cpu_s"`
	CPUShare  float64 `json:"cpu_share"`
	Pulled    uint64  `json:"pulled_bytes"`
	Sent      uint64  `json:"sent_bytes"`
	LinkShare float64 `json:"link_share"`
	Disk      uint64  `json:"disk_bytes"`
	// IOWait is how long at least one thread waited for the disk.
	IOWait float64 `json:"io_wait_s"`
}

// An account is a machine's row of the present phase, as it is being filled.
type account struct {
	Machine
	row           Row
	first, last   Reading
	working       bool
	idleInTheStep float64
}

// A Sheet is safe for concurrent use.
type Sheet struct {
	mu                      sync.Mutex
	accounts                []*account
	began, phaseBegan, read time.Time
	phase                   string
	// awaited is who has finished the present step last, or else the first who works on it.
	awaited string
	rows    []Row
}

// New returns the sheet of a job that begins now.
func New(machines ...Machine) *Sheet {
	s := &Sheet{began: time.Now()}
	s.read = s.began
	for _, m := range machines {
		s.accounts = append(s.accounts, &account{Machine: m, last: m.Read()})
	}
	return s
}

const interval = 100 * time.Millisecond

// Watch reads the machines until ctx ends.
func (s *Sheet) Watch(ctx context.Context) {
	for sleep.For(ctx, interval) {
		s.mu.Lock()
		s.sample()
		s.mu.Unlock()
	}
}

// Step ends the last step, and begins one on which at least one works. They need not be among the machines.
func (s *Sheet) Step(phase string, workers ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endStep()
	if phase != s.phase {
		s.endPhase()
		s.phase, s.phaseBegan = phase, s.read
		for _, a := range s.accounts {
			a.row, a.first = Row{Phase: phase, Machine: a.Name, Waiting: map[string]float64{}}, a.last
		}
	}
	s.awaited = workers[0]
	for _, a := range s.accounts {
		a.working = slices.Contains(workers, a.Name)
	}
}

// Finished notes that one machine has done its part of the step. The others' ends with the step.
func (s *Sheet) Finished(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sample()
	for _, a := range s.accounts {
		if a.Name == name {
			s.finish(a)
		}
	}
}

// End ends the job, and returns its rows by phase and machine.
func (s *Sheet) End() []Row {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endStep()
	s.endPhase()
	s.phase = ""
	return s.rows
}

func (s *Sheet) finish(a *account) {
	if a.working {
		a.working, a.row.Finished, s.awaited = false, s.read.Sub(s.began).Seconds(), a.Name
	}
}

func (s *Sheet) endStep() {
	s.sample()
	for _, a := range s.accounts {
		s.finish(a)
	}
	for _, a := range s.accounts {
		a.wait(s.awaited, a.idleInTheStep)
		a.idleInTheStep = 0
	}
}

func (s *Sheet) endPhase() {
	seconds := s.read.Sub(s.phaseBegan).Seconds()
	if s.phase == "" || seconds == 0 {
		return
	}
	for _, a := range s.accounts {
		row, was, is := a.row, a.first, a.last
		row.Seconds, row.CPU = seconds, (is.CPU - was.CPU).Seconds()
		row.Pulled, row.Sent, row.Disk = is.Pulled-was.Pulled, is.Sent-was.Sent, is.Disk-was.Disk
		row.CPUShare, row.LinkShare = row.CPU/seconds/float64(a.Cores), linkTime(was, is)/seconds
		s.rows = append(s.rows, row)
	}
}

func (s *Sheet) sample() {
	if s.phase == "" {
		return
	}
	now := time.Now()
	for _, a := range s.accounts {
		a.add(a.Read(), now.Sub(s.read).Seconds())
	}
	s.read = now
}

func linkTime(was, is Reading) float64 { return max(is.Down-was.Down, is.Up-was.Up).Seconds() }

// add divides the seconds since the last reading. A machine computes while it transfers, so the one of those
// that is nearer to its limit has the first claim on them. One busy core counts as computing.
func (a *account) add(now Reading, seconds float64) {
	cpu, link, left := (now.CPU - a.last.CPU).Seconds(), linkTime(a.last, now), seconds
	claim := func(total *float64, wanted float64) {
		granted := min(left, wanted)
		*total, left = *total+granted, left-granted
	}
	if cpu/float64(a.Cores) > link {
		claim(&a.row.Computing, cpu)
		claim(&a.row.Transferring, link)
	} else {
		claim(&a.row.Transferring, link)
		claim(&a.row.Computing, cpu)
	}
	if now.Blocked {
		a.row.IOWait += seconds
		claim(&a.row.OnDisk, left)
	}
	if a.working {
		a.wait(Replies, left)
	} else {
		a.idleInTheStep += left
	}
	a.last = now
}

func (a *account) wait(whom string, seconds float64) {
	if seconds > 0 {
		a.row.Waiting[whom] += seconds
	}
}
