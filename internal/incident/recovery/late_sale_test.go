package recovery_test

import (
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/node/witness/clock"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

// sellLate logs a sale that lapses after the last checkpoint.
func (s *scene) sellLate(in *intruder.Intruder) {
	sale := &entry.Transfer{From: s.Probe.Holder, To: entry.Pool, Range: s.Probe.Stolen, Expires: uint64(time.Now().Unix())}
	for !rules.HasLapsed(sale, time.Now()) {
		time.Sleep(20 * time.Millisecond)
	}
	must(in.Log(sale, keys(s.Key(history.VictimKey), s.Key("first registrar"))))
	s.save(in)
}

// sellUndated is sellLate while the witnesses do not show when they cosigned the sale, which raises no alarm.
func (s *scene) sellUndated(in *intruder.Intruder) {
	index := in.Size()
	s.showOnly(func(r clock.Row) bool { return r.Tree.Size <= index }, s.witnesses...)
	s.sellLate(in)
}

// monitorUntil starts a monitor, and returns a function that waits for its first line with any of the phrases.
func (s *scene) monitorUntil(phrases ...string) func() string {
	said := make(chan string, 1)
	following, stopped := s.monitorSaying(func(line string) {
		for _, phrase := range phrases {
			if strings.Contains(line, phrase) {
				select {
				case said <- line:
				default:
				}
			}
		}
	})
	<-following
	return func() (line string) {
		select {
		case line = <-said:
		case err := <-stopped:
			s.Fatalf("the monitor stopped: %v", err)
		}
		return line
	}
}

func TestAMonitorNotesALateSaleForTheCheckBeforeTheFence(t *testing.T) {
	s, in, _ := breakIn(t)
	warned := s.monitorUntil("before they lapsed")
	s.sellUndated(in)
	if warned(); !findings.KnowsOfIrregular(s.options.Dir, s.chain) {
		t.Error("the monitor's directory does not know of the sale")
	}
}

func TestALateSaleFailsNoCheckOfOldSeals(t *testing.T) {
	testenv.Slow(t)
	s, in, _ := breakIn(t)
	s.options = s.attempt("start")
	seal := entry.Seal(must(s.audit(t.Context())).Replay.State.Root())
	for range 1 << 18 { // more than a monitor checks before it follows
		s.check(in.Raw(seal))
	}
	s.sellUndated(in)
	if line := s.monitorUntil("seals are checked up to", "could not check")(); strings.Contains(line, "could not") {
		t.Error(line)
	}
}

func TestASaleThatLapsedOnAnIdleLogRaisesAnAlarm(t *testing.T) {
	s, in, _ := breakIn(t)
	s.sellLate(in)
	s.options = s.attempt("audit")
	f := must(s.audit(t.Context())).Findings
	if f.Irregulars.Kinds[rules.Lapsed] != 1 {
		t.Fatalf("the irregular changes are %+v", f.Irregulars)
	}
	if f.FirstAlarm(f.Chain()) == nil {
		t.Error("it raises no alarm")
	}
}
