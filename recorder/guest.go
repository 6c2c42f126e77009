package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"

	"meridian.example/cadastre/state"
)

// hostGuest is the test of -attach. A second recorder attaches to this one's registry, which rests meanwhile, and records
// faults and a recovery that rules one of its keys stolen. Its check, with doctored records, gives the exit status.
func hostGuest(l *load, c *cluster) int {
	self, err := os.Executable()
	must(err)
	var plan, timeline bytes.Buffer
	fmt.Fprintf(&plan, "trust %s\nkeys %s\ndown %s\n", c.trust, c.path("keys"), c.witnesses[0].name)
	for _, n := range c.replicas {
		fmt.Fprintln(&plan, "replica", n.name, n.url(), n.rdap, n.whois)
	}
	must(os.WriteFile(c.path("plan"), plan.Bytes(), 0o644))
	c.kill(c.witnesses[0])
	start := func(args ...string) *exec.Cmd {
		cmd := exec.Command(self, args...)
		cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		must(startChild(cmd))
		return cmd
	}
	down := func(nodes []*node, do func()) {
		from := now()
		c.kill(nodes...)
		do()
		c.start(nodes...)
		fmt.Fprintf(&timeline, "%.3f %.3f down", float64(from)/1e9, float64(now())/1e9)
		for _, n := range nodes {
			fmt.Fprint(&timeline, " ", n.name)
		}
		fmt.Fprintln(&timeline)
	}
	guest := start("-attach", c.path("plan"), "-dir", c.path("guest"), "-updates", fmt.Sprint(l.updates), "-reads", fmt.Sprint(l.lookups))
	wait(8)
	down([]*node{c.leaderFirst()[0], c.mirrors[0]}, func() { wait(8) })
	down(c.witnesses[1:c.spare()+1], func() { wait(8) })
	wait(17)
	q, err := state.ParseQuery("holder:RECORDER9")
	must(err)
	robbed, err := l.first().Lookup(context.Background(), q)
	must(err)
	e := l.newRecovery(false)
	e.rule(fmt.Sprintf(`{"stolen":[{"key":"%s","from":%d,"unused":true}]}`, robbed.Holder.Contacts[0].Key, robbed.Head.Number.Size-300))
	if !e.draft() || !e.fence() {
		giveUp("no fence: %s", e.last)
	}
	if wait(12); !e.finish() {
		return 1
	}
	down(c.replicas, func() { c.wipe(c.replicas...) })
	wait(28)
	must(guest.Process.Signal(syscall.SIGUSR1))
	must(guest.Wait())
	must(os.WriteFile(c.path("timeline"), timeline.Bytes(), 0o644))
	checker := start("-check", c.path("guest", "record"), "-timeline", c.path("timeline"), "-certificate", e.dir+"/certificate", "-doctor")
	_ = checker.Wait() // Its status says why.
	return checker.ProcessState.ExitCode()
}
