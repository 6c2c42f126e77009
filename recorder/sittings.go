package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"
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

// sit has a quorum sit in turn, and each exit with status. All that was saved before must then be under a vouched base.
func (l *load) sit(status int) {
	before := l.probe().At.Size
	for _, trustee := range rand.Perm(len(l.c.trustees))[:3] {
		if j := l.vouch(trustee, time.Minute); j.Status != status {
			l.found("sittings", "sitting-fails", "status %d, not %d: %s", j.Status, status, tail(j.Out, 900))
		}
	}
	if sizes := l.vouched(); newestUpTo(sizes, 1<<62) < before {
		l.found("sittings", "no-base", "a quorum sat after entry %d, and the bases are %v", before, sizes)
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

// signFromBase has a quorum check and sign the record, each in an empty directory. They must start
// from the newest base that the ruling does not reach, and come to the operator's roots.
func (e *epochChange) signFromBase() {
	l := e.l
	want := newestUpTo(l.vouched(), e.stolenFrom)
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
		if j.Status != 0 {
			l.found("R45", "true-record-not-passed", "%d %s", j.Status, tail(j.Out, 900))
		} else if check.Base.Size < want || check.Base.Size > e.stolenFrom {
			l.found("sittings", "wrong-base", "%s started at %d, not %d, under a ruling from %d", name, check.Base.Size, want, e.stolenFrom)
		}
	}
}

func init() {
	episodes["sitting"] = func(l *load, c *cluster) {
		w := window{Start: now(), Allows: quickWrites, Name: "a sitting"}
		l.sit(0)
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
			l.sit(0)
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
		l.sit(0)
		l.robbery(func(e *epochChange) {
			l.resumesWithin(repairTime, "C16", "after a robbery's storm") // Followers rightly stay behind.
			if rand.IntN(2) == 0 {
				say("  the trustees sit on the forgery")
				l.sit(4)
			}
			e.signFromBase()
		})
	}
}
