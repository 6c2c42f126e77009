package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian.example/cadastre/trust"
)

// meetingTime is how long an incident through the mailbox may take, with its faults.
const meetingTime = 2 * time.Minute

// A meeting is the commander and four trustees on a call. No file passes between them.
// One trustee always says no, so each of the others is needed.
type meeting struct {
	e        *epochChange
	epoch    uint64
	trustees []*attendee // the last says no
	hangUp   context.CancelFunc

	mu    sync.Mutex
	words []string                   // what the commander has read out
	yes   map[string]map[string]bool // by statement and trustee
}

type attendee struct {
	*program
	dir, trust string
	late       atomic.Bool // it was told that the incident is over
}

func (m *meeting) yeses(statement string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.yes[statement])
}

// hears waits for the commander to read these words out.
func (m *meeting) hears(ctx context.Context, words string) bool {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < repairTime; wait(.1) {
		m.mu.Lock()
		heard := slices.Contains(m.words, words)
		if m.mu.Unlock(); heard {
			return true
		}
	}
	return false
}

// attend starts a trustee with the founding's trust file, however old that is.
func (m *meeting) attend(ctx context.Context, name string, agrees bool) *attendee {
	l, shown := m.e.l, ""
	a := &attendee{dir: m.e.dir + "." + name, trust: m.e.dir + "." + name + ".trust"}
	founding, err := os.ReadFile(l.c.trust)
	must(err)
	must(os.WriteFile(a.trust, founding, 0o644))
	a.program = l.leaveRunning(ctx, filepath.Base(a.dir), func(line string, keyboard io.Writer) {
		if words, ok := strings.CutPrefix(line, "Words:"); ok {
			shown = strings.TrimSpace(words)
		}
		if strings.Contains(line, "OVER") && m.yeses("record") >= 3 { // Before that, it speaks of an earlier incident.
			a.late.Store(true)
		}
		if strings.Contains(line, "WRONG") || strings.Contains(line, "ANOTHER RECORD") || strings.HasPrefix(line, "Type the words") {
			l.found("Signing", "true-draft-doubted", "%s: %s", name, line)
		}
		question, asks := strings.CutSuffix(line, "? Type yes or no:")
		if !asks {
			return
		}
		statement := strings.TrimPrefix(question, "Sign the ")
		if !m.hears(ctx, shown) && ctx.Err() == nil {
			l.found("Signing", "other-words", "%s is asked to sign the %s %q, which the commander never read", name, statement, shown)
			return
		}
		if !agrees {
			fmt.Fprintln(keyboard, "no")
			return
		}
		waitAbout(0, 1.5)
		m.mu.Lock()
		defer m.mu.Unlock()
		if _, err := os.Stat(filepath.Join(a.dir, "signed", statement)); err == nil && !m.yes[statement][name] {
			l.found("Signing", "signed-unasked", "%s has signed the %s before its yes", name, statement)
		}
		m.yes[statement][name] = true
		fmt.Fprintln(keyboard, "yes")
	}, "trustee", "attend", "--trust", a.trust, "--key", l.c.keyFile(name), "--dir", a.dir)
	return a
}

func (m *meeting) command(ctx context.Context) *program {
	c := m.e.l.c
	args := append(slices.Clone(m.e.args), "--wait")
	if m.e.recovery {
		args[slices.Index(args, "--document-key")+1] = c.keyFile("operator")
	} else {
		args = append(args, c.asOperator(pick(c.replicas))...)
	}
	return m.e.l.leaveRunning(ctx, filepath.Base(m.e.dir)+".commander", func(line string, _ io.Writer) {
		if _, words, ok := strings.Cut(line, "The words: "); ok {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.words = append(m.words, words)
		}
	}, args...)
}

// stage counts the moments that have passed: the start, the first and the last yes to the fence, and the first to the record.
func (m *meeting) stage() int {
	return 1 + min(1, m.yeses("fence")) + m.yeses("fence")/3 + min(1, m.yeses("record"))
}

// checkCosigners demands that no witness is fenced, or in the next epoch, before a quorum has said yes to that.
func (m *meeting) checkCosigners() {
	n := pick(m.e.l.c.witnesses)
	s, err := cosignerStatus(n)
	if err == nil && (s.Epoch == m.epoch && s.Fenced && m.yeses("fence") < 3 || s.Epoch > m.epoch && m.yeses("record") < 3) {
		m.e.l.found("Signing", "done-without-a-quorum", "%s is in epoch %d, fenced %v", n.name, s.Epoch, s.Fenced)
	}
}

// meet takes the change through the mailbox. At each stage a mirror, a trustee and the commander are killed or frozen.
// The mirror stays away until the next stage.
func (e *epochChange) meet() *meeting {
	l, c := e.l, e.l.c
	if c.recovered > 0 { // A recovery has ended the powers of the mirrors' --operator.
		for _, n := range c.mirrors {
			c.term(n)
			c.start(n)
			l.resumesWithin(repairTime, "C16", "after a mirror's restart")
		}
	}
	m := &meeting{e: e, epoch: l.refresh(l.first()).Number.Epoch, yes: map[string]map[string]bool{"fence": {}, "record": {}}}
	ctx, hangUp := context.WithCancel(context.Background())
	m.hangUp = hangUp
	for i, trustee := range rand.Perm(len(c.trustees))[:4] {
		m.trustees = append(m.trustees, m.attend(ctx, fmt.Sprint("trustee", trustee), i < 3))
	}
	commander, start, struck := m.command(ctx), time.Now(), 0
	for ; ; wait(.1) {
		if commander.hasEnded() && commander.status == 0 {
			say("  through the mailbox in %.1f s", time.Since(start).Seconds())
			break
		}
		if time.Since(start) > meetingTime {
			l.found("Progress", "mailbox-stalls", "%d said yes to the fence, and %d to the record", m.yeses("fence"), m.yeses("record"))
			hangUp()
			<-commander.ended
			break
		}
		if commander.hasEnded() { // Only an upkeep that needs every mirror may refuse, and only before its fence.
			say("  the commander ended with %d: %s", commander.status, tail(commander.out, 400))
			l.count(fmt.Sprint("commander-ends-with-", commander.status))
			if e.recovery || !strings.Contains(commander.out, "nothing was fenced, since the next record is of version 3") {
				l.found("Progress", "commander-gives-up", "status %d: %s", commander.status, commander.out)
			}
			c.heal()
			wait(1)
			commander = m.command(ctx)
		}
		if stage := m.stage(); stage > struck {
			c.heal()
			waitAbout(0, .5)
			ways := []string{"kill", "freeze"}
			n, how := pick(c.mirrors), pick(ways)
			say("  stage %d: %s %s", stage, how, n.name)
			map[string]func(...*node){"kill": c.kill, "freeze": c.freeze}[how](n)
			pick(m.trustees[:3]).strike(pick(ways))
			commander.strike(pick(ways))
			struck = stage
		}
		m.checkCosigners()
	}
	c.heal()
	return m
}

// adjourn demands that those who signed exit well with the new epoch in their trust files, and that the other signed nothing.
func (m *meeting) adjourn() {
	defer m.hangUp()
	l, start := m.e.l, time.Now()
	for _, a := range m.trustees[:3] {
		for !a.hasEnded() && !a.late.Load() && time.Since(start) < repairTime {
			wait(.1)
		}
		text, _ := os.ReadFile(a.trust)
		chain, err := trust.Parse(text)
		switch {
		case a.hasEnded() && a.status != 0:
			l.found("Progress", "attend-fails", "%s: status %d: %s", a.name, a.status, a.out)
		case !a.hasEnded() && !a.late.Load():
			l.found("Progress", "attend-stays", "%s is still running a minute after the epoch opened", a.name)
		case a.hasEnded() && (err != nil || chain.Current().Number <= m.epoch):
			l.found("Signing", "trust-file-stays-old", "%s: %v", a.name, err)
		}
	}
	for _, statement := range []string{"fence", "record"} {
		if _, err := os.Stat(filepath.Join(m.trustees[3].dir, "signed", statement)); err == nil {
			l.found("Signing", "signed-unasked", "%s said no, and has signed the %s", m.trustees[3].name, statement)
		}
	}
}

func init() {
	episodes["mailbox-upkeep"] = func(l *load, c *cluster) {
		e := l.newUpkeep()
		m := e.meet()
		l.stuck = !e.finish()
		m.adjourn()
	}
	scripted["mailbox-robbery"] = func(l *load, c *cluster) {
		var m *meeting
		l.robbery(func(e *epochChange) {
			l.resumesWithin(repairTime, "C16", "after a robbery's storm")
			m = e.meet()
		})
		m.adjourn()
	}
}
