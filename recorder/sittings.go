package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meridian.example/cadastre/entry"
)

// Trustees sit beside the load, and later check a recovery from the base that they vouched for.

// result reads the JSON that a command printed last.
func (j *job) result(into any) {
	if at := strings.LastIndex("\n"+j.Out, "\n{"); at >= 0 {
		_ = json.NewDecoder(strings.NewReader(j.Out[at:])).Decode(into)
	}
}

// vouch is one trustee's sitting, in a directory that is sometimes lost.
func (l *load) vouch(trustee int, limit time.Duration) *job {
	name := fmt.Sprint("trustee", trustee)
	dir := l.c.path("sitting-" + name)
	if rand.IntN(3) == 0 {
		os.RemoveAll(dir)
	}
	return l.job("trustee vouch", name, limit, "trustee", "vouch", "--yes", "--key", l.c.keyFile(name), "--dir", dir)
}

// vouched returns the sizes of the vouched bases.
func (l *load) vouched() (sizes []uint64) {
	var listed struct {
		Bases []struct {
			Size    uint64
			Vouched bool
		}
	}
	l.job("bases", "", time.Minute, "bases", "--json").result(&listed)
	for _, b := range listed.Bases {
		if b.Vouched {
			sizes = append(sizes, b.Size)
		}
	}
	return sizes
}

// A sitting is a quorum's, in turn and with no fault.
type sitting struct {
	Saved  uint64 // the size of a checkpoint from before it
	Forged bool   // the log has a forgery that no recovery has undone
	Jobs   []*job
	Bases  []uint64 // that were vouched afterwards
}

// A baseCheck is a trustee's check of a true record, in an empty directory.
type baseCheck struct {
	Job                   *job
	Bases                 []uint64
	StolenFrom, StartedAt uint64
}

func (l *load) sit(forged bool) {
	s := &sitting{Saved: l.probe().At.Size, Forged: forged}
	for _, trustee := range rand.Perm(len(l.c.trustees))[:3] {
		s.Jobs = append(s.Jobs, l.vouch(trustee, time.Minute))
	}
	s.Bases = l.vouched()
	add(l.record, &l.Sittings, s)
}

// checkSitting demands an alarm just if there is a forgery, and all that was saved before under a vouched base.
func (c *checker) checkSitting(s *sitting) {
	for _, j := range s.Jobs {
		if want := map[bool]int{false: 0, true: 4}[s.Forged]; j.Status != want {
			c.violate("sittings", "sitting-fails", "status %d, not %d: %s", j.Status, want, tail(j.Out, 600))
		}
	}
	if newestUpTo(s.Bases, 1<<62) < s.Saved {
		c.violate("sittings", "no-base", "a quorum sat after entry %d, and the bases are %v", s.Saved, s.Bases)
	}
	for _, size := range s.Bases {
		if size == 0 || size > c.At.Size || entry.TypeOf(c.entry(size-1)) != entry.TypeSeal {
			c.violate("sittings", "base-off-the-log", "the base at %d is not at a seal of the final log", size)
		}
	}
}

// checkBaseCheck demands a start at the newest base that the ruling does not reach, and the operator's roots.
func (c *checker) checkBaseCheck(b *baseCheck) {
	if b.Job.Status != 0 {
		c.violate("R45", "true-record-not-passed", "%d %s", b.Job.Status, tail(b.Job.Out, 600))
	} else if want := newestUpTo(b.Bases, b.StolenFrom); b.StartedAt < want || b.StartedAt > b.StolenFrom {
		c.violate("sittings", "wrong-base", "%s started at %d, not %d, under a ruling from %d", b.Job.From, b.StartedAt, want, b.StolenFrom)
	}
}

func newestUpTo(sizes []uint64, most uint64) (newest uint64) {
	for _, size := range sizes {
		if size <= most {
			newest = max(newest, size)
		}
	}
	return newest
}

// signFromBase has a quorum check and sign the record, each in an empty directory.
func (e *epochChange) signFromBase() {
	l := e.l
	bases := l.vouched()
	if !e.draft() || !e.fence() {
		l.found("R17", "no-record", "%s", e.last)
		return
	}
	for i := range 3 {
		name := fmt.Sprint("trustee", i)
		j := l.job("trustee check", name, time.Minute, "trustee", "check", filepath.Join(e.dir, "record"), "--json", "--yes", "--key", l.c.keyFile(name), "--dir", e.dir+"."+name)
		var check struct{ Base struct{ Size uint64 } }
		j.result(&check)
		say("  %s checks from entry %d", name, check.Base.Size)
		add(l.record, &l.BaseChecks, &baseCheck{j, bases, e.stolenFrom, check.Base.Size})
	}
}

func init() {
	episodes["sitting"] = func(l *load, c *cluster) {
		w := window{Start: now(), Allows: quickWrites, Name: "a sitting"}
		l.sit(false)
		wait(2) // for the edits under way
		w.End = now()
		add(l.record, &l.Windows, w)
	}
	// Sittings overlap, and are killed, while a storm blows. A calm one must then still succeed.
	episodes["sitting-storm"] = func(l *load, c *cluster) {
		l.stormy(func() {
			done := make(chan *job)
			for trustee := range 4 {
				go func() { done <- l.vouch(trustee, time.Duration(100+skewed(8000))*time.Millisecond) }()
			}
			for range 4 {
				if j := <-done; j.Status == 4 {
					l.found("sittings", "false-alarm", "%s", tail(j.Out, 900))
				}
			}
		})
		if writes, _ := l.settled("a storm of sittings"); writes {
			l.sit(false)
		}
	}
	episodes["sat-recovery"] = func(l *load, c *cluster) {
		e := l.newRecovery(true)
		e.signFromBase()
		if l.stuck = !e.finish(); !l.stuck {
			e.serve()
		}
	}
	// The trustees sit before the robbery, and half the time again after it.
	scripted["sat-robbery"] = func(l *load, c *cluster) {
		l.sit(false)
		l.robbery(func(e *epochChange) {
			l.resumesWithin(repairTime, "C16", "after a robbery's storm") // Followers rightly stay behind.
			if rand.IntN(2) == 0 {
				say("  the trustees sit on the forgery")
				l.sit(true)
			}
			e.signFromBase()
		})
	}
}
