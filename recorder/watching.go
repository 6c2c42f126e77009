package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian.example/cadastre/entry"
)

// watched are the holders of one watch, which is killed and resumed throughout. The first changes its keys, and may have them ruled stolen.
var watched = []int{2, 7, 15}

// An event is a line that the watch printed.
type event struct {
	Holder                    entry.HolderID
	Index                     uint64
	ID                        entry.ID
	Foreign, Confirm, Revised bool
	Reason, Standing          string
}

// runWatch runs the watch until it ends, or ctx does.
func (l *load) runWatch(ctx context.Context, more ...string) error {
	c := l.c
	args := append([]string{"watch", "--json", "--trust", c.trust, "--memory", c.path("memory", "watch"), "--state", c.path("watch")}, more...)
	for _, h := range watched {
		args = append(args, l.Holders[h].String())
	}
	log, err := os.OpenFile(c.path("logs", "watch"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	cmd, how := exec.CommandContext(ctx, l.membersProgram(), args...), pick([]os.Signal{syscall.SIGKILL, syscall.SIGTERM})
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(how) }, 5*time.Second
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	out, err := cmd.StdoutPipe()
	must(err)
	must(startChild(cmd))
	lines := bufio.NewScanner(out)
	for lines.Buffer(nil, 64<<20); lines.Scan(); {
		if e := new(event); json.Unmarshal(lines.Bytes(), e) == nil && e.ID != (entry.ID{}) {
			add(l.record, &l.Events, e)
		}
	}
	err = cmd.Wait()
	fmt.Fprintf(log, "EXIT %s %v\n", clock(now()), err)
	return err
}

func (l *load) keepWatching(ctx context.Context) {
	for l.runWatch(ctx, "--once", "--from", "0") != nil && ctx.Err() == nil {
		wait(1)
	}
	for ; ctx.Err() == nil; waitAbout(0, 2) {
		turn, cancel := context.WithTimeout(ctx, time.Duration(1+skewed(40))*time.Second)
		_ = l.runWatch(turn)
		cancel()
	}
}

// lastLooks brings the watch up to the last checkpoint, and has the whole log audited. No run forges an entry.
func (l *load) lastLooks() {
	c := l.c
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	if err := l.runWatch(ctx, "--once"); err != nil {
		text, _ := os.ReadFile(c.path("logs", "watch"))
		l.found("M27", "watch-fails", "at the end: %s", text[max(0, len(text)-500):])
	}
	l.WatchedTo = l.At.Size
	if rc, out := c.command("audit", "--trust", c.trust, "--dir", c.path("audit"), "--document-key", c.keyFile("trustee4")); rc != 0 {
		l.found("R11 U20", "audit-not-clean", "it ends with %d: %s", rc, out[max(0, len(out)-1400):])
	}
}

func (c *checker) checkWatch() {
	type place struct {
		holder int
		index  uint64
	}
	printed, revised := map[place]*event{}, map[place]bool{}
	for _, e := range c.Events {
		at := place{c.holder(e.Holder), e.Index}
		if e.Index >= c.At.Size {
			continue
		}
		if change, err := entry.ParseChange(c.Log[e.Index]); err != nil || change.ID() != e.ID {
			c.violate("M27", "watch-invents", "holder %d: entry %d is not %s", at.holder, e.Index, e.ID)
		}
		if strings.HasSuffix(e.Standing, "set-aside") {
			if revised[at] = true; c.models[c.At.Epoch].skipped[e.Index] == nil && !c.forgeries[e.Index] {
				c.violate("M32", "watch-invents", "holder %d: entry %d stands, and is called %s", at.holder, e.Index, e.Standing)
			}
		}
		if !e.Revised {
			printed[at] = e
		}
	}
	for _, e := range c.log {
		for _, h := range watched {
			if e.index >= c.WatchedTo || !slices.Contains(e.Parties(), c.Holders[h]) {
				continue
			}
			seen := printed[place{h, e.index}]
			if seen == nil {
				c.violate("M27", "watch-misses", "holder %d: entry %d (%s)", h, e.index, e.Op)
				continue
			}
			if sale, is := e.Op.(*entry.Transfer); is && sale.From == c.Holders[h] && !seen.Confirm {
				c.violate("M28", "watch-marks-wrongly", "holder %d: the sale in entry %d is not to be confirmed", h, e.index)
			}
			if h > busyHolders && seen.Foreign && !c.isOrder(e.Change) {
				c.violate("M28", "watch-marks-wrongly", "holder %d: its own entry %d (%s) is %s", h, e.index, e.Op, seen.Reason)
			}
			if c.models[c.At.Epoch].skipped[e.index] != nil && !revised[place{h, e.index}] {
				c.violate("M32", "watch-misses", "holder %d: entry %d (%s) was set aside, and is not revised", h, e.index, e.Op)
			}
		}
	}
}
