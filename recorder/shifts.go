package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"
)

// newRoster runs an upkeep that replaces some witnesses and mirrors. It returns those that it dropped, which still run.
func (l *load) newRoster(witnesses, mirrors int, around func(func())) (dropped []*node) {
	c := l.c
	must(os.WriteFile(c.path("now.trust"), l.chainNow(), 0o644))
	rc, roster := c.command("trust", "roster", c.path("now.trust"))
	if rc != 0 {
		giveUp("trust roster: %s", roster)
	}
	awake := func(nodes []*node, count int) []*node {
		nodes = slices.DeleteFunc(shuffled(nodes), func(n *node) bool { return n.asleep })
		return nodes[:min(count, len(nodes))]
	}
	dropped = slices.Concat(awake(c.witnesses, witnesses), awake(c.mirrors, mirrors))
	var added []*node
	for _, old := range dropped {
		n := &node{role: old.role, addr: c.address(), program: c.program, tls: old.tls}
		n.name = fmt.Sprint(n.role, c.port)
		n.keyName, n.key = n.name, c.newKey(n.name)
		roster = strings.Replace(roster, cmp.Or(old.listed, rosterLine(old)), rosterLine(n), 1)
		if c.power && n.role == "mirror" {
			c.mount(diskOf(n))
		}
		added = append(added, n)
	}
	say("  %v make way for %v", names(dropped), names(added))
	c.start(added...)
	e := l.newUpkeep()
	roster = strings.Replace(roster, c.logKeys[c.logKey-1].Public().String(), c.logKeys[c.logKey].Public().String(), 1)
	must(os.WriteFile(e.dir+".roster", []byte(roster), 0o644))
	e.args = append(e.args[:len(e.args)-2], "--roster", e.dir+".roster")
	wait(1)
	around(func() { e.run(20*time.Second, c.trusteeFlags()...) })
	l.stuck = !e.finish()
	for _, list := range [][]*node{c.witnesses, c.mirrors} {
		for i, n := range list {
			if k := slices.Index(dropped, n); k >= 0 {
				list[i] = added[k]
			}
		}
	}
	return dropped
}

// retire stops dropped cosigners, 5 s after every node that runs shows a checkpoint of the new epoch.
func (l *load) retire(dropped []*node) {
	l.resumesWithin(repairTime, "O14 C16", "a new roster")
	start := time.Now()
	for _, n := range slices.Concat(l.c.replicas, l.c.mirrors) {
		for !n.asleep {
			text, _, _ := fetch(time.Second, n.url()+"/log/checkpoint", nil)
			if strings.Contains(string(text), l.first().Head().Signed.Origin+"\n") || time.Since(start) > repairTime {
				break
			}
			wait(.3)
		}
	}
	wait(5)
	l.c.kill(dropped...)
	l.c.retired = append(l.c.retired, dropped...)
}

func init() {
	scripted["roster"] = func(l *load, c *cluster) {
		dropped := l.newRoster(rand.IntN(len(c.witnesses)+1), rand.IntN(4), l.stormy)
		l.storm(3, false)
		c.heal()
		l.retire(dropped)
	}
	// None of the witnesses that the mirror knows is left, so only the leader can tell it of the new epoch.
	scripted["mirror-misses-a-roster"] = func(l *load, c *cluster) {
		sleeper, replaced := c.mirrors[0], len(c.witnesses)
		if l.control {
			replaced = 1
		}
		c.kill(sleeper)
		sleeper.asleep = true
		l.retire(l.newRoster(replaced, 0, func(do func()) { do() }))
		sleeper.asleep = false
		c.kill(c.mirrors[1])
		c.start(sleeper)
		l.resumesWithin(repairTime, "C15 C16", "a mirror's return after a new roster")
	}
	// As many nodes as may be away sleep through some epochs. Then as many others leave, and they are needed at once.
	episodes["shift"] = func(l *load, c *cluster) {
		r, m, w := c.leaderFirst(), shuffled(c.mirrors), shuffled(c.witnesses)
		sleepers := slices.Concat(r[:2], m[:1], w[:c.spare()], c.followers[min(1, len(c.followers)):])
		how := pick([]string{"kill", "freeze"})
		say("  %s %v", how, names(sleepers))
		map[string]func(...*node){"kill": c.kill, "freeze": c.freeze}[how](sleepers...)
		for _, n := range sleepers {
			n.asleep = true
		}
		for range 1 + rand.IntN(3) {
			step := pick([]string{"upkeep", "recovery", "roster", "load"})
			switch say("  %s", step); step {
			case "upkeep":
				l.stuck = !l.newUpkeep().finish()
			case "roster":
				l.retire(l.newRoster(rand.IntN(len(c.witnesses)), rand.IntN(3), func(do func()) { do() }))
			case "recovery":
				c.kill(r[:2]...)
				e := l.newRecovery(true)
				if l.stuck = !e.finish(); !l.stuck {
					e.serve()
				}
			case "load":
				l.fillTo(l.size.Load() + 5000)
			}
			if l.resumesWithin(repairTime, "C15 C16", "sleepers and "+step); l.stuck {
				break
			}
			waitAbout(0, 3)
		}
		awake := func(nodes []*node) []*node {
			return slices.DeleteFunc(shuffled(nodes), func(n *node) bool { return n.asleep })
		}
		leavers := slices.Concat(awake(c.replicas)[:2], awake(c.mirrors)[:1], awake(c.witnesses)[:c.spare()])
		say("  then %v", names(leavers))
		pick([]func(...*node){c.kill, c.freeze})(leavers...)
		for _, n := range sleepers {
			n.asleep = false
		}
		c.thaw(sleepers...)
		c.start(sleepers...)
		l.probing(slices.Concat(r[:2], c.followers), func() {
			if !l.stuck {
				l.resumesWithin(repairTime, "C15 C16", "a change of shift")
				l.during("shift", writesGoOn, 5)
			}
		})
	}
}
