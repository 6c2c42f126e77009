package main

import (
	"fmt"
	"math/rand/v2"
)

func init() {
	// Replicas start at odd times, two on any disk, while one hangs or is gone and the witnesses that a quorum can spare hang.
	episodes["ragged-start"] = func(l *load, c *cluster) {
		for range 4 {
			c.snapshot(c.replicas...)
			waitAbout(.5, 1.5)
			order := shuffled(c.replicas)
			how := l.takeAway(order[0])
			c.kill(order[1:]...)
			pick([]func(...*node){c.rollBack, c.wipe})(shuffled(order[1:])[:rand.IntN(3)]...)
			c.freeze(shuffled(c.witnesses)[:pick([]int{0, c.spare()})]...)
			for _, n := range order[1:] {
				c.start(n)
				waitAbout(0, pick([]float64{0, .1, 1.5}))
			}
			if rand.IntN(2) == 0 { // and one of them once more, amid the election
				n := pick(order[1:])
				c.kill(n)
				c.start(n)
			}
			l.resumesWithin(repairTime, "C16", fmt.Sprint("a ragged start, after ", how, " ", order[0].name))
			c.heal()
			if writes, _ := l.settled("a ragged start"); !writes {
				return
			}
		}
	}
	// Those that do not lead restart in turn, on any disk, while another hangs.
	episodes["voters-restart"] = func(l *load, c *cluster) {
		order := c.leaderFirst()
		c.snapshot(order[1:]...)
		c.freeze(order[4])
		for _, n := range order[1:4] {
			pick([]func(...*node){c.kill, c.rollBack, c.wipe})(n)
			c.start(n)
			l.during("the restart of "+n.name, writesGoOn, 4)
		}
	}
}
