package assign

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

// refuses syncs a file that has rowB too. It expects that to be saved, all else to stay, and these commands.
func (s *syncer) refuses(rows string, options Options, commands ...string) {
	s.t.Helper()
	want, plan := s.records(), s.plan(rows+rowB, options)
	want[servertest.Range("10.1.1.0/28")] = string(entry.NewFields(map[string]string{"netname": "B", "descr": "b"}))
	var got []string
	for _, step := range plan.Steps {
		for _, words := range step.Commands {
			got = append(got, strings.Join(words, " "))
		}
	}
	if plan.Apply(s.t.Context(), s.c, trusttest.Key("ALICE")); !slices.Equal(got, commands) || !maps.Equal(s.records(), want) {
		s.t.Errorf("the commands are %q, and the sync left %q", got, s.records())
	}
}

func TestARowWhoseRecordHasLostAPartIsRefusedAndSparesWhatFillsTheGap(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, whole)
	s.lose(whole, upper)
	s.create(upper)
	s.refuses(rowsOf(whole), Options{Prune: true}, "record create 10.1.0.0/24 descr=a netname=A")
}

func TestAnotherRecordsPieceDoesNotHideALostPart(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, lower)
	s.create(lower)
	s.lose(lower, "10.1.0.64/26")
	if s.plan(rowsOf(lower), Options{}).Steps[0].Refusal == nil {
		t.Error("the lost part goes unnoticed")
	}
}

func TestARowThatCrossesPrunedRecordsIsRefusedAndSparesThem(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, lower, upper, "10.1.0.64/28")
	s.lose(upper, "10.1.0.240/28")
	s.refuses(rowsOf(across), Options{Prune: true},
		"record delete 10.1.0.0/25", "record delete 10.1.0.128/25 --at 10.1.0.128-10.1.0.239", "record create 10.1.0.64-10.1.0.191 descr=a netname=A")
}

func TestPruningSparesWhatAHeldRowWasToReplace(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(upper)
	before := s.records()
	s.create("10.1.9.0/24")
	s.plan(rowsOf(whole), Options{Prune: true}).Apply(t.Context(), s.via(s.holding(lower)), trusttest.Key("ALICE"))
	if now := s.records(); !maps.Equal(now, before) {
		t.Errorf("want %q, and the registry has %q", before, now)
	}
}

func TestPruningWaitsForAValueThatTheLeaderTakes(t *testing.T) {
	t.Parallel()
	long := strings.Repeat("x", 8000)
	files := []string{"range,reverse-ns\n" + whole + ",ns.example.net\n"}
	for rest := 600; rest < 800; rest += 20 { // across the limit of a record
		files = append(files, fmt.Sprintf("range,descr,remarks,import,export,default,netname\n%s,%s,%[2]s,%[2]s,%[2]s,%s,\n", whole, long, long[:rest]))
	}
	taken := 0
	for _, file := range files {
		s := newSyncer(t)
		s.create(lower)
		if plan, err := NewPlan(t.Context(), s.c, "ALICE", must(Parse([]byte(file))), true); err == nil {
			plan.Apply(t.Context(), s.c, trusttest.Key("ALICE"))
			taken++
		}
		if len(s.records()) != 1 {
			t.Errorf("a file of %d bytes, %.30q, left no assignment", len(file), file)
		}
	}
	if taken == 0 {
		t.Error("even the rows that fit were refused")
	}
}

func TestPruningSparesWhatACrowdedRowWasToReplace(t *testing.T) {
	t.Parallel()
	var around []string
	for i := range 32 {
		around = append(around, fmt.Sprintf("10.1.0.%d-10.1.0.255", i))
	}
	for _, replaced := range []string{"10.1.0.128/30", "10.1.0.128/29"} { // within the new row, and across its edge
		s := newSyncer(t)
		s.apply(s.plan(rowsOf(append(around, replaced)...), Options{}))
		before := s.records()
		s.plan(rowsOf(append(around, "10.1.0.124-10.1.0.131")...), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE"))
		if !maps.Equal(s.records(), before) {
			t.Errorf("%s is deleted, and its replacement is refused", replaced)
		}
	}
}

// A tiringLeader takes only so many changes, as if a hold then began.
type tiringLeader struct {
	*servertest.Registry
	left atomic.Int32
}

func (l *tiringLeader) Submit(ctx context.Context, batch []server.Submission) []server.Result {
	taken := len(batch) + max(min(int(l.left.Add(-int32(len(batch)))), 0), -len(batch))
	held := slices.Repeat([]server.Result{{Outcome: api.Refused, Reason: "the operators hold these numbers"}}, len(batch)-taken)
	if taken == 0 {
		return held
	}
	return append(l.Registry.Submit(ctx, batch[:taken]), held...)
}

// covered returns which of whole's blocks of 16 numbers have a record.
func (s *syncer) covered() map[string]bool {
	blocks := map[string]bool{}
	for cell := range s.cells() {
		_, at, _ := strings.Cut(cell, " at ")
		blocks[at] = true
	}
	return blocks
}

// nestingRanges returns some that are made of those blocks.
func nestingRanges(random *rand.Rand) (ranges []number.Range, names []string) {
	for range 6 {
		first := random.IntN(16)
		name := fmt.Sprintf("10.1.0.%d-10.1.0.%d", 16*first, 16*min(first+1+random.IntN(8), 16)-1)
		r := servertest.Range(name)
		if !slices.ContainsFunc(ranges, func(other number.Range) bool { return other.Overlaps(r) && other.Contains(r) == r.Contains(other) }) {
			ranges, names = append(ranges, r), append(names, name)
		}
	}
	return ranges, names
}

// Each run gets a few changes in before a hold begins. Then a person does what the refusals say.
func TestAHoldLeavesNoNumberOfARowWithoutARecord(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSyncer(t), rand.New(rand.NewPCG(seed, 1))
			_, old := nestingRanges(random)
			wanted, rows := nestingRanges(random)
			s.match(Options{}, old...)
			before := s.covered()
			for run, done := 0, false; !done; run++ {
				leader := &tiringLeader{Registry: s.r}
				leader.left.Store(int32(run + random.IntN(3)))
				s.plan(rowsOf(rows...), Options{Prune: true}).Apply(t.Context(), s.via(leader), trusttest.Key("ALICE"))
				now := s.covered()
				for at := range before {
					if !now[at] && slices.ContainsFunc(wanted, servertest.Range(at).Overlaps) {
						t.Fatalf("on the way from %s to %s, %s has no record", old, rows, at)
					}
				}
				done = leader.left.Load() >= 0
			}
			deleted := map[string]bool{}
			for _, step := range s.plan(rowsOf(rows...), Options{Prune: true}).Steps {
				if step.Refusal == nil {
					t.Errorf("from %s to %s, a run that nothing held up leaves: %s", old, rows, step.Op)
				}
				for _, words := range step.Commands {
					if name := words[2]; words[1] == "create" {
						s.create(name)
					} else if !deleted[name] {
						deleted[name] = true
						s.lose(name, name)
					}
				}
			}
			s.match(Options{Prune: true}, rows...)
		})
	}
}
