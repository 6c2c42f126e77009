package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/drill/timesheet"
	"meridian.example/cadastre/internal/provenlog/owncopy"
)

// A Computer is what a party works on. As a flag it is written CORES:GIB, such as 4:12, or CORES:GIB:DISK, such as 4:12:2GB.
type Computer struct {
	Cores  int
	Memory uint64
	// Disk, unless empty, bounds the party's own copy of the log.
	Disk string
}

// ParseComputer reads CORES:GIB or CORES:GIB:DISK.
func ParseComputer(text string) (Computer, error) {
	before, after, _ := strings.Cut(text, ":")
	after, disk, bounded := strings.Cut(after, ":")
	_, err3 := humanize.ParseBytes(disk)
	cores, err1 := strconv.ParseUint(before, 10, 12)
	gib, err2 := strconv.ParseUint(after, 10, 16)
	if err1 != nil || err2 != nil || bounded && err3 != nil || cores == 0 || gib == 0 {
		return Computer{}, fmt.Errorf("%.40q is no machine: give its cores, its GiB of memory, and any bound on its copy of the log, as in 4:12 or 4:12:2GB", text)
	}
	return Computer{int(cores), gib << 30, disk}, nil
}

// Means are a party's computer and its link to the witnesses, mirrors and replicas.
type Means struct {
	Computer
	Link link.Shape
	// Under, unless empty, is the directory in which the party gets its home, as on another disk.
	Under string
	// nearWitnesses leaves those off the link.
	nearWitnesses bool
}

// manyWitnesses is the most that every party reaches over its link. Each costs a party about 7 of this process's descriptors. With more,
// only the operator, the last trustee and the timed sitting do, and that sitting ends before the clock starts.
const manyWitnesses = 400

// PartyResult is what one party had and used.
type PartyResult struct {
	Name        string `json:"name"`
	Cores       int    `json:"cores"`
	MemoryLimit uint64 `json:"memory_limit_bytes"`
	Link        string `json:"link"`

	Pulled           uint64  `json:"pulled_bytes"`
	PulledAfterFence uint64  `json:"pulled_after_fence_bytes"`
	Sent             uint64  `json:"sent_bytes"`
	PeakMemory       uint64  `json:"peak_memory_bytes"`
	PeakDisk         uint64  `json:"peak_disk_bytes"`
	CPUSeconds       float64 `json:"cpu_s"`
}

// A party is somebody with a machine of their own. Its commands see only the
// files in its home, and its trust file leads only to relays on its link.
type party struct {
	name, home string
	share      machine.Share
	disk       string
	shape      link.Shape
	link       *link.Link
	// cosigners has each one's URL on the link by name, and replicas has theirs.
	cosigners map[string]string
	replicas  []string
	stage     *run
	// log has what its commands printed on standard error.
	log     *progress.Log
	logFile string
	// waiting is its command that waits for the others, or nil.
	waiting *waitingCommand

	beforeFence    uint64
	mu             sync.Mutex
	peak, peakDisk uint64
	// unclocked is the processor time of its commands before the clock.
	unclocked time.Duration
}

func (r *run) newParty(name string, means Means, cores []int) (*party, error) {
	home, err := r.makeHome(name, means.Under)
	if err != nil {
		return nil, err
	}
	p := &party{
		name: name, home: home, share: machine.Share{Cores: cores, Memory: means.Memory, Meter: new(machine.Meter)}, disk: means.Disk, stage: r,
		shape: means.Link, link: link.New(means.Link), cosigners: map[string]string{},
	}
	r.closers = append(r.closers, p.link)
	for _, n := range r.cluster.Nodes() {
		if n.Role == cluster.Witness && means.nearWitnesses {
			p.cosigners[n.Name] = n.URL
			continue
		}
		address, err := p.link.Relay(cmp.Or(r.fronts[n], n.Address()))
		if err != nil {
			return nil, err
		}
		if n.Role == cluster.Replica {
			p.replicas = append(p.replicas, "http://"+address)
		} else {
			p.cosigners[n.Name] = "http://" + address
		}
	}
	// The log outlasts a home on another disk.
	return p, errors.Join(p.logTo(r.scratch(name, "log")), r.writeTrust(p.trust(), p.cosigners, p.replicas))
}

func (p *party) logTo(path string) error {
	file, err := os.Create(path)
	if err == nil {
		p.log, p.logFile, p.stage.closers = progress.New(file), path, append(p.stage.closers, file)
	}
	return err
}

func (p *party) file(parts ...string) string {
	return filepath.Join(append([]string{p.home}, parts...)...)
}

func (p *party) trust() string { return p.file("trust") }

// dir is the party's --dir.
func (p *party) dir() string { return p.file("audit") }

// receive gives the party a file that it has had all along, such as its key.
func (p *party) receive(from, name string) error {
	b, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return durable.WriteFile(p.file(name), b, 0o600)
}

// cadastre runs one command on the party's machine. Its standard output goes to out, which may be nil.
func (p *party) cadastre(ctx context.Context, out io.Writer, args ...string) error {
	return p.runWatched(ctx, nil, out, nil, args)
}

func (p *party) runWatched(ctx context.Context, stdin io.Reader, out io.Writer, watch func(line string), args []string) error {
	binary, err := p.stage.cluster.Binary(ctx)
	if err != nil {
		return err
	}
	output := &relay{prefix: args[0], log: p.log, watch: watch}
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = stdin, out, output
	cmd.Env = append(cmd.Environ(), "CADASTRE_MEMORY="+p.file("memory"), owncopy.LimitVariable+"="+p.disk)
	peak, err := p.share.Run(cmd)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peak = max(p.peak, peak)
	if err := output.failure(cmd, err); err != nil {
		return fmt.Errorf("%w (see %s)", err, p.logFile)
	}
	return nil
}

func (p *party) machine() timesheet.Machine {
	return timesheet.Machine{Name: p.name, Cores: len(p.share.Cores), Read: func() timesheet.Reading {
		down, up := p.link.Busy()
		return timesheet.Reading{Use: p.share.Meter.Read(), Pulled: p.link.Pulled(), Sent: p.link.Sent(), Down: down, Up: up}
	}}
}

// measureDisk notes what the party's files take, with so many bytes that links have spared it. It returns that, and its commands' memory.
func (p *party) measureDisk(linked uint64) (disk, resident uint64) {
	named, _ := machine.DiskUsed(p.home) // what it could not read is left out
	unnamed, resident := machine.HeldUnder(p.home)
	disk = named + unnamed + linked
	p.mu.Lock()
	defer p.mu.Unlock()
	p.peakDisk = max(p.peakDisk, disk)
	return disk, resident
}

// result needs all the party's commands to have ended.
func (p *party) result() PartyResult {
	return PartyResult{
		Name: p.name, Cores: len(p.share.Cores), MemoryLimit: p.share.Memory, Link: p.shape.String(),
		Pulled: p.link.Pulled(), PulledAfterFence: p.link.Pulled() - p.beforeFence, Sent: p.link.Sent(), PeakMemory: p.peak, PeakDisk: p.peakDisk,
		CPUSeconds: (p.share.Meter.Read().CPU - p.unclocked).Seconds(),
	}
}
