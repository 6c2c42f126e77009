package main

import (
	"context"
	"fmt"
	"io"
	"math"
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
	e *epochChange
	*minutes
	trustees []*attendee // the last says no
	hangUp   context.CancelFunc

	mu sync.Mutex // guards the minutes
}

// minutes are what was said and done at a meeting.
type minutes struct {
	Epoch    uint64 // which it closes
	Opened   bool   // the commander succeeded in time
	GivenUp  int64  // if not, when the recorder took over with the trustees' keys
	Acts     []act
	Partings []parting
}

// An act is the commander's "reads" or "ends", or a trustee's "doubts", "asks which", "asks", "yes" or "has signed".
type act struct {
	Time                       int64
	Who, What, Statement, Text string
}

// A parting is how a trustee who said yes stood, a minute after the new epoch at the latest.
type parting struct {
	Name, Out   string
	Ended, Late bool
	Status      int
	Epoch       uint64 // the newest in its trust file
}

func (m *meeting) minute(who, what, statement, text string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.Acts = append(m.Acts, act{now(), who, what, statement, text})
}

// agreed lists those who had said yes to a statement by a time.
func (m *minutes) agreed(statement string, by int64) (names []string) {
	for _, a := range m.Acts {
		if a.What == "yes" && a.Statement == statement && a.Time <= by && !slices.Contains(names, a.Who) {
			names = append(names, a.Who)
		}
	}
	return names
}

// wordsRead lists what the commander had read out by a time, each time that it differed.
func (m *minutes) wordsRead(by int64) (list []string) {
	for _, a := range m.Acts {
		if a.What == "reads" && a.Time <= by {
			list = append(list, a.Text)
		}
	}
	return slices.Compact(list)
}

// hadAChoice reports whether the commander had by then read out two drafts of one statement.
// A record can be drafted only after a quorum's yes to a fence, so what is new after that is a record.
func (m *minutes) hadAChoice(by int64) bool {
	var fences, records []string
	for _, a := range m.Acts {
		switch {
		case a.What != "reads" || a.Time > by || slices.Contains(fences, a.Text) || slices.Contains(records, a.Text):
		case len(m.agreed("fence", a.Time)) < 3:
			fences = append(fences, a.Text)
		default:
			records = append(records, a.Text)
		}
	}
	return len(fences) > 1 || len(records) > 1
}

// lookForSignature minutes a trustee's signed file.
func (m *meeting) lookForSignature(a *attendee, statement string) {
	if _, err := os.Stat(filepath.Join(a.dir, "signed", statement)); err == nil {
		m.minute(a.who, "has signed", statement, "")
	}
}

type attendee struct {
	*program
	who, dir, trust string
	late            atomic.Bool // it was told that the incident is over
}

func (m *meeting) yeses(statement string) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.agreed(statement, now()))
}

// hears waits for the commander to read these words out.
func (m *meeting) hears(ctx context.Context, words string) bool {
	for start := time.Now(); ctx.Err() == nil && time.Since(start) < repairTime; wait(.1) {
		m.mu.Lock()
		heard := slices.Contains(m.wordsRead(now()), words)
		if m.mu.Unlock(); heard {
			return true
		}
	}
	return false
}

// attend starts a trustee with the founding's trust file, however old that is.
func (m *meeting) attend(ctx context.Context, name string, agrees bool) *attendee {
	l, shown := m.e.l, ""
	a := &attendee{who: name, dir: m.e.dir + "." + name, trust: m.e.dir + "." + name + ".trust"}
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
		if strings.Contains(line, "WRONG") || strings.Contains(line, "ANOTHER RECORD") {
			m.minute(name, "doubts", "", line)
		}
		if strings.HasPrefix(line, "Type the words") {
			wait(1) // The commander's line may come just after its letter.
			m.minute(name, "asks which", "", line)
			m.mu.Lock()
			read := append([]string{""}, m.wordsRead(now())...)
			m.mu.Unlock()
			fmt.Fprintln(keyboard, read[len(read)-1])
		}
		question, asks := strings.CutSuffix(line, "? Type yes or no:")
		if !asks {
			return
		}
		statement := strings.TrimPrefix(question, "Sign the ")
		heard := m.hears(ctx, shown)
		if ctx.Err() != nil {
			return
		}
		if m.minute(name, "asks", statement, shown); !heard {
			return
		}
		if !agrees {
			fmt.Fprintln(keyboard, "no")
			return
		}
		waitAbout(0, 1.5)
		m.lookForSignature(a, statement)
		m.minute(name, "yes", statement, shown)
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
			m.minute("commander", "reads", "", words)
		}
	}, args...)
}

// stage counts the moments that have passed: the start, the first and the last yes to the fence, and the first to the record.
func (m *meeting) stage() int {
	return 1 + min(1, m.yeses("fence")) + m.yeses("fence")/3 + min(1, m.yeses("record"))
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
	m := &meeting{e: e, minutes: &minutes{Epoch: l.refresh(l.first()).Number.Epoch}}
	ctx, hangUp := context.WithCancel(context.Background())
	m.hangUp = hangUp
	for i, trustee := range rand.Perm(len(c.trustees))[:4] {
		m.trustees = append(m.trustees, m.attend(ctx, fmt.Sprint("trustee", trustee), i < 3))
	}
	commander, start, struck := m.command(ctx), time.Now(), 0
	for ; ; wait(.1) {
		if commander.hasEnded() && commander.status == 0 {
			say("  through the mailbox in %.1f s", time.Since(start).Seconds())
			m.Opened = true
			break
		}
		if time.Since(start) > meetingTime {
			hangUp()
			<-commander.ended
			m.GivenUp = now()
			break
		}
		if commander.hasEnded() {
			say("  the commander ended with %d: %s", commander.status, tail(commander.out, 400))
			l.count(fmt.Sprint("commander-ends-with-", commander.status))
			m.minute("commander", "ends", "", commander.out)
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
	}
	c.heal()
	return m
}

// adjourn waits for those who signed to exit, and files the minutes.
func (m *meeting) adjourn() {
	l, start := m.e.l, time.Now()
	for _, a := range m.trustees[:3] {
		for !a.hasEnded() && !a.late.Load() && time.Since(start) < repairTime {
			wait(.1)
		}
		p := parting{Name: a.who, Ended: a.hasEnded(), Late: a.late.Load()}
		if p.Ended {
			p.Status, p.Out = a.status, a.out
		}
		text, _ := os.ReadFile(a.trust)
		if chain, err := trust.Parse(text); err == nil {
			p.Epoch = chain.Current().Number
		}
		m.Partings = append(m.Partings, p)
	}
	m.hangUp()
	for _, a := range m.trustees {
		<-a.ended
		m.lookForSignature(a, "fence")
		m.lookForSignature(a, "record")
	}
	add(l.record, &l.Meetings, m.minutes)
}

func (c *checker) checkMeeting(m *minutes) {
	next := c.chain.Epoch(m.Epoch + 1)
	for _, a := range m.Acts {
		switch {
		case a.What == "doubts", a.What == "asks which" && !m.hadAChoice(a.Time):
			c.violate("Signing", "true-draft-doubted", "%s: %s", a.Who, a.Text)
		case a.What == "asks" && !slices.Contains(m.wordsRead(a.Time), a.Text):
			c.violate("Signing", "other-words", "%s is asked to sign the %s %q, which the commander did not read within a minute", a.Who, a.Statement, a.Text)
		case a.What == "has signed" && !slices.Contains(m.agreed(a.Statement, a.Time), a.Who):
			c.violate("Signing", "signed-unasked", "%s has signed the %s at %s, with no yes", a.Who, a.Statement, clock(a.Time))
		// Only an upkeep that needs every mirror may refuse, and only before its fence.
		case a.What == "ends" && (next == nil || next.Record.Kind == trust.Recovery || !strings.Contains(a.Text, "nothing was fenced, since the next record is of version 3")):
			c.violate("Progress", "commander-gives-up", "%s", a.Text)
		}
	}
	for _, s := range c.Stands {
		if m.GivenUp != 0 && s.Seen > m.GivenUp {
			continue
		}
		if s.Epoch == m.Epoch && s.Fenced && len(m.agreed("fence", s.Seen)) < 3 || s.Epoch > m.Epoch && len(m.agreed("record", s.Seen)) < 3 {
			c.violate("Signing", "done-without-a-quorum", "%s is in epoch %d at %s, fenced %v", s.Name, s.Epoch, clock(s.Seen), s.Fenced)
		}
	}
	for _, p := range m.Partings {
		switch {
		case p.Ended && p.Status != 0:
			c.violate("Progress", "attend-fails", "%s: status %d: %s", p.Name, p.Status, p.Out)
		case !p.Ended && !p.Late:
			c.violate("Progress", "attend-stays", "%s is still running a minute after the epoch opened", p.Name)
		case p.Ended && p.Epoch <= m.Epoch:
			c.violate("Signing", "trust-file-stays-old", "%s has epoch %d", p.Name, p.Epoch)
		}
	}
	if !m.Opened || next == nil {
		c.violate("Progress", "mailbox-stalls", "%v said yes to the fence, and %v to the record", m.agreed("fence", math.MaxInt64), m.agreed("record", math.MaxInt64))
		return // The recorder then signed with the trustees' keys.
	}
	for statement, signatures := range map[string]trust.Approvals{"fence": next.Record.Fence.Signatures, "record": next.Record.Signatures} {
		common := m.wordsRead(math.MaxInt64) // to which every signer said yes
		for _, t := range c.chain.Epoch(m.Epoch).Config.Trustees {
			if !slices.ContainsFunc(signatures, func(a trust.Approval) bool { return a.Key == t.Key }) {
				continue
			}
			if !slices.Contains(m.agreed(statement, math.MaxInt64), t.Name) {
				c.violate("Signing", "published-unasked", "epoch %d has %s's signature on its %s, with no yes", next.Number, t.Name, statement)
			}
			common = slices.DeleteFunc(common, func(words string) bool {
				return !slices.ContainsFunc(m.Acts, func(a act) bool {
					return a.Who == t.Name && a.What == "yes" && a.Statement == statement && a.Text == words
				})
			})
		}
		if len(common) == 0 {
			c.violate("Signing", "signed-other-words", "the signers of epoch %d's %s did not all say yes to the same words", next.Number, statement)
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
