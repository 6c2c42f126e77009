package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// during holds the next seconds to what a fault allows.
func (l *load) during(name, allows string, seconds float64) {
	w := window{Start: now(), Allows: allows, Name: name}
	wait(seconds)
	w.End = now()
	add(l.record, &l.Windows, w)
}

func (l *load) count(kind string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Faults[kind]++
}

// takeAway makes nodes unreachable in one of four ways.
func (l *load) takeAway(nodes ...*node) string {
	c, how := l.c, cmp.Or(l.how, pick([]string{"kill", "freeze", "hold", "break"}))
	others := slices.DeleteFunc(c.all(), func(n *node) bool { return slices.Contains(nodes, n) })
	switch how {
	case "kill":
		c.kill(nodes...)
	case "freeze":
		c.freeze(nodes...)
	case "hold":
		c.between(nodes, others, held)
	case "break":
		c.between(nodes, others, broken)
	}
	say("  %s %v", how, names(nodes))
	return how
}

var liarModes = []string{"stale", "phantom", "forked", "replay", "bad-signature", "garbage", "oversized", "evasive", "false-fence", "slow", "hanging"}

// Only the first witnesses and the first mirror ever lie or lose their disks.
func (c *cluster) badWitnesses() []*node { return c.witnesses[:c.liars()] }

// blow deals one fault of a storm.
func (l *load) blow(disks bool) {
	c := l.c
	order := c.leaderFirst()
	if rand.IntN(2) == 0 {
		order = shuffled(order)
	}
	some := order[:1+skewed(5)]
	kinds := []string{"kill", "restart", "restart", "term", "freeze", "partition", "one-way", "cut-cosigners", "cut-mirrors", "slow", "mirror", "mirrors", "witnesses", "mend", "mend", "mend-links", "mend-nodes", "liars", "lying-mirror", "snapshot", "full-disk", "resets"}
	if len(c.followers) > 0 {
		kinds = append(kinds, "followers", "followers")
	}
	if disks {
		kinds = append(kinds, "wipe", "old-disk", "damage", "wipe", "old-disk", "damage", "cosigner-disk")
	}
	kind, more := pick(kinds), ""
	switch kind {
	case "kill":
		c.kill(some...)
	case "restart":
		c.kill(some...)
		c.start(some...)
	case "term":
		c.term(some...)
		c.start(some...)
	case "freeze":
		c.freeze(some...)
	case "partition":
		some = order[:1+rand.IntN(2)]
		c.between(some, order[len(some):], pick([]int32{held, broken}))
	case "one-way":
		c.from(order[:1+rand.IntN(2)], shuffled(order)[:1+rand.IntN(4)], pick([]int32{held, broken}))
	case "cut-cosigners":
		c.from(some, shuffled(c.cosigners())[:1+rand.IntN(len(c.cosigners()))], pick([]int32{held, broken}))
	case "cut-mirrors":
		c.from(some, c.mirrors, pick([]int32{held, broken}))
	case "slow":
		for _, link := range c.links {
			link.delay.Store(int64(rand.IntN(120)) * 1e6)
		}
	case "resets":
		for range 6 {
			for _, link := range c.links {
				if link.mode.Load() == open && rand.IntN(3) == 0 {
					link.set(broken)
					link.set(open)
				}
			}
			wait(.2)
		}
	case "mirror", "mirrors":
		some = shuffled(c.mirrors)[:len(kind)-5]
		l.takeAway(some...)
	case "witnesses":
		some = shuffled(c.witnesses)[:c.spare()-1+rand.IntN(4)]
		l.takeAway(some...)
	case "followers":
		some = shuffled(c.followers)[:1+skewed(len(c.followers))]
		more = l.hurtFollowers(some)
	case "mend":
		c.heal()
	case "mend-links":
		c.between(c.every(), c.every(), open)
	case "mend-nodes":
		c.thaw(c.every()...)
		c.start(c.every()...)
	case "liars":
		some, more = c.badWitnesses(), pick(liarModes)
		c.lie(more, some...)
	case "lying-mirror":
		some, more = c.mirrors[:1], pick([]string{"junk", "none", "hang", "drip"})
		c.lyingMirror(some[0], more)
	case "snapshot":
		c.snapshot(append(slices.Clone(some), c.mirrors[0], c.witnesses[0])...)
	case "full-disk":
		some = append(slices.Clone(some), pick(c.mirrors))[rand.IntN(2):]
		c.fill(true, some...)
	case "wipe", "old-disk", "damage":
		// Without -wild only two replicas ever lose their disks, so that a copy of every round lasts.
		some = slices.DeleteFunc(slices.Clone(some), func(n *node) bool { return !l.wild && !slices.Contains(c.replicas[:2], n) })
		if len(some) == 0 {
			some = c.replicas[:1]
		}
		fallthrough
	case "cosigner-disk":
		if kind == "cosigner-disk" {
			some = append(slices.Clone(c.badWitnesses()), c.mirrors[0])[rand.IntN(c.liars()+1):]
			more = pick([]string{"wipe", "old-disk", "damage"})
		}
		switch {
		case kind == "wipe" || more == "wipe":
			c.wipe(some...)
		case kind == "old-disk" || more == "old-disk":
			c.rollBack(some...)
		default:
			for _, n := range some {
				more += " " + c.damage(n)
			}
		}
		c.start(some...)
	}
	l.count(kind)
	say("  %s %v %s", kind, names(some), more)
}

func (l *load) storm(blows int, disks bool) {
	for range blows {
		l.blow(disks)
		waitAbout(0, 2)
	}
}

// stormy runs do while a storm blows, and mends everything after it.
func (l *load) stormy(do func()) {
	done := make(chan struct{})
	go func() { waitAbout(0, 3); do(); close(done) }()
	l.storm(5, false)
	l.c.heal()
	<-done
}

func (l *load) pause(verb string) bool {
	rc, out := l.c.command(append([]string{"operator", verb}, l.c.asOperator(awake(l.c.replicas)[0])...)...)
	if rc != 0 {
		say("%s: %s", verb, out)
	}
	return rc == 0
}

// episodes are the faults by name. Each is followed by the end of all faults, and a check of progress.
var episodes = map[string]func(l *load, c *cluster){
	"calm": func(l *load, c *cluster) { l.during("calm", quickWrites, 5) },
	"leader": func(l *load, c *cluster) {
		l.during("leader-"+l.takeAway(c.leaderFirst()[0]), writesGoOn, 6)
	},
	"two-down": func(l *load, c *cluster) {
		order := c.leaderFirst()
		name := "two-" + l.takeAway(order[:2]...)
		l.during(name, writesGoOn, 6)
		c.kill(order[2])
		c.start(order[2])
		wait(3)
		l.during(name+"-and-a-restart", writesGoOn, 10)
	},
	"three-down": func(l *load, c *cluster) {
		l.during("three-"+l.takeAway(shuffled(c.replicas)[:3]...), onlyRefusals, 11)
	},
	"four-down": func(l *load, c *cluster) {
		l.during("four-"+l.takeAway(shuffled(c.replicas)[:4]...), noWrites, 9)
	},
	"no-witnesses": func(l *load, c *cluster) {
		l.during("witnesses-"+l.takeAway(shuffled(c.witnesses)[:c.spare()+1]...), onlyRefusals, 14)
	},
	"no-mirrors": func(l *load, c *cluster) {
		l.during("mirrors-"+l.takeAway(shuffled(c.mirrors)[:2]...), onlyRefusals, 14)
	},
	"bad-witnesses": func(l *load, c *cluster) {
		mode := pick(liarModes)
		c.lie(mode, c.badWitnesses()...)
		l.takeAway(c.witnesses[c.liars():c.spare()]...)
		l.during("liars-"+mode, quickWrites, 7)
	},
	"lying-mirror": func(l *load, c *cluster) {
		mode := pick([]string{"junk", "none", "hang", "drip"})
		c.lyingMirror(c.mirrors[0], mode)
		l.during("lying-mirror-"+mode, quickWrites, 4)
		some := shuffled(c.replicas)[:2]
		c.wipe(some...)
		c.start(some...)
		l.during("lying-mirror-"+mode+"-and-two-empty-disks", writesGoOn, 8)
	},
	"leader-cut-from-cosigners": func(l *load, c *cluster) {
		c.from(c.leaderFirst()[:1], pick([][]*node{c.witnesses, c.mirrors, c.cosigners()}), pick([]int32{held, broken}))
		wait(3)
		l.during("leader-cut-from-cosigners", quickWrites, 6)
	},
	"term-leader": func(l *load, c *cluster) {
		for range 4 {
			leader, at := c.leaderFirst()[0], now()
			c.term(leader)
			add(l.record, &l.Windows, window{Start: at, End: now(), Allows: drains, Name: leader.name})
			c.start(leader)
			waitAbout(2, 3)
		}
	},
	"far-restart": func(l *load, c *cluster) {
		for _, link := range c.links {
			link.delay.Store(125e6)
		}
		wait(2)
		c.kill(c.replicas...)
		c.start(shuffled(c.replicas)[:pick([]int{3, 5})]...)
		w := window{Start: now(), End: now() + 15*second, Allows: resumes, Name: "far-restart"}
		wait(15)
		add(l.record, &l.Windows, w)
	},
	// A round that crosses the end of a chunk is dropped, or the log rests exactly there.
	"chunk-edge": func(l *load, c *cluster) {
		l.hush()
		l.probe()
		edge, e := (l.size.Load()/65536+1)*65536, l.newUpkeep()
		if rand.IntN(2) == 0 {
			e = l.newRecovery(true)
		}
		e.draft()
		short := pick([]uint64{0, 0, 1, 2, 300})
		l.fillTo(edge - short)
		batch := l.edits(1000, 0)
		cut := pick([][]*node{c.witnesses, c.witnesses, c.mirrors, c.cosigners()})
		say("  at %d, recovery %v, cut from %v", l.size.Load(), e.recovery, names(cut))
		c.from(c.replicas, cut, broken)
		go l.sendMany(l.anyRaw(), pick(c.replicas), batch, false)
		wait(2)
		l.still.Store(false)
		e.fence()
		l.blow(true)
		c.heal()
		if l.stuck = !e.finish(); !l.stuck && e.recovery {
			e.serve()
		}
		l.storm(2, true)
		c.heal()
		l.sendMany(l.sessions[0], nil, batch, true)
	},
	// Three replicas reach each other and the cosigners. Any other link may be cut, and stays so.
	"any-three": func(l *load, c *cluster) {
		order := shuffled(c.replicas)
		if rand.IntN(2) == 0 {
			order = c.leaderFirst()
			slices.Reverse(order)
		}
		var cuts []string
		for i, from := range order {
			for j, to := range order {
				if i != j && (i > 2 || j > 2) && rand.IntN(5) < 2 {
					mode := pick([]int32{held, broken})
					c.from(order[i:i+1], order[j:j+1], mode)
					cuts = append(cuts, fmt.Sprint(from.name[7:], []string{"", "~", "x"}[mode], to.name[7:]))
				}
			}
			if i > 2 && rand.IntN(2) == 0 {
				c.from(order[i:i+1], pick([][]*node{c.witnesses, c.mirrors}), pick([]int32{held, broken}))
				cuts = append(cuts, from.name[7:]+"xcosigners")
			}
		}
		restarted := shuffled(order)[:skewed(3)]
		name := fmt.Sprint("any-three ", names(order[:3]), cuts, " restarted ", names(restarted))
		say("  %s", name)
		waitAbout(0, 1)
		c.kill(restarted...)
		c.start(restarted...)
		wait(3)
		l.resumesWithin(40*time.Second, "C16", name)
	},
	"full-disks": func(l *load, c *cluster) {
		c.fill(true, c.leaderFirst()[:1+rand.IntN(2)]...)
		wait(1)
		l.during("the leader's disk is full", writesGoOn, 6)
		c.heal()
		wait(3)
		full := pick([][]*node{c.replicas, c.replicas[:3], c.mirrors, c.witnesses})
		c.fill(true, full...)
		wait(1)
		l.during(fmt.Sprint("full disks at ", names(full)), noWrites, 9)
	},
	"restart-all": func(l *load, c *cluster) { pick([]func(...*node){c.kill, c.term})(c.every()...) },
	"all-old": func(l *load, c *cluster) {
		c.snapshot(c.replicas...)
		waitAbout(1, 5)
		// The round under way must be able to end, or it would exist nowhere.
		l.still.Store(true)
		wait(2)
		pick([]func(...*node){c.rollBack, c.rollBack, c.wipe})(shuffled(c.replicas)[:3+rand.IntN(3)]...)
		l.still.Store(false)
	},
	"storm":      func(l *load, c *cluster) { l.storm(8, false) },
	"disk-storm": func(l *load, c *cluster) { l.storm(8, true) },
	"pause": func(l *load, c *cluster) {
		if l.pause("pause") {
			w := window{Start: now(), Allows: paused, Name: "pause"}
			l.storm(5, false)
			c.heal()
			l.settled("a pause")
			wait(2)
			w.End = now()
			add(l.record, &l.Windows, w)
		}
		for try := 0; try < 5 && !l.pause("resume"); try++ {
		}
	},
	"upkeep": func(l *load, c *cluster) {
		if e := l.newUpkeep(); e.draft() && e.fence() {
			l.during("upkeep", fenced, 8)
			l.stuck = !e.finish()
		} else {
			l.stuck = !e.finish()
		}
	},
	"upkeep-mid-round": func(l *load, c *cluster) {
		e := l.newUpkeep()
		e.draft()
		// Some cosigners have the open round, and too few for it to be saved.
		cut := pick([][]*node{c.mirrors, c.mirrors[:2], c.witnesses, shuffled(c.witnesses)[:c.spare()+1], shuffled(c.witnesses)[:c.quorum], c.cosigners()})
		mode := pick([]int32{held, broken})
		say("  replicas cut from %v, mode %d", names(cut), mode)
		c.from(c.replicas, cut, mode)
		waitAbout(.5, 2)
		e.fence()
		if rand.IntN(2) == 0 {
			l.blow(false)
		}
		c.heal()
		l.stuck = !e.finish()
	},
	"upkeep-storm": func(l *load, c *cluster) {
		e := l.newUpkeep()
		ok := false
		l.stormy(func() { ok = e.run(time.Duration(rand.IntN(8000)+200)*time.Millisecond, c.trusteeFlags()...) == 0 })
		l.stuck = !ok && !e.finish()
	},
	"recovery": func(l *load, c *cluster) {
		e := l.newRecovery(true)
		if e.draft() && e.fence() {
			l.during("recovery", fenced, 7)
		}
		if l.stuck = !e.finish(); !l.stuck {
			waitAbout(0, 2)
			e.serve()
		}
	},
	"recovery-storm": func(l *load, c *cluster) {
		e := l.newRecovery(true)
		l.stormy(func() { e.run(time.Duration(rand.IntN(8000)+200)*time.Millisecond, c.trusteeFlags()...) })
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
			l.storm(3, true)
		}
	},
	"replace": func(l *load, c *cluster) {
		order := shuffled(c.replicas)
		n, name := order[0], fmt.Sprint("replica-", now())
		key := c.newKey(name)
		n.spoiled = true // it exits once it hears
		// The others reach it at the address in the command, which is not a proxy, until their next start.
		if rc, out := c.command(append([]string{"operator", "replace", n.key.Public().String(), fmt.Sprintf("%s@%s", key.Public(), n.peer)}, c.asOperator(order[1])...)...); rc != 0 {
			l.found("C16", "not-replaced", "%s", out)
			return
		}
		l.during("replace", writesGoOn, 4)
		c.wipe(n)
		n.key, n.keyName, n.backups = key, name, nil
	},
}
