package main

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
)

// These are the scenes of the record-* finds.

func init() {
	// All replicas are restored from a backup that lacks a saved sale. With HOW=slow every witness and mirror is up and answers,
	// after 2.5 s. Otherwise the mirrors are down, and the links to the witnesses come up 5 s after the replicas start.
	scripted["old-disk-asks-once"] = func(l *load, c *cluster) {
		l.hush()
		b, cell, slow := l.takeBackup(), marketCells+8, os.Getenv("HOW") == "slow"
		seller, buyer := keeper(cell), keeper(cell)%holders+1
		l.saveAll([]*change{l.sale(l.first(), l.refresh(l.first()), seller, buyer, cell, cell)})
		var last *submit
		for range 5 {
			last = l.probe()
		}
		wait(3)
		c.wipe(c.replicas...)
		if c.seed = b.dir; !slow {
			c.kill(c.mirrors...)
		}
		for ends, link := range c.links {
			if ends[1].role == "replica" || l.control {
			} else if slow {
				link.delay.Store(1250e6)
			} else {
				link.set(broken)
			}
		}
		c.start(c.replicas...)
		if !slow {
			wait(5)
			c.from(c.replicas, c.cosigners(), open)
			wait(25) // time to ask again
		}
		stale, first, latest := 0, time.Time{}, time.Time{}
		for start := time.Now(); time.Since(start) < 30*time.Second; wait(.1) {
			r, n := cellRead(pick([]string{"rdap", "whois"}), cell), pick(c.replicas)
			if l.askAt(&session{raw: true}, n, r); r.Failed || r.Saw.Spans[0][2] != seller {
				continue
			}
			if stale, latest = stale+1, time.Now(); stale == 1 {
				_, _, err := fetch(time.Second, n.url()+"/healthz", nil)
				first = latest
				l.found("C24 C3 B16", "old-disk-served", "%s shows H%d, who sold to H%d; %s is saved; /healthz is 200: %v", r, seller, buyer, last.At, err == nil)
			}
		}
		say("%d stale answers over %.0f s", stale, latest.Sub(first).Seconds())
	}

	// A key sets personal data and erases it, the trustees pass that on, and a recovery then voids both changes.
	scripted["audit-after-erasure"] = func(l *load, c *cluster) {
		l.hush()
		h, d := holders-1, l.newDocument()
		key := l.keys[h].Load().Public()
		set := l.send(l.sessions[0], nil, l.draft("details", &entry.SetDetails{Holder: l.Holders[h], Key: key, Details: d.Hash()}, h, d), false)
		if w := l.send(l.sessions[0], nil, l.draft("erase", &entry.Erase{Holder: l.Holders[h], Index: set.Index, Document: d.Hash()}, h), false); w.Outcome != "saved" {
			giveUp("%s", w)
		}
		l.probe()
		wait(3)
		file := c.path("erasures")
		for _, args := range [][]string{{"draft", "--out", file}, {"sign", file, "--yes", "--key", c.keyFile("trustee0"), "--key", c.keyFile("trustee1"), "--key", c.keyFile("trustee2")}, {"send", file}} {
			if l.control {
			} else if j := l.job("erasures "+args[0], "", time.Minute, append([]string{"erasures"}, args...)...); j.Status != 0 {
				giveUp("%s", j.Out)
			}
		}
		e := l.newRecovery(false)
		e.rule(fmt.Sprintf(`{"stolen":[{"key":"%s","from":%d}]}`, key, set.Index))
		if !e.finish() {
			giveUp("no recovery: %s", e.last)
		}
		e.serve()
		l.settled("the recovery")
		wait(5)
		b := l.job("backup", "", time.Minute, "backup", "--key", c.keyFile("trustee4"), "--from", c.mirrors[0].url(), "--to", c.path("backups", "last"))
		if j := l.job("audit", "", time.Minute, "audit", "--dir", c.path("audit-new"), "--document-key", c.keyFile("trustee4")); j.Status == 4 {
			l.found("R11 R13", "sound-mirror-accused", "its backup exits %d, and the audit 4: %s", b.Status, tail(j.Out, 170))
		} else if j.Status != 0 {
			giveUp("%s", j.Out)
		}
	}

	// With -power: each tool writes to a disk that loses power as soon as the tool has exited. All that it wrote must be there.
	scripted["tools-power"] = func(l *load, c *cluster) {
		c.mount("ops")
		defer sh("umount", "-l", c.path("data", "ops"))
		in := func(name string) string { return c.path("data", "ops", name) }
		files := func() map[string]hash {
			sums := map[string]hash{}
			_ = filepath.Walk(in(""), func(path string, info os.FileInfo, _ error) error {
				if b, err := os.ReadFile(path); err == nil {
					sums[strings.TrimPrefix(path, in(""))] = sha256.Sum256(b)
				}
				return nil
			})
			return sums
		}
		cut := func(what string) {
			before := files()
			c.cutPower(&node{name: "ops"})
			after := files()
			maps.DeleteFunc(before, func(name string, sum hash) bool {
				return after[name] == sum || strings.Contains(name, "/dates/") || strings.Contains(name, "/mentions/")
			}) // caches
			if say("  %s: %d files", what, len(after)); len(before) > 0 {
				l.found("O7 R17 M3", "written-and-lost", "%s: %v", what, slices.Sorted(maps.Keys(before)))
			}
		}
		run := func(line string, more ...string) {
			args := strings.Fields(strings.NewReplacer("@/", in("")+"/", "TRUST", "--trust "+c.trust, "KEYS/", c.path("keys")+"/").Replace(line))
			rc, out := c.command(append(args, more...)...)
			if rc != 0 && rc != 3 {
				say("  %s", tail(out, 300))
			}
			cut(fmt.Sprint(line, " = ", rc))
		}
		run("key new @/new.key")
		run("init "+c.path("roster")+" --dir @/a/founding", c.trusteeFlags()...)
		run("lookup TRUST 100.64.100.1 --memory @/b/memory --save @/answer")
		run("pool add 10.1.0.0/16 TRUST --key KEYS/registrar0.key --out @/draft --memory @/b/memory")
		run("backup TRUST --key KEYS/trustee4.key --to @/c/monday --from " + c.data(c.replicas[0]))
		run("backup TRUST --key KEYS/trustee4.key --to @/tuesday --from " + c.mirrors[0].url())
		run("export TRUST --format rpsl --out @/dump.gz --dir @/d/export")
		run("watch H7 --once TRUST --state @/watch --memory @/b/memory")
		run("audit TRUST --dir @/e/audit --document-key KEYS/trustee4.key")
		for _, recovery := range []bool{false, true} {
			e := l.newUpkeep
			if recovery {
				e = func() *epochChange { return l.newRecovery(true) }
			}
			change := e()
			dir := in(filepath.Base(change.dir))
			change.args[slices.Index(change.args, change.dir)], change.dir = dir, dir
			change.draft()
			cut("drafting")
			change.fence()
			cut("fencing")
			change.finish()
			if cut("finishing"); recovery {
				run("notices --out @/f/notices --dir " + dir)
				run("certificate get TRUST --out @/certificate")
				change.serve()
			}
			l.settled("a power cut")
		}
	}

	// All nodes restart, the witnesses last. Once all is well again, one replica's disk hangs.
	scripted["witnesses-start-last"] = func(l *load, c *cluster) {
		l.hush()
		c.term(c.all()...)
		c.start(c.mirrors...)
		if l.control {
			c.start(c.witnesses...)
		}
		wait(3)
		c.start(c.replicas...)
		wait(8)
		c.start(c.witnesses...)
		l.still.Store(false)
		if _, nodes := l.settled("the restart"); !nodes {
			giveUp("the restart failed")
		}
		wait(10)
		l.laggard(func(n *node) { c.sicken(n, "fsync,fdatasync:delay_enter=40000000") })
	}
	// One replica's syncs hang, and the trustees fence the epoch.
	scripted["fence-on-a-hung-disk"] = func(l *load, c *cluster) {
		e, n := l.newRecovery(false), c.leaderFirst()[4]
		l.hush()
		if e.draft(); !l.control {
			c.sicken(n, "fsync,fdatasync:delay_enter=60000000")
		}
		if wait(1); !e.fence() {
			giveUp("no fence: %s", e.last)
		}
		wait(20)
		for _, at := range c.replicas {
			for _, kind := range []string{"cell", "rdap", "whois"} {
				r := cellRead(kind, marketCells)
				if l.askAt(&session{raw: true}, at, r); !r.Failed && !r.Fenced {
					l.found("M16", "fence-unseen", "20 s after the fence, %s has no warning; the slow disk is %s's", r, n.name)
				}
			}
		}
		c.heal()
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
		}
	}
	// One replica's disk hangs altogether. HOW=freeze, with -power, freezes its file system, and HOW=readonly fails its calls with EROFS.
	// The control hangs only its syncs, which stops it as surely.
	scripted["hung-disk"] = func(l *load, c *cluster) {
		// The founding's start is a race, so this makes sure that the replicas hear the witnesses: see witnesses-start-last.
		for _, r := range c.replicas {
			c.term(r)
			c.start(r)
			l.settled("a restart")
		}
		l.laggard(func(n *node) {
			switch how := os.Getenv("HOW"); {
			case l.control:
				c.sicken(n, "fsync,fdatasync:delay_enter=40000000")
			case how == "freeze" && c.power:
				c.hang(n)
			case how == "readonly":
				c.sicken(n, "openat,pwrite64,ftruncate:error=EROFS:when=1+")
			default:
				c.sicken(n, "openat,pwrite64,fsync,fdatasync:delay_enter=40000000")
			}
		})
	}
}

// laggard strikes one replica, saves a sale, and asks that replica from 15 to 30 s later.
func (l *load) laggard(strike func(*node)) {
	c := l.c
	n, cell := c.leaderFirst()[4], marketCells+8
	seller := keeper(cell)
	strike(n)
	wait(3)
	l.saveAll([]*change{l.sale(l.first(), l.refresh(l.first()), seller, seller%holders+1, cell, cell)})
	sold, stale, refused := time.Now(), 0, 0
	for wait(15); time.Since(sold) < 30*time.Second; wait(.2) {
		r := cellRead("rdap", cell)
		if l.askAt(&session{raw: true}, n, r); r.Code == 503 {
			refused++
		} else if !r.Failed && r.Saw.Spans[0][2] == seller {
			if stale++; stale == 1 {
				_, _, err := fetch(time.Second, n.url()+"/healthz", nil)
				l.found("C24", "laggard-served", "%s shows the seller %.0f s after the sale; /healthz is 200: %v", r, time.Since(sold).Seconds(), err == nil)
			}
		}
	}
	if say("from 15 to 30 s after the sale: %d stale answers, %d times 503", stale, refused); stale+refused == 0 {
		giveUp("the disk did not hang")
	}
}
