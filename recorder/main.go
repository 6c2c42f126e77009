// Command record runs a Cadastre registry under load and faults, records what its clients
// send and get back, and checks that record against the registry's promises. See README.md.
package main

import (
	"context"
	"encoding/gob"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	updates, lookups, large                                                float64
	most                                                                   uint64
	erasure, control, stuck, wild, nginx, power, staff, tls, clerks, guest bool
	erasures, resent                                                       int
	slow                                                                   string
	roundTrip, far, farMirrors, apart                                      time.Duration
	followers, setters, port                                               int
	from, members, how, whose                                              string
	histories                                                              float64
}

var dealer *rand.Rand

func main() {
	var o options
	dir := flag.String("dir", "", "keep the nodes' logs and the record here (default: a temporary directory, deleted)")
	witnesses := flag.Int("witnesses", 16, "how many witnesses")
	flag.Float64Var(&o.updates, "updates", 60, "updates a second, outside bursts")
	flag.Float64Var(&o.lookups, "reads", 200, "reads a second")
	flag.Float64Var(&o.large, "large", 0, "the share of documents that have up to 4 MiB")
	flag.Uint64Var(&o.most, "bulk", 0, "send bulk edits beside the load until the log has this many entries")
	fill := flag.Uint64("fill", 0, "first fill the log to this many entries")
	flag.BoolVar(&o.erasure, "erasure", false, "wait 36 s at the end, and search the replicas' disks for erased documents")
	flag.IntVar(&o.erasures, "erasures", 40, "for erasures-stop-writes: how many")
	flag.DurationVar(&o.roundTrip, "round-trip", 3*time.Second, "for slow-replicas and slow-cosigners")
	flag.StringVar(&o.slow, "slow", "mirrors", "for slow-cosigners: mirrors or witnesses")
	flag.IntVar(&o.resent, "resent", 2000, "for resent-batch: how many changes")
	flag.BoolVar(&o.wild, "wild", false, "let any replicas lose their disks in a storm, which can lose rounds")
	flag.DurationVar(&o.far, "far", 0, "the usual round trip from replicas to witnesses")
	flag.DurationVar(&o.farMirrors, "far-mirrors", 0, "the same to mirrors")
	flag.DurationVar(&o.apart, "apart", 0, "the usual round trip between replicas")
	flag.BoolVar(&o.power, "power", false, "give nodes file systems of their own, for the episodes power and crowd; needs root, and unshare -m")
	flag.BoolVar(&o.staff, "staff", false, "run backups, the monitor, audits, exports, erasures and notices throughout")
	flag.BoolVar(&o.clerks, "clerks", false, "members also use the commands: record sync, edits, orders, evidence and sales")
	flag.BoolVar(&o.tls, "tls", false, "serve replicas and mirrors with TLS; needs openssl")
	flag.IntVar(&o.port, "port", 21000, "the ports follow this one: about 180, or 330 with 40 witnesses")
	flag.IntVar(&o.followers, "followers", 3, "how many followers")
	flag.BoolVar(&o.nginx, "nginx", false, "also read through the manual's nginx, in front of the followers")
	flag.IntVar(&o.setters, "setters", 2, "how many users change one AS set with the command")
	flag.Float64Var(&o.histories, "histories", 0, "history reads a second, beside the usual few")
	flag.StringVar(&o.from, "from", "", "found the registry with the release in this directory; the episode upgrade leaves it")
	flag.StringVar(&o.members, "members", "", "run the watch and the commands on the AS set with the release in this directory")
	flag.StringVar(&o.how, "how", "", "take nodes away only so: kill, freeze, hold or break")
	flag.StringVar(&o.whose, "whose", "", "for site: leader or other (default: either)")
	list := flag.String("faults", "", "episodes, with commas (default: all but the scripted ones): "+strings.Join(slices.Sorted(maps.Keys(episodes)), " "))
	duration := flag.Duration("duration", 0, "deal the episodes at random for this long (default: each once, in order)")
	only := flag.String("only", "", "only violations of these kinds, with commas, decide the exit status")
	doctored := flag.Bool("doctor", false, "also show that doctored copies of the record fail")
	again := flag.String("check", "", "only check the record in this file")
	plan := flag.String("attach", "", "load the running registry that this file describes, until SIGUSR1 or SIGTERM, and leave the record in -dir")
	flag.BoolVar(&o.guest, "guest", false, "test -attach: a second recorder attaches, and records faults and a recovery")
	timeline := flag.String("timeline", "", "for -check of an attached run: the file that lists its faults")
	cert := flag.String("certificate", "", "for -check of an attached run: the recovery's certificate")
	seed := flag.Uint64("seed", 1, "fixes the episodes that -duration deals, not their details or timing")
	flag.Parse()
	dealer = rand.New(rand.NewPCG(*seed, 0))
	for _, path := range []*string{dir, &o.from, &o.members} {
		if *path != "" {
			*path, _ = filepath.Abs(*path)
		}
	}
	o.control = os.Getenv("CONTROL") == "1"
	var kinds []string
	if *only != "" {
		kinds = strings.Split(*only, ",")
	}
	if *plan != "" {
		attach(o, *plan, *dir)
		return
	}
	r := &record{}
	if *again != "" {
		file, err := os.Open(*again)
		must(err)
		must(gob.NewDecoder(file).Decode(r))
		if r.Attached != nil {
			r.addAccounts(*timeline, *cert)
		}
	} else {
		plan := slices.Sorted(maps.Keys(episodes))
		dealer.Shuffle(len(plan), func(i, j int) { plan[i], plan[j] = plan[j], plan[i] })
		if *list != "" {
			plan = strings.Split(*list, ",")
		} else if o.from != "" {
			plan = append([]string{"upgrade"}, plan...)
		}
		r = run(o, *dir, *witnesses, *fill, plan, *duration)
	}
	c := check(r)
	violations := c.report(kinds)
	c.reportTimeline()
	if *doctored {
		violations += doctor(c)
	}
	fmt.Printf("%d violations in %d operations\n", violations, len(r.Reads)+len(r.Submits))
	if violations > 0 {
		os.Exit(1)
	}
}

func run(o options, dir string, witnesses int, fill uint64, plan []string, duration time.Duration) *record {
	keep := dir != ""
	if !keep {
		var err error
		dir, err = os.MkdirTemp("", "record")
		must(err)
		cleanUp = func() { os.RemoveAll(dir) }
	}
	c, remove := found(dir, witnesses, o), cleanUp
	cleanUp = func() {
		c.mend()
		c.kill(c.every()...)
		for _, n := range c.every() {
			if c.power {
				_ = syscall.Unmount(c.path("data", diskOf(n)), syscall.MNT_DETACH)
			}
		}
		remove()
	}
	defer cleanUp()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() { giveUp("%v", <-signals) }()
	c.start(c.every()...)
	l := newLoad(c, o)
	l.fillTo(fill)
	if o.guest {
		status := hostGuest(l, c)
		cleanUp()
		os.Exit(status)
	}
	l.bulking.Store(true)
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { l.run(ctx); close(done) }()
	wait(2)
	healthy, enough := true, make(chan os.Signal, 1)
	signal.Notify(enough, syscall.SIGUSR1) // which ends the run after this episode
	for i, start := 0, time.Now(); healthy && len(enough) == 0 && c.logKey < spareKeys-2 && (duration == 0 && i < len(plan) || time.Since(start) < duration); i++ {
		name := plan[i%len(plan)]
		if duration > 0 && i >= len(plan) {
			name = plan[dealer.IntN(len(plan))]
		}
		episode := episodes[name]
		if episode == nil {
			if episode = scripted[name]; episode == nil {
				giveUp("there is no episode %q", name)
			}
		}
		say("%s, at %d entries", name, l.size.Load())
		l.count("episode:" + name)
		episode(l, c)
		c.heal()
		l.still.Store(false)
		healthy = !l.stuck
		if healthy {
			var nodes bool
			if healthy, nodes = l.settled(name); healthy && !nodes && (duration > 0 || i+1 < len(plan)) {
				healthy = l.newUpkeep().finish() // which frees cosigners that are on a lost round
			}
		}
	}
	stop()
	<-done
	l.collect(healthy, time.Now())
	if keep {
		l.writeTo(c.path("record"))
	}
	return l.record
}
