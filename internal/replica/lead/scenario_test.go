package lead_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/internal/replica/lead"
)

// A scenario is a file of lines "COMMAND ARGUMENTS => ANSWER". See scene.do for the commands.
func TestScenarios(t *testing.T) {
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
			s := &scene{t: t}
			for i, line := range strings.Split(string(text), "\n") {
				command, want, _ := strings.Cut(line, "=>")
				words := strings.Fields(command)
				if len(words) == 0 || words[0] == "#" {
					continue
				}
				if got := s.do(words[0], words[1:]); got != strings.TrimSpace(want) {
					t.Fatalf("%s:%d: %s, but got %q", file, i+1, line, got)
				}
			}
		})
	}
}

type scene struct {
	t       *testing.T
	watch   *lead.Watch
	asked   time.Duration
	outlook lead.Outlook
	doubt   lead.Doubt
}

// arguments are NAME=VALUE or a bare flag. One that is absent is zero.
type arguments struct {
	t     *testing.T
	words []string
}

func (a arguments) text(name string) string {
	for _, word := range a.words {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return "0"
}

func (a arguments) time(name string) time.Duration {
	d, err := time.ParseDuration(a.text(name))
	if err != nil {
		a.t.Fatal(err)
	}
	return d
}

func (a arguments) number(name string) uint64 {
	n, err := strconv.ParseUint(a.text(name), 10, 64)
	if err != nil {
		a.t.Fatal(err)
	}
	return n
}

// those lists the names that hold, in order, or says "no".
func those(names map[string]bool) string {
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

func (s *scene) do(command string, words []string) string {
	a := arguments{s.t, words}
	switch command {
	case "lead":
		s.watch = lead.NewWatch(a.time("quiet"))
		return those(map[string]bool{"refuse": s.watch.StartsStalled()})
	case "committed":
		s.watch.Committed(a.time("took"))
		return ""
	case "commit":
		return fmt.Sprint("refuse after ", s.watch.CommitPatience(a.time("trip"), lead.Disk{Last: a.time("sync")}))
	case "ask":
		s.asked = a.time("at")
		return fmt.Sprint("scout in ", s.watch.Ask(s.asked, slices.Contains(words, "refresh")))
	case "wait":
		steps := s.watch.Waiting(a.time("at"), lead.Wait{
			Fenced: slices.Contains(words, "fenced"), Failing: slices.Contains(words, "failing"), RoundTrip: a.time("trip"),
		})
		if steps.Reclaim {
			s.watch.Reclaimed(a.time("at"))
		}
		return those(map[string]bool{"refuse": steps.Refuse, "reclaim": steps.Reclaim, "resign": steps.Resign})
	case "saved":
		s.watch.Saved(a.time("at"), a.time("at")-s.asked)
		return ""
	case "seal":
		return those(map[string]bool{"recheck": s.watch.QuorumIsStale(a.time("at"))})
	case "search":
		search := lead.Search{
			Waited: a.time("waited"), Quiet: a.time("quiet"), RoundTrip: a.time("trip"),
			Starting: slices.Contains(words, "starting"), Stopped: slices.Contains(words, "stopped"),
		}
		return search.Left().String()
	case "disk":
		own := lead.Disk{Previous: a.time("previous"), Last: a.time("last"), Open: a.time("open")}
		return those(map[string]bool{"yield": own.YieldsTo(lead.Disk{Last: a.time("other")})})
	case "inherit":
		saved := lead.Moment{Term: a.number("saved-leaps")*lead.TermLeap + 5, Starts: 5}
		now := lead.Moment{Term: a.number("leaps")*lead.TermLeap + 9, Starts: 5 + a.number("starts")}
		s.outlook = lead.NewOutlook(a.number("size"), saved, now)
		return ""
	case "next":
		size := a.number("size")
		return those(map[string]bool{
			"owed": s.outlook.OwesRound(size), "mirrors-last": s.outlook.Order(size) == lead.MirrorsLast, "stock-last": s.outlook.Order(size) == lead.StockLast,
		})
	case "change":
		s.doubt = false
		return ""
	case "attempt":
		return string(s.doubt.Weigh(api.Outcome(words[0])))
	}
	s.t.Fatalf("there is no command %q", command)
	return ""
}
