package console

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/creack/pty"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/testenv"
)

func ask(t *testing.T, c *Console, question string) *Question {
	t.Helper()
	q, err := c.Ask("", question)
	if err != nil {
		t.Fatal(err)
	}
	return q
}

// onTerminal returns a console, and what types on it and waits for the echo.
func onTerminal(t *testing.T) (*Console, func(string)) {
	person, program, err := pty.Open()
	if err != nil {
		testenv.Lacks(t, "no terminal can be made: %v", err)
	}
	t.Cleanup(func() { _, _ = person.Close(), program.Close() })
	screen := bufio.NewReader(person)
	return New(program, io.Discard), func(keys string) {
		fmt.Fprint(person, keys)
		if _, err := screen.ReadString(keys[len(keys)-1]); err != nil {
			t.Fatal(err)
		}
	}
}

func TestWhatWasTypedBeforeAQuestionDoesNotAnswerIt(t *testing.T) {
	for _, early := range []string{"yes\n", "yes"} {
		c, press := onTerminal(t)
		press(early)
		q := ask(t, c, "Sign?")
		press("\n")
		if got := <-q.Answer; got != "" {
			t.Errorf("after %q, a bare Enter answered %q", early, got)
		}
		q.Close()
	}
}

func TestAnAnswerToAWithdrawnQuestionDoesNotAnswerTheNext(t *testing.T) {
	c, press := onTerminal(t)
	q := ask(t, c, "Sign this?")
	press("yes\n")
	q.Close()
	q = ask(t, c, "Sign that?")
	defer q.Close()
	press("no\n")
	if got := <-q.Answer; got != "no" {
		t.Fatalf("the second question was answered %q", got)
	}
}

func TestAScriptsLinesAnswerInTheirOrder(t *testing.T) {
	var screen strings.Builder
	c := New(strings.NewReader("\ufeffyes\r\n no"), &screen)
	for _, want := range []string{"yes", "no", "the end"} {
		q := ask(t, c, "Sign?")
		fmt.Fprintln(c, "meanwhile")
		if !strings.HasSuffix(screen.String(), "Sign?\n") {
			t.Errorf("a line came between the question and its answer:\n%s", screen.String())
		}
		if got, ok := <-q.Answer; ok && got != want || !ok && want != "the end" {
			t.Errorf("got %q (%v), want %q", got, ok, want)
		}
		q.Close()
	}
	if want := strings.Repeat("Sign?\nmeanwhile\n", 3); screen.String() != want {
		t.Errorf("the screen has %q", screen.String())
	}
}

func TestAnHourOfProgressTakesFewLinesWithNoTerminal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var screen strings.Builder
		c := New(os.Stdin, &screen)
		for range 3600 {
			c.Show(progress.Reading{Step: "replay", Text: "half"})
			time.Sleep(time.Second)
		}
		if n := strings.Count(screen.String(), "replay: half\n"); n < 15 || n > 35 || strings.Contains(screen.String(), "\r") {
			t.Fatalf("%d lines:\n%q", n, screen.String())
		}
	})
}

func TestTheBarCountsBytesAndFitsItsTerminal(t *testing.T) {
	r := progress.Reading{Step: "replay", Done: 1e9, Total: 4e9, InBytes: true, Left: 90 * time.Second}
	if got, want := formatBar(r, 80), "[#####---------------]  25%  1m30s left  1.0 GB of 4.0 GB  replay"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := formatBar(r, 40); len(got) != 39 {
		t.Errorf("%q wraps at 40 columns", got)
	}
}
