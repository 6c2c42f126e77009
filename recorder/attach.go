package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// attachedBase is 240.64.0.0, which no generated history holds.
const attachedBase = 240<<24 | 64<<16

// An attachment describes a registry that someone else runs, and faults.
type attachment struct {
	// Old are the replicas that a recovery replaces with New. Without a recovery there are only New.
	Old, New []string
	// Liars and Down are cosigners that lie or are off throughout.
	Liars, Down []string
	Size        uint64 // of the log, before the recorder's first change
	Start, End  int64  // of the load
	Timeline    []fault
}

func (a *attachment) start() uint64 {
	if a == nil {
		return 0
	}
	return a.Size
}

// linesOf returns the words of each line of a file, without comments.
func linesOf(path string) (lines [][]string) {
	text, err := os.ReadFile(path)
	must(err)
	for line := range strings.Lines(string(text)) {
		if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) != "" {
			lines = append(lines, strings.Fields(line))
		}
	}
	return lines
}

// readPlan reads the file of -attach, which README.md describes.
func readPlan(plan, dir string) *cluster {
	a := &attachment{}
	c := &cluster{dir: dir, program: "cadastre", attached: a, operator: sig.GenerateKey()}
	var keyFiles []string
	for _, words := range linesOf(plan) {
		switch verb, rest := words[0], words[1:]; {
		case verb == "trust" && len(rest) == 1:
			c.trust = rest[0]
		case verb == "keys" && len(rest) == 1:
			files, _ := filepath.Glob(filepath.Join(rest[0], "*.key"))
			keyFiles = append(keyFiles, files...)
		case verb == "liar":
			a.Liars = append(a.Liars, rest...)
		case verb == "down":
			a.Down = append(a.Down, rest...)
		case (verb == "old" || verb == "replica") && (len(rest) == 2 || len(rest) == 4):
			n := nodeAt(rest[0], "replica", rest[1])
			if len(rest) == 4 {
				n.rdap, n.whois = rest[2], rest[3]
			}
			list := map[string]*[]string{"old": &a.Old, "replica": &a.New}[verb]
			*list, c.replicas, c.urls = append(*list, n.name), append(c.replicas, n), append(c.urls, n.url())
		default:
			giveUp("%s: %q is not a line of a plan", plan, strings.Join(words, " "))
		}
	}
	if c.trust == "" || len(a.New) == 0 {
		giveUp("%s needs a line for the trust file, and one for each replica", plan)
	}
	// Commands run in another directory.
	text, err := os.ReadFile(c.trust)
	must(err)
	c.trust = c.path("trust")
	must(os.WriteFile(c.trust, text, 0o644))
	for _, file := range keyFiles {
		key, err := sig.ReadKeyFile(file)
		must(err)
		c.registrars = append(c.registrars, key)
	}
	return c
}

func nodeAt(name, role, url string) *node {
	scheme, addr, ok := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	if !ok {
		giveUp("%s has no URL, but %q", name, url)
	}
	n := &node{name: name, role: role, addr: addr, tls: scheme == "https", elsewhere: true}
	n.starts.Store(1)
	return n
}

// findMembers finds the epoch's sound cosigners, and its trustees among the keys.
func (c *cluster) findMembers(chain *trust.Chain) {
	text, err := os.ReadFile(c.trust)
	must(err)
	given, err := trust.Parse(text)
	must(err)
	config := chain.Current().Config
	sound := func(role string, group trust.Group) (nodes []*node) {
		for _, m := range group.Members {
			if url, moved := given.Addresses().Cosigners[m.Name]; moved {
				m.URL = url
			}
			if !slices.Contains(c.attached.Liars, m.Name) && !slices.Contains(c.attached.Down, m.Name) {
				nodes = append(nodes, nodeAt(m.Name, role, m.URL))
			}
		}
		return nodes
	}
	c.witnesses, c.mirrors = sound("witness", config.Witnesses), sound("mirror", config.Mirrors)
	for _, t := range config.Trustees {
		if i := slices.IndexFunc(c.registrars, func(k *sig.PrivateKey) bool { return k.Public() == t.Key }); i >= 0 {
			c.trustees = append(c.trustees, c.registrars[i])
		}
	}
	if len(c.trustees) < 3 || config.TrusteeQuorum != 3 {
		giveUp("the load's orders need a quorum of 3 trustees, and the plan's keys have %d of a quorum of %d", len(c.trustees), config.TrusteeQuorum)
	}
}

// findStart fixes the first entry of the record. That lies some way back, since a node may be behind.
func (l *load) findStart() {
	head := l.refresh(l.first())
	l.c.findMembers(l.first().Chain())
	l.Attached.Size = head.Number.Size
	from := (max(head.Number.Size, 4096) - 4096) &^ 255
	var err error
	for _, url := range l.c.urls {
		var e api.Entry
		if err = fetchJSON(10*time.Second, fmt.Sprintf("%s%s?index=%d&%s", url, api.PathEntry, from, minimum(head.Number)), nil, &e); err == nil {
			l.Before = prefixOf(from, e.Checkpoint.Size, e.Proof)
			return
		}
	}
	giveUp("no replica proves entry %d: %v", from, err)
}

// inUse leaves out the replicas elsewhere that are not yet started, or long gone.
func inUse(nodes []*node) []*node {
	gone := func(n *node) bool { return n.elsewhere && n.heard.Load() < now()-20*second }
	if some := slices.DeleteFunc(slices.Clone(nodes), gone); len(some) > 0 {
		return some
	}
	return nodes
}

func anyOf(nodes []*node) *node { return pick(inUse(nodes)) }

// attach sends the load until it is told to stop, and writes the record.
func attach(o options, plan, dir string) {
	if dir == "" {
		giveUp("-attach needs -dir")
	}
	_, err := exec.LookPath("cadastre")
	must(err)
	must(os.MkdirAll(dir, 0o755))
	must(os.Mkdir(filepath.Join(dir, "logs"), 0o755)) // and so no earlier run's memory is used
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGUSR1, syscall.SIGTERM, os.Interrupt)
	base, handles, o.setters = attachedBase, "RECORDER", 0
	c := readPlan(plan, dir)
	l, a := newLoad(c, o), c.attached
	must(os.WriteFile(c.path("ready"), nil, 0o644))
	say("attached at entry %d", a.Size)
	a.Start = now()
	ended := make(chan int64, 1)
	context.AfterFunc(ctx, func() { ended <- now() })
	l.run(ctx)
	stop()
	a.End = <-ended
	must(os.WriteFile(c.path("seconds"), l.bySecond(), 0o644))
	must(os.WriteFile(c.path("writes"), l.byWrite(), 0o644))
	c.replicas = slices.DeleteFunc(c.replicas, func(n *node) bool { return slices.Contains(a.Old, n.name) })
	healthy, _ := l.settled("the load")
	l.collect(healthy, time.Now())
	l.writeTo(c.path("record"))
	say("recorded %d operations up to %s: judge them with -check %s", len(l.Reads)+len(l.Submits), l.At, c.path("record"))
}

// bySecond is a table of the calls that ended in each second. The times are those of saved changes.
func (r *record) bySecond() []byte {
	type row struct {
		took                           []int64
		refused, unknown, read, failed int
		epoch                          uint64
	}
	first := r.Attached.Start / second
	rows := make([]row, now()/second-first+1)
	at := func(c *Call) *row {
		one := &rows[max(0, c.End/second-first)]
		one.epoch = max(one.epoch, c.At.Epoch)
		return one
	}
	for _, w := range r.Submits {
		switch {
		case w.Again || w.Bulk: // A change that is sent again may have been saved long ago.
		case w.Outcome == "saved":
			at(&w.Call).took = append(at(&w.Call).took, w.End-w.Start)
		case w.Outcome == "refused":
			at(&w.Call).refused++
		default:
			at(&w.Call).unknown++
		}
	}
	for _, one := range r.Reads {
		if !one.Raw && one.Failed {
			at(&one.Call).failed++
		} else if !one.Raw {
			at(&one.Call).read++
		}
	}
	table := bytes.NewBufferString("unix epoch saved refused unknown p50_ms max_ms library_reads failed_reads\n")
	for i, one := range rows {
		fmt.Fprintln(table, first+int64(i), one.epoch, len(one.took), one.refused, one.unknown, quantile(one.took, .5)/1e6, quantile(one.took, 1)/1e6, one.read, one.failed)
	}
	return table.Bytes()
}

// byWrite is a table of each change's first submission.
func (r *record) byWrite() []byte {
	table := bytes.NewBufferString("start end outcome epoch kind through\n")
	for _, w := range r.Submits {
		if !w.Again && !w.Bulk {
			fmt.Fprintf(table, "%.3f %.3f %s %d %s %s\n", float64(w.Start)/1e9, float64(w.End)/1e9, w.Outcome, w.At.Epoch, r.Sent[w.Change].Kind, cmp.Or(w.Replica, "library"))
		}
	}
	return table.Bytes()
}

func quantile(times []int64, q float64) int64 {
	if len(times) == 0 {
		return 0
	}
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))]
}

// namesOurs reports whether a change touches the load's holders or numbers.
func (c *checker) namesOurs(change *entry.Change) bool {
	r, named := entry.Addresses(change.Op)
	return named && r.Overlaps(numbers(0, cells-1)) || slices.ContainsFunc(change.Parties(), func(id entry.HolderID) bool { return c.holder(id) > 0 })
}
