// Package console is the screen and keyboard of a command that runs for long, and now and then asks a person something.
package console

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/term"

	"meridian.example/cadastre/internal/base/progress"
)

const (
	// Where no bar can be redrawn, a step is reported this often at first, and then at a quarter of its age.
	firstReport, lastReport = 10 * time.Second, 5 * time.Minute
	barWidth                = 20
	// mostHeld bounds the lines that wait behind a question, since a person may be away for days.
	mostHeld  = 64 << 10
	eraseLine = "\r\x1b[K"
)

// A Console keeps lines, a progress bar and a question from overwriting each other. It may be used concurrently.
type Console struct {
	keyboard keyboard

	mu sync.Mutex
	w  io.Writer
	// terminal is w, if that is one.
	terminal *os.File
	redraws  bool
	bar      string
	// stepBegan and reportDue time the plain lines that stand in for the bar.
	stepBegan, reportDue time.Time
	// While a question is open, lines are held, so that nothing comes between the person and what they are to judge.
	asking bool
	held   bytes.Buffer
}

// New returns the console of a command's streams.
func New(in io.Reader, w io.Writer) *Console {
	terminal := asTerminal(w)
	return &Console{keyboard: newKeyboard(in), w: w, terminal: terminal, redraws: terminal != nil && canRedraw(terminal)}
}

func asTerminal(stream any) *os.File {
	if file, ok := stream.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		return file
	}
	return nil
}

// Write takes whole lines.
func (c *Console) Write(lines []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking {
		if c.held.Len() < mostHeld {
			c.held.Write(lines)
		}
		return len(lines), nil
	}
	bar := c.bar
	c.drawBar("")
	defer c.drawBar(bar)
	return c.w.Write(lines)
}

func (c *Console) drawBar(bar string) {
	if bar != c.bar {
		fmt.Fprint(c.w, eraseLine, bar)
	}
	c.bar = bar
}

// Show is the watcher for progress.Watched.
func (c *Console) Show(r progress.Reading) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	switch {
	case r.Step == "":
		c.drawBar("")
		c.stepBegan = time.Time{}
	case c.asking:
	case c.redraws:
		width, _, _ := term.GetSize(int(c.terminal.Fd())) // 0 if it is not known
		c.drawBar(formatBar(r, width))
	case c.stepBegan.IsZero():
		c.stepBegan, c.reportDue = now, now.Add(firstReport)
	case !now.Before(c.reportDue):
		fmt.Fprintf(c.w, "%s: %s\n", r.Step, r.Text)
		c.reportDue = now.Add(min(max(firstReport, now.Sub(c.stepBegan)/4), lastReport))
	}
}

// formatBar keeps within the width, since a line that wraps cannot be redrawn.
func formatBar(r progress.Reading, width int) string {
	share := float64(r.Done) / float64(max(r.Total, 1))
	full := int(share * barWidth)
	bar := fmt.Sprintf("[%s%s] %3d%%", strings.Repeat("#", full), strings.Repeat("-", barWidth-full), int(100*share))
	if r.Left > 0 {
		bar += fmt.Sprintf("  %s left", r.Left)
	}
	if r.InBytes {
		bar += fmt.Sprintf("  %s of %s", humanize.Bytes(r.Done), humanize.Bytes(r.Total))
	}
	if bar += "  " + r.Step; width > 0 && len(bar) >= width {
		return bar[:width-1]
	}
	return bar
}

// A Question is open until it is closed. Only one may be open at a time.
type Question struct {
	// Answer gives the line that was typed, trimmed. It is closed if the input ends first.
	Answer <-chan string

	console  *Console
	stopKeys func()
}

// Ask shows a screen of whole lines, and a question under it. On a terminal, what was typed before that answers nothing.
func (c *Console) Ask(screen, question string) (*Question, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.drawBar("")
	// The screen comes first, since a slow terminal takes a while to show it.
	fmt.Fprint(c.w, screen)
	answer, stop, err := c.keyboard.nextLine()
	if err != nil {
		return nil, fmt.Errorf("the terminal's input cannot be read: %w", err)
	}
	end := "\n" // for a script that reads lines
	if c.terminal != nil {
		end = " "
	}
	fmt.Fprint(c.w, question, end)
	c.asking = true
	return &Question{Answer: answer, console: c, stopKeys: stop}, nil
}

// Close ends a question, answered or not, and lets through the lines that it held up. It does nothing to nil.
func (q *Question) Close() {
	if q == nil {
		return
	}
	q.stopKeys()
	c := q.console
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.asking = false; c.terminal != nil {
		fmt.Fprintln(c.w)
	}
	_, _ = c.held.WriteTo(c.w) // as for any line of progress
}

// IsPerson reports whether the answers come from a terminal.
func (c *Console) IsPerson() bool {
	_, is := c.keyboard.(terminalKeys)
	return is
}

// A Listener takes one line that a person types unasked, and holds up no output. Close it before the next question.
type Listener struct {
	line <-chan string
	stop func()
}

// Listen returns nil unless a terminal can be read.
func (c *Console) Listen() *Listener {
	if !c.IsPerson() {
		return nil
	}
	line, stop, err := c.keyboard.nextLine()
	if err != nil { // the next question reports it
		return nil
	}
	return &Listener{line, stop}
}

// Lines is as Question.Answer. It is nil for a listener that is nil or closed.
func (l *Listener) Lines() <-chan string {
	if l == nil {
		return nil
	}
	return l.line
}

// Close does nothing to nil.
func (l *Listener) Close() {
	if l != nil {
		l.stop()
		l.line = nil
	}
}
