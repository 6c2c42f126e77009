package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/entry"
)

// watched are the holders of one watch, which is killed and resumed throughout. The first changes its keys, and may have them ruled stolen.
var watched = []int{2, 7, 15}

// firstWatchLag is how long a first watch may lack a saved change. A leader answers before the mirrors have the checkpoint,
// so if it is lost, they wait for the next leader. Once their checkpoint is this old, the watch asks the replicas too.
const firstWatchLag = 5 * second

// An event is a line that the watch printed.
type event struct {
	Holder                    entry.HolderID
	Index, Next               uint64 // Only the last line has Next, and it has no ID.
	ID                        entry.ID
	Foreign, Confirm, Revised bool
	Reason, Standing          string
}

// A firstWatch listed a holder's whole past from an empty directory, and succeeded. It began after a change was saved at After.
// By its own word, it stopped before the entry Next. It may lack what nobody had been shown by the time Due.
type firstWatch struct {
	Holder int
	Due    int64
	Next   uint64
	After  checkpoint.Number
	Events []*event
}

// runWatch runs the lasting watch until it ends, or ctx does.
func (l *load) runWatch(ctx context.Context, more ...string) error {
	_, err := l.watchInto(ctx, &l.Events, "watch", watched, append(more, "--state", l.c.path("watch"))...)
	return err
}

// startWatch runs a first watch, which takes the past from a vouched base if there is one.
func (l *load) startWatch(ctx context.Context, holder int, lag int64) error {
	w := &firstWatch{Holder: holder, After: l.first().Head().Number, Due: now() - lag}
	defer os.RemoveAll(l.c.path("memory", "first-watch"))
	next, err := l.watchInto(ctx, &w.Events, "first-watch", []int{holder}, "--once", "--from", "0")
	if w.Next = next; err == nil {
		add(l.record, &l.FirstWatches, w)
	}
	return err
}

func (l *load) keepStartingWatches(ctx context.Context) {
	for ; ctx.Err() == nil; waitAbout(2, 6) {
		turn, cancel := context.WithTimeout(ctx, 20*time.Second)
		_ = l.startWatch(turn, 1+rand.IntN(holders-1), firstWatchLag) // A fault may fail it. The last holder's past is in bulk.
		cancel()
	}
}

func (l *load) watchInto(ctx context.Context, events *[]*event, name string, watched []int, more ...string) (next uint64, err error) {
	c := l.c
	args := append([]string{"watch", "--json", "--trust", c.trust, "--memory", c.path("memory", name)}, more...)
	for _, url := range c.urls {
		args = append(args, "--replica", url)
	}
	for _, h := range watched {
		args = append(args, l.Holders[h].String())
	}
	log, err := os.OpenFile(c.path("logs", name), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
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
			add(l.record, events, e)
		} else {
			next = max(next, e.Next)
		}
	}
	err = cmd.Wait()
	fmt.Fprintf(log, "EXIT %s %v\n", clock(now()), err)
	return next, err
}

func (l *load) keepWatching(ctx context.Context) {
	for l.runWatch(ctx, "--once", "--from", fmt.Sprint(l.Attached.start())) != nil && ctx.Err() == nil {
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
	if l.WatchedTo = l.At.Size; l.Attached != nil {
		return // whose log may take an hour to read
	}
	if err := l.startWatch(ctx, watched[0], 0); err != nil {
		text, _ := os.ReadFile(c.path("logs", "first-watch"))
		l.found("M27", "watch-fails", "a first one at the end: %s", tail(string(text), 500))
	}
	if rc, out := c.command("audit", "--trust", c.trust, "--dir", c.path("audit"), "--document-key", c.keyFile("trustee4")); rc != 0 {
		l.found("R11 U20", "audit-not-clean", "it ends with %d: %s", rc, out[max(0, len(out)-1400):])
	}
}

func (c *checker) checkWatch() {
	c.checkEvents("", c.Events, watched, checkpoint.Number{Epoch: c.At.Epoch, Size: c.WatchedTo})
	each(c.FirstWatches, c.checkFirstWatch)
}

func (c *checker) checkFirstWatch(w *firstWatch) {
	if shown := c.firstShown(w.Next); w.Next < w.After.Size && shown <= w.Due {
		c.violate("M27", "first-watch-stops-short", "holder %d: at entry %d of %d, which was shown at %s", w.Holder, w.Next, w.After.Size, clock(shown))
	}
	c.checkEvents("first-", w.Events, []int{w.Holder}, checkpoint.Number{Epoch: w.After.Epoch, Size: w.Next})
}

// checkEvents holds what a watch printed to the log. It must have come as far as upTo.
func (c *checker) checkEvents(which string, events []*event, watched []int, upTo checkpoint.Number) {
	type place struct {
		holder int
		index  uint64
	}
	printed, revised := map[place]*event{}, map[place]bool{}
	for _, e := range events {
		at := place{c.holder(e.Holder), e.Index}
		if e.Index >= c.At.Size || e.Index < c.tree.from || c.others[e.Index] {
			continue
		}
		if change, err := entry.ParseChange(c.entry(e.Index)); err != nil || change.ID() != e.ID {
			c.violate("M27", which+"watch-invents", "holder %d: entry %d is not %s", at.holder, e.Index, e.ID)
		}
		if strings.HasSuffix(e.Standing, "set-aside") {
			if revised[at] = true; c.models[c.At.Epoch].skipped[e.Index] == nil && !c.forgeries[e.Index] {
				c.violate("M32", which+"watch-invents", "holder %d: entry %d stands, and is called %s", at.holder, e.Index, e.Standing)
			}
		}
		if !e.Revised {
			printed[at] = e
		}
	}
	for _, h := range watched {
		for _, index := range c.ofHolder[h] {
			if c.forgeries[index] && index < upTo.Size && (printed[place{h, index}] == nil || index < c.recoveredHead(upTo.Epoch) && !revised[place{h, index}]) {
				c.violate("M27 M32", which+"watch-misses-a-forgery", "holder %d: entry %d, printed as %+v", h, index, printed[place{h, index}])
			}
		}
	}
	for _, e := range c.log {
		for _, h := range watched {
			if e.index >= upTo.Size || !slices.Contains(e.Parties(), c.Holders[h]) {
				continue
			}
			seen := printed[place{h, e.index}]
			if seen == nil {
				c.violate("M27", which+"watch-misses", "holder %d: entry %d (%s)", h, e.index, e.Op)
				continue
			}
			if sale, is := e.Op.(*entry.Transfer); is && sale.From == c.Holders[h] && !seen.Confirm {
				c.violate("M28", which+"watch-marks-wrongly", "holder %d: the sale in entry %d is not to be confirmed", h, e.index)
			}
			if h > busyHolders && seen.Foreign && !c.isOrder(e.Change) {
				c.violate("M28", which+"watch-marks-wrongly", "holder %d: its own entry %d (%s) is %s", h, e.index, e.Op, seen.Reason)
			}
			if c.models[upTo.Epoch].skipped[e.index] != nil && !revised[place{h, e.index}] {
				c.violate("M32", which+"watch-misses", "holder %d: entry %d (%s) was set aside, and is not revised", h, e.index, e.Op)
			}
		}
	}
}
