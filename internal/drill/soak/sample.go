package soak

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/machine"
)

// A Sample is one look at one server.
type Sample struct {
	Seconds float64 `json:"seconds"`
	// Entries is the size of the registry's log.
	Entries uint64       `json:"entries"`
	Name    string       `json:"name"`
	Role    cluster.Role `json:"role"`
	// Start counts the server's restarts.
	Start int `json:"start"`
	// CPU is the processor time that it has used since, in seconds.
	CPU    float64 `json:"cpu_s"`
	Gauges gauges  `json:"gauges"`
}

// A server is one start of a node.
type server struct {
	name, dir, log string
	role           cluster.Role
	start          int
	metrics        string // host:port
}

// servers has the latest start of each node.
type servers struct {
	mu     sync.Mutex
	byName map[string]server
}

func newServers() *servers { return &servers{byName: map[string]server{}} }

// expose notes a node that is about to start, and has it serve its metrics.
func (s *servers) expose(n *cluster.Node, cmd *exec.Cmd) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.byName[n.Name]
	next := server{name: n.Name, dir: n.Dir, log: n.Log, role: n.Role, start: last.start + 1, metrics: last.metrics}
	if n.Role == cluster.Witness || n.Role == cluster.Mirror {
		next.metrics = n.Address()
	} else {
		if next.metrics == "" {
			free, err := cluster.FreePorts(1)
			if err != nil {
				cmd.Err = err
				return
			}
			next.metrics = free[0]
		}
		cmd.Args = append(cmd.Args, "--metrics-listen", next.metrics)
	}
	s.byName[n.Name] = next
}

// watch samples every running server until ctx ends, and writes each sample as it is taken.
func (s *servers) watch(ctx context.Context, every time.Duration, entries func() uint64, w io.Writer) (all []Sample, _ error) {
	began, lines := time.Now(), json.NewEncoder(w)
	for tick := time.Tick(every); ctx.Err() == nil; {
		for _, sample := range s.sample(ctx) {
			sample.Seconds, sample.Entries = time.Since(began).Round(time.Millisecond).Seconds(), entries()
			all = append(all, sample)
			if err := lines.Encode(sample); err != nil {
				return all, err
			}
		}
		select {
		case <-ctx.Done():
		case <-tick:
		}
	}
	return all, nil
}

func (s *servers) sample(ctx context.Context) []Sample {
	s.mu.Lock()
	known := slices.Collect(maps.Values(s.byName))
	s.mu.Unlock()
	processes := children()
	samples := make([]Sample, len(known))
	var wg sync.WaitGroup
	for i, n := range known {
		if process, running := processes[n.dir]; running {
			samples[i] = Sample{Name: n.name, Role: n.role, Start: n.start, CPU: machine.UseOf(process.PID).CPU.Seconds(), Gauges: gauges{}}
			wg.Go(func() {
				g := samples[i].Gauges
				deleted := g.readProcess(process)
				g.readDisk(n, deleted)
				g.readMetrics(ctx, "http://"+n.metrics+"/metrics")
			})
		}
	}
	wg.Wait()
	return slices.DeleteFunc(samples, func(s Sample) bool { return s.Gauges == nil })
}

// children returns this process's, by the --dir that each was given. Without Linux's /proc there are none.
func children() map[string]procfs.Proc {
	found := map[string]procfs.Proc{}
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err != nil || stat.PPID != os.Getpid() {
			continue
		}
		args, _ := p.CmdLine()
		if i := slices.Index(args, "--dir"); i >= 0 && i+1 < len(args) {
			found[args[i+1]] = p
		}
	}
	return found
}
