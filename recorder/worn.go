package main

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/checkpoint"
)

// The other episodes end every fault before they check progress, and their load never rests.
// In "worn", the nodes that a quorum can spare stay away, and the log may fall idle at a fault.

var (
	replicaCount = flag.Int("replicas", 5, "how many replicas; only the episodes worn and calm take another number")
	mirrorCount  = flag.Int("mirrors", 3, "how many mirrors; likewise")
	sleeps       = flag.String("sleeps", "kill,freeze,freeze,full", "for worn: how the spare nodes stay away")
	stepNames    = flag.String("steps", "", "for worn: the steps to draw from, with commas")
)

func awake(nodes []*node) []*node {
	return slices.DeleteFunc(shuffled(nodes), func(n *node) bool { return n.asleep })
}

func someOf(nodes []*node) []*node {
	if nodes = awake(nodes); len(nodes) == 0 || rand.IntN(2) == 0 {
		return nodes
	}
	return nodes[:1+rand.IntN(len(nodes))]
}

func (c *cluster) bounce(nodes ...*node) {
	say("    restart %v", names(nodes))
	pick([]func(...*node){c.kill, c.kill, c.term})(nodes...)
	c.start(nodes...)
}

func (c *cluster) spoilDisks(nodes ...*node) {
	for _, n := range nodes {
		how := pick([]string{"empty", "old", "damaged"})
		switch how {
		case "empty":
			c.wipe(n)
		case "old":
			c.rollBack(n)
		default:
			how = c.damage(n)
		}
		say("    %s: %s", n.name, how)
	}
	c.start(nodes...)
}

func (c *cluster) putToSleep(nodes ...*node) {
	for _, n := range nodes {
		how := pick(strings.Split(*sleeps, ","))
		say("    %s %s", how, n.name)
		map[string]func(...*node){"kill": c.kill, "freeze": c.freeze, "full": func(n ...*node) { c.fill(true, n...) }}[how](n)
		n.asleep = true
	}
}

func (c *cluster) wake(nodes ...*node) {
	for _, n := range nodes {
		n.asleep = false
	}
	c.heal()
}

// within reports a violation unless lacking comes to return nothing.
func (l *load) within(ids, kind, after string, lacking func() []string) bool {
	start := time.Now()
	var last []string
	for left := lacking(); len(left) > 0; left = lacking() {
		if last = left; time.Since(start) > repairTime {
			l.found(ids, kind, "a minute after %s: %v", after, left)
			return false
		}
		wait(.3)
	}
	if took := time.Since(start).Seconds(); took > 10 {
		say("SLOW %s: %.0f s after %s: %.300v", kind, took, after, last)
	}
	return true
}

// readable demands that servers show the last receipt's checkpoint, with no further write.
func (l *load) readable(after string, servers []*node) bool {
	size := l.size.Load()
	return l.within("B19 C12 C16", "not-readable", after, func() (left []string) {
		for _, n := range awake(servers) {
			if s, err := status(n); err != nil || !s.Serving || s.Checkpoint.Size < size {
				left = append(left, fmt.Sprintf("%s at %s of %d (%.80s) %v", n.name, s.Checkpoint, size, s.Problem, err))
			}
		}
		return left
	})
}

func (l *load) whole(after string, at checkpoint.Number) bool {
	c := l.c
	return l.within("C16 C31", "not-whole", after, func() (left []string) {
		for _, n := range awake(c.cosigners()) {
			if s, err := cosignerStatus(n); err != nil || (checkpoint.Number{Epoch: s.Epoch, Size: s.size()}).Less(at) {
				left = append(left, fmt.Sprintf("%s at %d:%d", n.name, s.Epoch, s.size()))
			}
		}
		for _, n := range awake(c.replicas) {
			if s, _ := status(n); s.Role != "leader" && s.Role != "follower" {
				left = append(left, n.name+" is "+s.Role)
			}
		}
		return left
	})
}

// unsettle restarts servers or spoils their disks while writes are stopped, and demands that reads go on.
func (l *load) unsettle(during string) {
	c := l.c
	waitAbout(0, 4)
	switch rand.IntN(4) {
	case 0:
		c.bounce(awake(c.servers())...)
	case 1:
		c.bounce(someOf(c.every())...)
	case 2:
		c.bounce(someOf(c.servers())...)
	default:
		c.spoilDisks(append(someOf(c.followers), awake(c.replicas)[:min(1, len(c.replicas)-1)]...)...)
	}
	l.readable("restarts during "+during, c.servers())
}

var steps = map[string]func(l *load, c *cluster){
	"replicas":  func(l *load, c *cluster) { c.bounce(someOf(c.replicas)...) },
	"cosigners": func(l *load, c *cluster) { c.bounce(someOf(c.cosigners())...) },
	"all":       func(l *load, c *cluster) { c.bounce(someOf(c.every())...) },
	"replica-disk": func(l *load, c *cluster) {
		if len(c.replicas) == 1 {
			l.hush()
		}
		c.spoilDisks(awake(c.replicas)[0])
	},
	"replica-disks": func(l *load, c *cluster) {
		l.hush()
		some := someOf(c.replicas)
		c.kill(some...)
		c.spoilDisks(some...)
	},
	"mirror-disk":    func(l *load, c *cluster) { c.spoilDisks(awake(c.mirrors[:1])...) },
	"witness-disks":  func(l *load, c *cluster) { c.spoilDisks(awake(c.badWitnesses())...) },
	"follower-disks": func(l *load, c *cluster) { c.spoilDisks(someOf(c.followers)...) },
	"site-disks": func(l *load, c *cluster) {
		l.hush()
		some := slices.Concat(awake(c.replicas)[:1], awake(c.mirrors[:1]), awake(c.badWitnesses()), someOf(c.followers))
		c.kill(some...)
		c.spoilDisks(some...)
	},
	"nap": func(l *load, c *cluster) {
		some := someOf(c.every())
		say("    freeze %v", names(some))
		c.freeze(some...)
		waitAbout(1, 8)
		c.thaw(some...)
	},
	"upkeep": func(l *load, c *cluster) { l.stuck = !l.newUpkeep().finish() },
	"roster": func(l *load, c *cluster) {
		l.retire(l.newRoster(rand.IntN(len(c.witnesses)+1), rand.IntN(3), func(do func()) { do() }))
	},
	"fenced": func(l *load, c *cluster) {
		e := l.newUpkeep()
		l.still.Store(false)
		if e.draft() && e.fence() {
			l.unsettle("a fence")
		}
		l.stuck = !e.finish()
	},
	"outage": func(l *load, c *cluster) {
		up := awake(c.witnesses)
		gone := up[rand.IntN(c.quorum):]
		if rand.IntN(2) == 0 {
			gone = up[c.quorum-1:]
		}
		c.putToSleep(gone...)
		l.unsettle("an outage of witnesses")
		c.wake(gone...)
	},
	"minority": func(l *load, c *cluster) {
		if len(c.replicas) > 2 {
			gone := awake(c.replicas)[1+rand.IntN(len(c.replicas)/2):]
			l.hush() // or the last note could be only with those that go
			c.putToSleep(gone...)
			l.unsettle("an outage of replicas")
			c.wake(gone...)
		}
	},
	"pause": func(l *load, c *cluster) {
		if !l.pause("pause") {
			l.found("O18", "pause-fails", "although writes work")
		} else {
			w := window{Start: now(), Allows: paused, Name: "pause"}
			l.hush()
			some := someOf(c.replicas)
			c.kill(some...)
			c.spoilDisks(append(some, awake(c.badWitnesses())...)...)
			l.still.Store(false)
			l.resumesWithin(repairTime, "C16", "lost disks in a pause")
			wait(2)
			w.End = now()
			add(l.record, &l.Windows, w)
		}
		l.insist("resume")
	},
	"replace": func(l *load, c *cluster) {
		n := pick(c.replicas)
		if i := slices.IndexFunc(c.replicas, func(n *node) bool { return n.asleep }); i >= 0 {
			n = c.replicas[i]
		}
		others := slices.DeleteFunc(awake(c.replicas), func(o *node) bool { return o == n })
		if len(others) <= len(c.replicas)/2 {
			return
		}
		name := fmt.Sprint("replica-", now())
		key := c.newKey(name)
		n.spoiled = true
		if rc, out := c.command(append([]string{"operator", "replace", n.key.Public().String(), fmt.Sprintf("%s@%s", key.Public(), n.peer)}, c.asOperator(others[0])...)...); rc != 0 {
			l.found("C16", "not-replaced", "%s", out)
		}
		c.wipe(n)
		n.key, n.keyName, n.backups = key, name, nil
		c.start(n)
	},
	"recovery": func(l *load, c *cluster) {
		e := l.newRecovery(true)
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
		}
	},
}

func init() {
	scripted["worn"] = func(l *load, c *cluster) {
		most := func(nodes []*node, spare int) []*node { return shuffled(nodes)[:spare-skewed(spare+1)] }
		sleepers := slices.Concat(most(c.replicas, (len(c.replicas)-1)/2), most(c.mirrors, (len(c.mirrors)-1)/2), most(c.witnesses, c.spare()))
		c.snapshot(c.every()...)
		c.putToSleep(sleepers...)
		defer c.wake(sleepers...)
		choice := slices.Sorted(maps.Keys(steps))
		if *stepNames != "" {
			choice = strings.Split(*stepNames, ",")
		}
		l.resumesWithin(repairTime, "C15", "the spare nodes left")
		for i := 0; i < 6 && !l.stuck && c.logKey < spareKeys-2; i++ {
			l.still.Store(false)
			waitAbout(.5, 2.5)
			name, idle := pick(choice), rand.IntN(2) == 0
			say("  step %s, idle %v", name, idle)
			l.count("step:" + name)
			l.still.Store(idle)
			if steps[name](l, c); l.stuck {
				return
			}
			l.readable(name, c.servers())
			var w *submit
			l.stuck = !l.within("C15 C16", "writes-stay-stopped", name, func() []string {
				if w = l.probe(); w.Outcome != "saved" {
					return []string{w.Why}
				}
				return nil
			})
			if !l.stuck {
				l.whole(name, w.At)
			}
		}
	}
}
