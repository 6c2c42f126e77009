package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

func (l *load) chainNow() []byte {
	l.probe()
	return l.first().Chain().Marshal()
}

func rosterLine(n *node) string { return fmt.Sprintf(" %s %s %s", n.name, n.key.Public(), n.url()) }

// reshape runs an upkeep in which cosigners that keep their disks move, are renamed, or come back after they were dropped.
func (l *load) reshape() {
	c := l.c
	must(os.WriteFile(c.path("now.trust"), l.chainNow(), 0o644))
	_, roster := c.command("trust", "roster", c.path("now.trust"))
	var dropped []*node
	var seats []func()
	for _, list := range [][]*node{c.witnesses, c.mirrors} {
		for _, n := range someOf(list) {
			was, next, how := rosterLine(n), n, pick([]string{"stay", "move", "return", "return"})
			switch i := slices.IndexFunc(c.retired, func(o *node) bool { return o.role == n.role }); {
			case how == "move": // it answers at both addresses until the upkeep is done
				moved := &node{name: n.name, key: n.key, addr: c.address()}
				newLink(moved.addr, n.addr)
				next = moved
				seats = append(seats, func() { n.listed = rosterLine(moved) })
			case how == "return" && i >= 0:
				next, c.retired = c.retired[i], slices.Delete(slices.Clone(c.retired), i, i+1)
				c.start(next)
				dropped = append(dropped, n)
				seats = append(seats, func() { next.listed, list[slices.Index(list, n)] = "", next })
			default:
				continue
			}
			if n.listed != "" {
				was = n.listed
			}
			if !strings.Contains(roster, was) {
				giveUp("the roster lacks %q: %s", was, roster)
			}
			say("    %s: %s %s", n.name, how, next.name)
			roster = strings.Replace(roster, was, rosterLine(next), 1)
		}
	}
	e := l.newUpkeep()
	roster = strings.Replace(roster, c.logKeys[c.logKey-1].Public().String(), c.logKeys[c.logKey].Public().String(), 1)
	must(os.WriteFile(e.dir+".roster", []byte(roster), 0o644))
	e.args = append(e.args[:len(e.args)-2], "--roster", e.dir+".roster")
	if wait(1); rand.IntN(2) == 0 && e.draft() && e.fence() {
		l.unsettle("a fence for a new roster")
	}
	l.stuck = !e.finish()
	for _, seat := range seats {
		seat()
	}
	l.retire(dropped)
}

func init() { steps["reshape"] = func(l *load, _ *cluster) { l.reshape() } }
