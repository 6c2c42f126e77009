// Package voice plays the people of an incident, who are on one call: the commander reads out the words
// that `cadastre recover` prints, and each trustee says yes to `cadastre trustee attend` if it shows the same.
package voice

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
)

// The statements that are signed, in their order.
const (
	Fence = iota
	Record
)

var questions = [...]string{Fence: "Sign the fence? Type yes or no:", Record: "Sign the record? Type yes or no:"}

// A Call has one fence and then one record. It is safe for concurrent use.
type Call struct {
	mu    sync.Mutex
	words []string
	// For each statement, printed is closed once recover has printed its words, and asked once the commander asks for signatures.
	printed, asked [len(questions)]chan struct{}
	ask            [len(questions)]sync.Once
}

// NewCall returns one on which nothing has been said.
func NewCall() *Call {
	c := new(Call)
	for n := range questions {
		c.printed[n], c.asked[n] = make(chan struct{}), make(chan struct{})
	}
	return c
}

// Commander takes a line that recover has printed.
func (c *Call) Commander(line string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, words, ok := strings.Cut(line, "The words: "); ok && !slices.Contains(c.words, words) && len(c.words) < len(questions) {
		close(c.printed[len(c.words)])
		c.words = append(c.words, words)
	}
}

// AskFor has the commander read out the words of the Fence or the Record, as soon as there are any. Nobody signs it before.
func (c *Call) AskFor(statement int) { c.ask[statement].Do(func() { close(c.asked[statement]) }) }

// hear returns a statement's words, or "" if ctx ends first.
func (c *Call) hear(ctx context.Context, statement int) string {
	for _, event := range []chan struct{}{c.printed[statement], c.asked[statement]} {
		select {
		case <-event:
		case <-ctx.Done():
			return ""
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.words[statement]
}

// IsReady reports whether attend says by this line that it has done its replay.
func IsReady(line string) bool {
	return strings.HasPrefix(line, "Ready.") || strings.HasPrefix(line, "Words:")
}

// A Trustee is the person at one run of attend.
type Trustee struct {
	Call     *Call
	Keyboard io.Writer
	shown    string
}

// See takes a line that attend has printed. At a question it waits for the commander's words, and
// answers. An error means that this person will not sign, and that attend would wait for ever.
func (t *Trustee) See(ctx context.Context, line string) error {
	if words, ok := strings.CutPrefix(line, "Words:"); ok {
		t.shown = strings.TrimSpace(words)
	}
	if strings.Contains(line, "WRONG") || strings.HasPrefix(line, "Type the words") {
		return fmt.Errorf("the trustee's program says: %s", line)
	}
	n := slices.Index(questions[:], line)
	if n < 0 {
		return nil
	}
	heard := t.Call.hear(ctx, n)
	if heard == "" {
		return nil // The program is ending.
	}
	if heard != t.shown {
		return fmt.Errorf("the commander reads the words %q, and the trustee's screen has %q", heard, t.shown)
	}
	_, err := io.WriteString(t.Keyboard, "yes\n")
	return err
}
