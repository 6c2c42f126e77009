package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/entry"
)

// isHeld asks the leader, by a new edit of a cell, whether it holds that.
func (l *load) isHeld(cell int) (held, known bool) {
	c := l.first()
	if w := l.probe(); w.Outcome != "saved" {
		return false, false
	}
	w := l.send(l.sessions[0], nil, l.sign("probe", c, c.Head(), l.recordOp(entry.CodeEditRecord, holders, cell), []int{holders}), false)
	held = w.Outcome == "refused" && strings.Contains(w.Why, "the operators hold")
	return held, held || w.Outcome == "saved"
}

// operating has four operators hold and release a cell each while do runs. Their commands are killed at times.
// From a command's success until the next command, and after do, the leader must follow it.
func (l *load) operating(do, after func()) {
	var done atomic.Bool
	var all, ended sync.WaitGroup
	again := make(chan struct{})
	for i := range 4 {
		all.Add(1)
		ended.Go(func() {
			cell, want, sure := cells-1-i, false, true
			h := &hold{What: strings.ReplaceAll(numbers(cell, cell).String(), " ", ""), First: cell, Last: cell, Of: -1, Asked: now(), Released: 1 << 62}
			add(l.record, &l.Holds, h)
			look := func() {
				if held, known := l.isHeld(cell); sure && known && held != want {
					l.found("O17", "confirmed-command-undone", "%s: held is %v at %s", h.What, held, clock(now()))
				}
			}
			for !done.Load() {
				want = rand.IntN(2) == 0
				args := map[bool][]string{true: {"hold", h.What, "--reason", fmt.Sprint("ticket-", h.Asked)}, false: {"release", h.What}}[want]
				j := &job{Kind: "operator " + args[0], From: h.What, Start: now()}
				j.Status, j.Out = l.c.commandFor(pick([]time.Duration{15e7, 1e9, 25e9}), slices.Concat([]string{"operator"}, args, l.c.asOperator(awake(l.c.replicas)[0]))...)
				j.End, sure = now(), j.Status == 0
				add(l.record, &l.Jobs, j)
				for n := rand.IntN(4); sure && n > 0 && !done.Load(); n-- {
					look()
				}
				waitAbout(0, .5)
			}
			all.Done()
			<-again
			look()
			l.insist("release", h.What)
		})
	}
	do()
	done.Store(true)
	l.c.heal()
	all.Wait()
	after()
	l.settled("operators' commands")
	close(again)
	ended.Wait()
}

func init() {
	episodes["operators-storm"] = func(l *load, c *cluster) {
		c.snapshot(c.replicas...)
		l.operating(func() { l.storm(10, true) }, func() { l.settled("a storm"); l.loseAllDisks() })
	}
	scripted["operators-roster"] = func(l *load, c *cluster) {
		c.snapshot(c.replicas...)
		var dropped []*node
		l.operating(func() { wait(2); dropped = l.newRoster(len(c.witnesses), 0, l.stormy) }, func() { l.retire(dropped); l.loseAllDisks() })
	}
	// A recovery ends every hold, also for replicas on their old disks, and after a further upkeep.
	episodes["hold-recovery"] = func(l *load, c *cluster) {
		cell := cells - 9
		h := &hold{What: strings.ReplaceAll(numbers(cell, cell).String(), " ", ""), First: cell, Last: cell, Of: -1, Asked: now(), Released: 1 << 62}
		add(l.record, &l.Holds, h)
		l.insist("hold", h.What, "--reason", fmt.Sprint("ticket-", h.Asked))
		e := l.newRecovery(true)
		if l.stuck = !e.finish(); l.stuck {
			return
		}
		for _, step := range []func(){e.serve, func() { l.stuck = !l.newUpkeep().finish() }} {
			step()
			l.settled("a recovery")
			if held, _ := l.isHeld(cell); held {
				l.found("O17", "hold-outlasts-a-recovery", "%s", h.What)
			}
		}
	}
}
