package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"meridian.example/cadastre/entry"
)

// These are the scenes of the ledger-* finds.

func init() {
	// A stolen key sets personal data and erases it, the trustees pass that on, and a recovery voids it all. So no node has those
	// documents, and none needs them. Later one mirror hangs, and another gets an empty disk. The control kills the first instead.
	// With HOW=replica it is a replica that hangs, and only the empty mirror is judged. HOW=kept passes no erasure on.
	scripted["absent-documents"] = func(l *load, c *cluster) {
		l.hush()
		h, how := holders-1, os.Getenv("HOW")
		key, from := l.keys[h].Load().Public(), l.probe().Index
		for range 12 {
			d := l.newDocument()
			set := l.save(l.draft("details", &entry.SetDetails{Holder: l.Holders[h], Key: key, Details: d.Hash()}, h, d))
			l.save(l.draft("erase", &entry.Erase{Holder: l.Holders[h], Index: set.Index, Document: d.Hash()}, h))
		}
		l.probe()
		wait(3)
		file := c.path("erasures")
		for _, args := range [][]string{{"draft", "--out", file}, {"sign", file, "--yes", "--key", c.keyFile("trustee0"), "--key", c.keyFile("trustee1"), "--key", c.keyFile("trustee2")}, {"send", file}} {
			if how == "kept" {
			} else if j := l.job("erasures "+args[0], "", time.Minute, append([]string{"erasures"}, args...)...); j.Status != 0 {
				giveUp("%s", j.Out)
			}
		}
		if passed, err := os.ReadFile(file); err == nil {
			add(l.record, &l.PassedOn, string(passed))
		}
		e := l.newRecovery(false)
		e.rule(fmt.Sprintf(`{"stolen":[{"key":"%s","from":%d}]}`, key, from))
		if !e.finish() {
			giveUp("no recovery: %s", e.last)
		}
		e.serve()
		if _, nodes := l.settled("the recovery"); !nodes {
			giveUp("the recovered registry does not work")
		}
		wait(3)
		away := c.mirrors[1]
		if how == "replica" {
			away = c.leaderFirst()[4]
		}
		map[bool]func(...*node){false: c.freeze, true: c.kill}[l.control](away)
		c.wipe(c.mirrors[0])
		c.start(c.mirrors[0])
		limit, err := time.ParseDuration(os.Getenv("LIMIT"))
		if err != nil {
			limit = repairTime
		}
		for start := time.Now(); ; wait(.5) {
			w := l.probe()
			if s, _ := cosignerStatus(c.mirrors[0]); w.Outcome == "saved" && s.size() > 0 {
				say("writes work, and mirror1 cosigns, after %.1f s", time.Since(start).Seconds())
				return
			} else if time.Since(start) > limit {
				l.found("C3 C16", "mirror-not-fed", "after %v mirror1 is at %d, and a write is %s %s", limit, s.size(), w.Outcome, w.Why)
				return
			}
		}
	}

	// An upkeep's fence falls under load, while the links to the witnesses are briefly down. A member runs its watch, and then a
	// lookup. With HOW=follower it asks a follower in place of the watch. In the control no link fails.
	scripted["fence-drops-a-note"] = func(l *load, c *cluster) {
		for try := range 8 {
			e, memory := l.newUpkeep(), c.path("memory", fmt.Sprint("member", try))
			member := func(args ...string) (int, string) {
				return c.command(append(args, "--trust", c.trust, "--memory", memory)...)
			}
			first := []string{"watch", fmt.Sprint("H", holders), "--once"}
			if os.Getenv("HOW") == "follower" {
				first = []string{"lookup", "100.64.100.1", "--replica", c.followers[0].url()}
			}
			member(first...)
			if !e.draft() {
				giveUp("no draft: %s", e.last)
			}
			ctx, stop := context.WithCancel(context.Background())
			var edits sync.WaitGroup
			edits.Go(func() { l.arrive(ctx, &edits, func() { l.bulk(1) }, func(int64) float64 { return 20 }) })
			if waitAbout(3, 4); !l.control {
				before, _ := cosignerStatus(c.witnesses[0])
				for w := before; w.size() == before.size(); wait(.02) {
					w, _ = cosignerStatus(c.witnesses[0])
				}
				wait(.03)
				c.from(c.replicas, c.witnesses, broken)
			}
			if !e.fence() {
				giveUp("no fence: %s", e.last)
			}
			stop()
			c.heal()
			wait(map[bool]float64{false: 5, true: 9}[first[0] == "lookup"])
			member(first...)
			s, _ := status(c.leaderFirst()[0])
			w, _ := cosignerStatus(c.witnesses[0])
			rc, _ := member("lookup", "100.64.100.1")
			if say("fence %d: the leader serves %s, witness1 has cosigned %d, and the lookup exits %d", try+1, s.Checkpoint, w.size(), rc); rc != 0 {
				wait(10)
				if rc, out := member("lookup", "100.64.100.1"); rc != 0 {
					l.found("B19 C12", "fenced-reads-fail", "%s", out)
				}
			}
			edits.Wait()
			if l.stuck = !e.finish(); l.stuck || rc != 0 || l.control && try == 0 {
				return
			}
			l.still.Store(false)
			l.settled("an upkeep")
		}
	}
}
