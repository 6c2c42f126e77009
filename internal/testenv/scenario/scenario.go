// Package scenario plays text files against a core that has no clock, disk or socket.
//
// A scenario is a file testdata/*.txt of lines "COMMAND ARGUMENTS => ANSWER". A line
// with no arrow expects an empty answer, and one that starts with # is a comment.
package scenario

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A Player carries out one command, and returns its answer.
type Player func(command string, a Arguments) string

// Run plays each scenario of the package under test, with a fresh Player for each.
func Run(t *testing.T, start func(*testing.T) Player) {
	files, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(files) == 0 {
		t.Fatalf("no scenarios: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			play := start(t)
			for i, line := range strings.Split(string(text), "\n") {
				command, want, _ := strings.Cut(line, "=>")
				words := strings.Fields(command)
				if len(words) == 0 || words[0] == "#" {
					continue
				}
				if got := play(words[0], Arguments{t, words[1:]}); got != strings.TrimSpace(want) {
					t.Fatalf("%s:%d: %s, but got %q", file, i+1, line, got)
				}
			}
		})
	}
}

// Arguments are NAME=VALUE or a bare word. A value that is absent is zero.
type Arguments struct {
	t     *testing.T
	Words []string
}

// Has reports whether a bare word is there.
func (a Arguments) Has(word string) bool { return slices.Contains(a.Words, word) }

func (a Arguments) text(name string) string {
	for _, word := range a.Words {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return "0"
}

// Time returns a value such as 300ms.
func (a Arguments) Time(name string) time.Duration {
	d, err := time.ParseDuration(a.text(name))
	if err != nil {
		a.t.Fatal(err)
	}
	return d
}

// Number returns a whole number.
func (a Arguments) Number(name string) uint64 {
	n, err := strconv.ParseUint(a.text(name), 10, 64)
	if err != nil {
		a.t.Fatal(err)
	}
	return n
}

// Those lists the names that hold, in order, or says "no".
func Those(names map[string]bool) string {
	var list []string
	for name, holds := range names {
		if holds {
			list = append(list, name)
		}
	}
	if len(list) == 0 {
		return "no"
	}
	slices.Sort(list)
	return strings.Join(list, " ")
}
