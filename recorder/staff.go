package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/trust"
)

// With -staff, the operators' and trustees' tools run beside the load and the faults.

// A job is one run of such a tool.
type job struct {
	Kind, From string
	Start, End int64
	Status     int
	Out        string
}

func tail(s string, n int) string { return strings.ReplaceAll(s[max(0, len(s)-n):], "\n", " ") }

func (l *load) job(kind, from string, limit time.Duration, args ...string) *job {
	j := &job{Kind: kind, From: from, Start: now()}
	trust := l.c.trust
	if kind == "erasures sign" { // it is offline, so it needs the present epoch's file
		trust = l.c.path("erasures.trust")
		must(os.WriteFile(trust, l.first().Chain().Marshal(), 0o644))
	}
	j.Status, j.Out = l.c.commandFor(limit, append(args, "--trust", trust)...)
	j.End = now()
	add(l.record, &l.Jobs, j)
	if f, err := os.OpenFile(l.c.path("logs", "staff"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644); err == nil {
		fmt.Fprintf(f, "%s %s %s %s status=%d %s\n", clock(j.Start), clock(j.End), kind, from, j.Status, tail(j.Out, 2500))
		f.Close()
	}
	return j
}

func (l *load) runStaff(ctx context.Context, all *sync.WaitGroup) {
	c := l.c
	every := func(least, most float64, do func()) {
		all.Go(func() {
			for ; ctx.Err() == nil; waitAbout(least, most) {
				do()
			}
		})
	}
	every(1, 4, func() { l.backUp() })
	every(0, 2, func() {
		l.job("monitor", "", time.Duration(2+skewed(20))*time.Second, "audit", "--follow", "--dir", c.path("monitor"))
	})
	every(4, 9, func() {
		n := pick(c.servers())
		c.mounts.RLock()
		defer c.mounts.RUnlock()
		from := pick([]string{n.url(), c.data(n)})
		l.job("audit", from, pick([]time.Duration{3e8, 8e9, 8e9}), "audit", "--dir", c.path("audit"), "--source", from, "--document-key", c.keyFile("trustee4"), pick([]string{"--scan=true", "--scan=false"}))
	})
	every(2, 5, func() { l.export(pick([]time.Duration{2e8, 15e9, 15e9})) })
	every(6, 12, func() {
		file := c.path(fmt.Sprint("erasures-", now()))
		defer os.Remove(file)
		l.job("erasures draft", "", 15e9, "erasures", "draft", "--out", file)
		if _, err := os.Stat(file); err == nil {
			l.job("erasures sign", "", 15e9, "erasures", "sign", file, "--yes", "--key", c.keyFile("trustee0"), "--key", c.keyFile("trustee1"), "--key", c.keyFile("trustee2"))
			text, _ := os.ReadFile(file)
			add(l.record, &l.PassedOn, string(text))
			l.job("erasures send", "", 15e9, "erasures", "send", file)
		}
	})
}

type backup struct {
	dir string
	at  checkpoint.Number
}

type backupSummary struct {
	Checkpoint     checkpoint.Number
	BeforeRecovery bool `json:"before_recovery"`
}

func (j *job) backupSummary() (s backupSummary) {
	_ = json.NewDecoder(strings.NewReader(j.Out[max(0, strings.Index(j.Out, "{")):])).Decode(&s)
	return s
}

// backUp copies any node. What the command calls whole must pass the check, and its checkpoint goes into the record.
func (l *load) backUp() *backup {
	c := l.c
	n, to := pick(slices.Concat(c.replicas, c.mirrors)), c.path("backups", fmt.Sprint("made-", now()))
	from := pick([]string{n.url(), c.data(n)})
	c.mounts.RLock()
	made := l.job("backup", n.name+" "+from, 8e9, "backup", "--json", "--key", c.keyFile("trustee4"), "--from", from, "--to", to)
	c.mounts.RUnlock()
	if made.Status != 0 && made.Status != 4 {
		if left, _ := os.ReadDir(to); len(left) > 0 && made.Status > 0 {
			l.found("O7", "failed-backup-leaves-files", "%s", made.Out)
		}
		os.RemoveAll(to)
		return nil
	}
	text, _ := os.ReadFile(filepath.Join(to, "checkpoint"))
	add(l.record, &l.Notes, &note{"a backup of " + n.name, now(), string(text)})
	checked := l.job("backup check", n.name, time.Minute, "backup", "check", "--json", "--signer", c.trustees[4].Public().String(), to)
	summary := checked.backupSummary() // A recovery may have ended between the two commands. checkStaff demands that there was one.
	if checked.Status == 1 || made.Status == 0 && checked.Status != 0 && (checked.Status != 4 || !summary.BeforeRecovery) {
		l.found("O7 O8", "backup-fails-its-check", "%s of %s: %d %s, and then %d %s", to, from, made.Status, tail(made.Out, 400), checked.Status, tail(checked.Out, 500))
		return nil
	}
	if made.Status != 0 {
		os.RemoveAll(to)
		return nil
	}
	b := &backup{to, summary.Checkpoint}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.backups = append(l.backups, b); len(l.backups) > 6 {
		i := rand.IntN(5)
		os.RemoveAll(l.backups[i].dir)
		l.backups = slices.Delete(l.backups, i, i+1)
	}
	return b
}

// takeBackup returns one from after the last recovery, which is then kept.
func (l *load) takeBackup() *backup {
	for range 20 {
		l.mu.Lock()
		for _, i := range rand.Perm(len(l.backups)) {
			if b := l.backups[i]; b.at.Epoch >= l.c.recovered {
				l.backups = slices.Delete(l.backups, i, i+1)
				l.mu.Unlock()
				say("  the backup %s, at %s", b.dir, b.at)
				return b
			}
		}
		l.mu.Unlock()
		l.backUp()
	}
	giveUp("no backup could be made")
	return nil
}

// export takes what differs since the last export that ended, in one directory. The holdings and marks in it become reads.
func (l *load) export(limit time.Duration) {
	c := l.c
	args := []string{"export", "--format", "jsonl", "--dir", c.path("export"), "--out", c.path("export.jsonl")}
	if l.exported.Epoch > 0 {
		args = append(args, "--since", l.exported.String())
	}
	if l.job("export", "", limit, args...).Status != 0 {
		return
	}
	text, _ := os.ReadFile(c.path("export.jsonl"))
	var begin struct{ Checkpoint checkpoint.Number }
	must(json.NewDecoder(strings.NewReader(string(text))).Decode(&begin))
	if begin.Checkpoint.Less(l.exported) {
		l.found("I7 B16", "export-went-back", "%s after %s", begin.Checkpoint, l.exported)
	}
	l.exported = begin.Checkpoint
	add(l.record, &l.Exports, string(text))
}

// afterRecovery has a trustee recompute the certificate, and verifies each notice.
func (l *load) afterRecovery(dir string) {
	c := l.c
	if j := l.job("verify --log", "", time.Minute, "verify", filepath.Join(dir, "certificate"), "--log", c.mirrors[0].url(), "--log", c.mirrors[1].url(), "--log", c.mirrors[2].url(), "--log", filepath.Join(dir, "seed")); j.Status != 0 {
		l.found("R50", "certificate-not-recomputed", "%s", tail(j.Out, 600))
	}
	if rc, out := c.command("notices", "--dir", dir, "--out", dir+".notices"); rc != 0 {
		l.found("R52", "no-notices", "%s", tail(out, 600))
	}
	files, _ := filepath.Glob(dir + ".notices/*.notice")
	var told []string
	for _, file := range files {
		told = append(told, strings.Split(filepath.Base(file), "-")[0])
		if j := l.job("verify notice", "", time.Minute, "verify", file); j.Status != 0 {
			l.found("R52", "notice-does-not-verify", "%s: %s", file, tail(j.Out, 600))
		}
	}
	if l.Told == nil {
		l.Told = map[uint64][]string{}
	}
	l.Told[c.recovered] = told
}

// A theft is the entries that the drill's intruder logged.
type theft struct {
	Epoch      uint64
	Start, End int64
	From, To   uint64 // its entries, the thief's enrolment first
	first      uint64 // the first that names one of the load's holders
}

func init() {
	episodes["restore"] = func(l *load, c *cluster) {
		b := l.takeBackup()
		l.hush()
		c.wipe(c.replicas...)
		c.seed, c.awaited = b.dir, 0
		l.still.Store(false)
		l.probing(c.replicas, func() {
			c.start(shuffled(c.replicas)[:3+rand.IntN(3)]...)
			waitAbout(0, 1)
			l.storm(rand.IntN(4), false)
		})
	}
	episodes["restore-mirror"] = func(l *load, c *cluster) {
		n := c.mirrors[0]
		n.flags = []string{"--seed", l.takeBackup().dir}
		c.wipe(n)
		c.start(n)
		l.storm(3, false)
	}
	// The trustees check the record in directories that they keep, while a storm blows.
	episodes["checked-recovery"] = func(l *load, c *cluster) {
		e := l.newRecovery(true)
		if e.draft() && e.fence() {
			check := func(limit time.Duration) *job {
				return l.job("trustee check", "", limit, "trustee", "check", filepath.Join(e.dir, "record"), "--dir", c.path("trustee"))
			}
			l.stormy(func() {
				if j := check(time.Duration(100+skewed(15000)) * time.Millisecond); j.Status == 4 {
					l.found("R45", "true-record-called-wrong", "%s", tail(j.Out, 900))
				}
			})
			wait(3)
			if j := check(time.Minute); j.Status != 0 {
				l.found("R45", "true-record-not-passed", "%d %s", j.Status, tail(j.Out, 900))
			}
		}
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
		}
	}
	// New replicas wait for their seed, and lose power or have failing disks while it is delivered.
	scripted["delivered-recovery"] = func(l *load, c *cluster) {
		e := l.newRecovery(true)
		os.Remove(c.keyFile("operator"))
		os.Remove(c.keyFile("operator") + ".pub")
		c.operator = c.newKey("operator")
		e.args = append(e.args, "--operator", c.operator.Public().String())
		c.kill(c.replicas...)
		c.wipe(shuffled(c.replicas)[:rand.IntN(6)]...)
		for _, r := range c.replicas {
			e.args = append(e.args, "--deliver", fmt.Sprintf("%s@%s", r.key.Public(), r.peer))
		}
		c.awaited, c.recovered = c.logKey, l.first().Head().Number.Epoch+1
		c.start(c.replicas...)
		wait(1)
		done := make(chan int, 1)
		go func() { done <- e.run(time.Duration(500+skewed(30000))*time.Millisecond, c.trusteeFlags()...) }()
		for range 4 {
			waitAbout(0, .7)
			some := shuffled(c.replicas)[:1+rand.IntN(5)]
			if rand.IntN(2) == 0 {
				c.cutPower(some...)
			} else {
				for _, n := range some {
					say("  %s %s", n.name, c.sicken(n, sickness()))
				}
				waitAbout(.3, 1.5)
			}
			c.heal()
		}
		say("  recover ended with %d", <-done)
		l.stuck = !e.finish()
	}
	scripted["robbery"] = func(l *load, c *cluster) {
		l.robbery(func(e *epochChange) {
			l.stormy(func() { e.run(time.Duration(rand.IntN(8000)+200)*time.Millisecond, c.trusteeFlags()...) })
		})
	}
}

// robbery has the drill's intruder forge entries. The load goes on over them in a storm, and then begin starts a recovery.
func (l *load) robbery(begin func(*epochChange)) {
	c := l.c
	l.hush()
	l.probe()
	wait(1)
	must(os.WriteFile(c.path("now.trust"), l.first().Chain().Marshal(), 0o644))
	t := &theft{Epoch: l.first().Head().Number.Epoch, Start: now(), End: 1 << 62}
	add(l.record, &l.Thefts, t)
	c.term(c.replicas...)
	args := []string{"rob", "--trust", c.path("now.trust"), "--out", c.path(fmt.Sprint("robbed", t.Epoch)), "--victims", "3", "--blocks", "3", "--seed", fmt.Sprint(rand.Uint32()),
		"--log-key", c.keyFile(fmt.Sprint("log", c.logKey)), "--registrar-key", c.keyFile(fmt.Sprint("registrar", c.registrar))}
	for _, r := range c.replicas {
		args = append(args, "--replica-dir", c.data(r))
		r.backups = nil
	}
	rc, out := c.commandOf("cadastre-drill", time.Minute, args...)
	if say("  rob: %s", tail(out, 300)); rc != 0 {
		giveUp("rob: %s", out)
	}
	var robbed struct{ Verdicts []struct{ Index uint64 } }
	text, err := os.ReadFile(c.path(fmt.Sprint("robbed", t.Epoch)))
	must(err)
	must(json.Unmarshal(text, &robbed))
	t.From, t.To = robbed.Verdicts[0].Index-1, robbed.Verdicts[len(robbed.Verdicts)-1].Index
	c.start(c.replicas...)
	l.still.Store(false)
	wait(4)
	for range 3 {
		if len(c.followers) > 0 {
			some := shuffled(c.followers)[:1+rand.IntN(len(c.followers))]
			say("  %v %s", names(some), l.hurtFollowers(some))
		}
		l.storm(1, false)
		l.mishap(pick([]string{"power", "sick", "crowd"}))
		waitAbout(1, 3)
		c.heal()
		waitAbout(1, 3)
	}
	e := l.newRecovery(rand.IntN(2) == 0)
	e.args = append(e.args, "--irregular", "keep")
	begin(e)
	if l.stuck = !e.finish(); !l.stuck {
		e.serve()
		l.settled("a robbery")
		t.End = now() + 2*second
		for h := 1; h <= holders; h++ { // The victims' histories must now show the forgeries as set aside.
			l.ask(l.anySession(), &read{Kind: "history", Cell: -1, Of: h, Query: "holder:" + l.Holders[h].String(), Before: t.To + 1})
		}
	}
}

// robbedAt reports whether a theft was open at some time between start and end.
func (r *record) robbedAt(start, end int64) bool {
	return slices.ContainsFunc(r.Thefts, func(t *theft) bool { return t.Start < end && start < t.End })
}

func (c *checker) theftAt(index uint64) *theft {
	for _, t := range c.Thefts {
		if t.From <= index && index <= t.To {
			return t
		}
	}
	return nil
}

// forged reports whether a checkpoint lies between a forgery and its recovery.
func (c *checker) forged(at checkpoint.Number) bool {
	return slices.ContainsFunc(c.Thefts, func(t *theft) bool { return t.Epoch == at.Epoch && t.first > 0 && at.Size > t.first })
}

// showsForgery reports whether a forgery may show in a true answer of the robbed registry.
func (c *checker) showsForgery(r *read) bool {
	forged := func(list []uint64) bool {
		return slices.ContainsFunc(list, func(index uint64) bool { return c.forgeries[index] })
	}
	switch {
	case !c.forged(r.At) || slices.Contains([]string{"feed", "filter", "history", "entry"}, r.Kind):
		return false
	case r.Kind == "holder":
		return forged(c.ofHolder[r.Of])
	}
	return r.Cell < 0 || forged(c.ofCell[r.Cell]) || forged(c.ofCell[r.Cell^1]) // A route may cover a pair.
}

func (c *checker) checkStaff() {
	for _, j := range c.Jobs {
		if j.Status != 0 && (strings.Contains(j.Out, "panic:") || strings.Contains(j.Out, "fatal error:")) {
			c.violate("O24", "tool-crashed", "%s at %s: %.600s", j.Kind, clock(j.End), j.Out)
		}
		if s := j.backupSummary(); j.Kind == "backup check" && s.BeforeRecovery && !slices.ContainsFunc(c.chain.Epochs(), func(e *trust.Epoch) bool {
			return e.Record.Kind == trust.Recovery && e.Number > s.Checkpoint.Epoch
		}) {
			c.violate("O7 O8", "backup-falsely-old", "no recovery follows %s: %s", s.Checkpoint, tail(j.Out, 500))
		}
		if j.Kind == "monitor" && j.Status >= 0 && !c.robbedAt(j.Start, j.End) {
			c.violate("R14 R15", "monitor-exits", "%d at %s: %s", j.Status, clock(j.End), tail(j.Out, 500))
		}
	}
	for epoch, told := range c.Told {
		for _, e := range c.log {
			if c.models[epoch].skipped[e.index] == nil || c.models[epoch-1].skipped[e.index] != nil {
				continue
			}
			for _, id := range e.Parties() {
				if h := c.holder(id); h > 0 && !slices.Contains(told, fmt.Sprint("H", h)) {
					c.violate("R52", "no-notice", "epoch %d: holder %d, for entry %d; %v", epoch, h, e.index, told)
				}
			}
		}
	}
	c.checkExports()
}
