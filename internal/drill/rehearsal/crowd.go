package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/link"
	"meridian.example/cadastre/internal/drill/lists"
	"meridian.example/cadastre/internal/drill/load"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
)

// CrowdOptions have many members list all that ever concerned them, all at once, as soon as the recovery's base is out.
type CrowdOptions struct {
	// Members is how many, or 0 for none. Updates is how many edits are sent each second meanwhile.
	Members, Updates int
	// Limit, unless 0, is when those who have not finished are stopped.
	Limit time.Duration
}

// CrowdResult is what that took.
type CrowdResult struct {
	Members    int `json:"members"`
	Unfinished int `json:"unfinished"`
	// Seconds run until the last has finished or is stopped. Half had by Median, and 99 in 100 by P99.
	Seconds float64 `json:"seconds"`
	Median  float64 `json:"p50_s"`
	P99     float64 `json:"p99_s"`
	// Changes is how many they listed in all, and Pulled is what their links carried.
	Changes uint64 `json:"changes"`
	Pulled  uint64 `json:"pulled_bytes"`
	// Typical has the median number of changes, and Busiest the most. Dearest came nearest to 10 MB and 2 kB a change, or went furthest past.
	Typical Lister `json:"typical"`
	Busiest Lister `json:"busiest"`
	Dearest Lister `json:"dearest"`
	// Slowest are the last few to end.
	Slowest []Lister `json:"slowest"`
	// PeakMemory is the most that any took. CPUSeconds are those of all the members, all the replicas and all the mirrors.
	PeakMemory uint64             `json:"peak_memory_bytes"`
	CPUSeconds map[string]float64 `json:"cpu_s"`
	Updates    load.EditsResult   `json:"updates"`
}

// A Lister is one of those members.
type Lister struct {
	Changes uint64  `json:"changes"`
	Pulled  uint64  `json:"pulled_bytes"`
	Seconds float64 `json:"seconds"`
}

// shareOfBound is what it pulled, as a part of what a member may need.
func (l Lister) shareOfBound() float64 { return float64(l.Pulled) / (10e6 + 2e3*float64(l.Changes)) }

// A crowdMember is a holder with a machine, a link and an address of its own.
type crowdMember struct {
	Lister
	list       lists.List
	link       *link.Link
	share      machine.Share
	home       string
	replicas   []string
	peakMemory uint64
}

func (in *incident) crowdSteps() []step {
	if in.options.Crowd.Members == 0 {
		return nil
	}
	return []step{{name: "many members' histories", do: in.runCrowd}}
}

func (in *incident) runCrowd(ctx context.Context) error {
	o := in.options.Crowd
	members, err := in.gatherCrowd(o.Members)
	defer func() {
		for _, m := range members {
			_ = m.link.Close() // which never fails
		}
	}()
	if err != nil {
		return err
	}
	records, err := in.Dir.Editables(in.expected, editedRecords)
	if err != nil {
		return err
	}
	editing, stopEdits := context.WithCancel(ctx)
	defer stopEdits()
	edits := make(chan []load.Edit, 1)
	in.background.Go(func() { edits <- load.SendEdits(editing, in.client, records, o.Updates, in.expected.Seed+1) })

	replicas, mirrors := cpuOf(in.cluster.Replicas), cpuOf(in.cluster.Mirrors)
	limited, cancel := context.WithTimeout(ctx, cmp.Or(o.Limit, 1000*time.Hour))
	defer cancel()
	failures, began := make([]error, len(members)), time.Now()
	var listing sync.WaitGroup
	for i, m := range members {
		listing.Go(func() {
			if err := m.watch(limited, in.run); limited.Err() == nil {
				failures[i] = err
			}
			m.Lister = Lister{m.list.Changes.Count, m.link.Pulled(), time.Since(began).Seconds()}
		})
	}
	listing.Wait()
	stopEdits()
	r := sumUpCrowd(members)
	r.CPUSeconds["replicas"], r.CPUSeconds["mirrors"] = cpuOf(in.cluster.Replicas)-replicas, cpuOf(in.cluster.Mirrors)-mirrors
	sent := <-edits
	r.Updates, in.result.Crowd = load.SumUpEdits(sent, time.Now()), r
	if failed := slices.DeleteFunc(sent, func(e load.Edit) bool { return e.Err == nil }); len(failed) > 0 {
		in.Log.Printf("updates failed from %.1f to %.1f s after the members began", failed[0].Ended.Sub(began).Seconds(), failed[len(failed)-1].Ended.Sub(began).Seconds())
	}
	in.Log.Printf("%d of %d members had finished after %.1f s; checking their lists", r.Members-r.Unfinished, r.Members, r.Seconds)
	return errors.Join(ctx.Err(), cmp.Or(failures...), in.checkLists(ctx, members))
}

// gatherCrowd draws holders evenly, so they are as unequal as the history's. The victim is always among them.
func (in *incident) gatherCrowd(count int) (members []*crowdMember, _ error) {
	truth, err := in.Dir.TrueState()
	if err != nil {
		return nil, err
	}
	victim := in.expected.Probe.Holder
	var others []entry.HolderID
	for id := range truth.Holders() {
		if id != entry.Pool && id != victim {
			others = append(others, id)
		}
	}
	if count > len(others)+1 {
		return nil, fmt.Errorf("the history has only %d holders: ask for fewer members than %d", len(others)+1, count)
	}
	rand.New(rand.NewPCG(in.expected.Seed, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	// They share the last three quarters of the cores, which leaves the rest to the nodes.
	halves, _ := machine.Divide([]int{runtime.NumCPU() / 4, runtime.NumCPU() - runtime.NumCPU()/4})
	cores, means, meter := halves[1], in.options.Member, new(machine.Meter)
	for i, id := range append([]entry.HolderID{victim}, others[:count-1]...) {
		m := &crowdMember{list: lists.List{Holder: id}, link: link.New(means.Link), home: in.scratch("crowd", strconv.Itoa(i))}
		m.share = machine.Share{Memory: means.Memory, Meter: meter, Glance: time.Second, Yields: true}
		for n := range min(means.Cores, len(cores)) {
			m.share.Cores = append(m.share.Cores, cores[(i+n)%len(cores)])
		}
		if runtime.GOOS == "linux" { // Nodes limit each address, and elsewhere loopback has only one.
			m.link.From = net.IPv4(127, 1, byte(i/250), byte(1+i%250))
		}
		members = append(members, m)
		if err := m.connect(in.run); err != nil {
			return members, fmt.Errorf("giving member %d its link: %w", i, err)
		}
	}
	return members, nil
}

// connect leaves the witnesses off the link, since a watch asks them only in a fence, and each relay takes a file descriptor.
func (m *crowdMember) connect(r *run) error {
	mirrors := map[string]string{}
	for _, n := range slices.Concat(r.cluster.Mirrors, r.cluster.Replicas) {
		address, err := m.link.Relay(cmp.Or(r.fronts[n], n.Address()))
		if err != nil {
			return err
		}
		if n.Role == cluster.Replica {
			m.replicas = append(m.replicas, "http://"+address)
		} else {
			mirrors[n.Name] = "http://" + address
		}
	}
	if err := os.MkdirAll(m.home, 0o755); err != nil {
		return err
	}
	return r.writeTrust(m.home+"/trust", mirrors, m.replicas)
}

func (m *crowdMember) watch(ctx context.Context, r *run) error {
	binary, err := r.cluster.Binary(ctx)
	if err != nil {
		return err
	}
	log, err := os.Create(m.home + "/log")
	if err != nil {
		return err
	}
	defer log.Close()
	args := []string{"watch", m.list.Holder.String(), "--from", "0", "--once", "--json", "--trust", m.home + "/trust"}
	cmd := exec.CommandContext(ctx, binary, append(args, repeated("--replica", m.replicas...)...)...)
	cmd.Stdout, cmd.Stderr, cmd.Env = &m.list, log, append(cmd.Environ(), "CADASTRE_MEMORY="+m.home+"/memory")
	if m.peakMemory, err = m.share.Run(cmd); err != nil {
		return fmt.Errorf("a member's watch failed (see %s): %w", log.Name(), err)
	}
	return nil
}

func cpuOf(nodes []*cluster.Node) (seconds float64) {
	for _, n := range nodes {
		seconds += machine.UseOf(n.PID).CPU.Seconds()
	}
	return seconds
}

func sumUpCrowd(members []*crowdMember) *CrowdResult {
	r := &CrowdResult{Members: len(members), CPUSeconds: map[string]float64{"members": members[0].share.Meter.Read().CPU.Seconds()}}
	var all []Lister
	for _, m := range members {
		all = append(all, m.Lister)
		r.Changes, r.Pulled, r.PeakMemory = r.Changes+m.Changes, r.Pulled+m.Pulled, max(r.PeakMemory, m.peakMemory)
		if m.list.Next == 0 {
			r.Unfinished++
		}
	}
	last := len(all) - 1
	slices.SortFunc(all, func(a, b Lister) int { return cmp.Compare(a.Seconds, b.Seconds) })
	r.Median, r.P99, r.Seconds = all[last/2].Seconds, all[last*99/100].Seconds, all[last].Seconds
	r.Slowest = slices.Clone(all[max(0, len(all)-5):])
	slices.SortFunc(all, func(a, b Lister) int { return cmp.Compare(a.Changes, b.Changes) })
	r.Typical, r.Busiest = all[last/2], all[last]
	r.Dearest = slices.MaxFunc(all, func(a, b Lister) int { return cmp.Compare(a.shareOfBound(), b.shareOfBound()) })
	return r
}

// checkLists compares each finished list with a mirror's disk, and with the planted verdicts.
func (in *incident) checkLists(ctx context.Context, members []*crowdMember) error {
	honest, err := archive.OpenCopy(ctx, in.cluster.Mirrors[history.Mirrors-1].Dir, nil)
	if err != nil {
		return err
	}
	var finished []*lists.List
	for _, m := range members {
		if m.list.Next > 0 {
			finished = append(finished, &m.list)
		}
	}
	setAside := map[uint64]bool{}
	for _, v := range in.expected.Verdicts {
		setAside[v.Index] = true
	}
	wrong, err := lists.Check(honest.Log, finished, setAside)
	in.wrong = append(in.wrong, wrong...)
	return err
}
