package assign

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

const whole, across = "10.1.0.0/24", "10.1.0.64-10.1.0.191"

func (s *syncer) change(action entry.Code, name, at string, fields entry.Fields) {
	s.t.Helper()
	record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(name))}
	s.r.Do(&entry.RecordOp{Action: action, Holder: s.holder, Name: record, Addresses: must(number.Parse(at)), Fields: fields}, "ALICE")
}

func (s *syncer) create(name string) { s.change(entry.CodeCreateRecord, name, name, nil) }

// order has the trustees create a record, which need not nest.
func (s *syncer) order(name string) {
	record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(name))}
	s.r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.holder, Name: record, Addresses: record.Range}, "trustee-1", "trustee-2", "trustee-3")
}

func (s *syncer) split(name, at string) {
	s.change(entry.CodeEditRecord, name, at, entry.Fields{}.With("remarks", "part"))
}

func (s *syncer) lose(name, at string) { s.change(entry.CodeDeleteRecord, name, at, nil) }

func rowsOf(ranges ...string) string { return strings.Join(ranges, ",A,a\n") + ",A,a\n" }

// match fails the test unless one run makes the registry match the ranges.
func (s *syncer) match(options Options, ranges ...string) {
	s.t.Helper()
	s.apply(s.plan(rowsOf(ranges...), options))
	if steps := s.plan(rowsOf(ranges...), options).Steps; len(steps) > 0 {
		s.t.Errorf("the file was synced, and yet it takes: %s", steps[0].Op)
	}
}

func TestRestoringNamesTheFieldThatItWouldRemoveAndStopsNoOtherRow(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.change(entry.CodeCreateRecord, whole, whole, entry.Fields{}.With("e-mail", "noc@example.net"))
	s.lose(whole, "10.1.0.128/25")
	plan := s.plan(rowsOf(whole)+rowB, Options{})
	var failures []error
	for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
		if plan.Steps[i].Failed(result) {
			failures = append(failures, result.Err)
		}
	}
	if len(failures) != 1 || !strings.Contains(failures[0].Error(), `"e-mail"`) {
		t.Errorf("the failures are %v", failures)
	}
	if s.field("10.1.0.1", "e-mail") != "noc@example.net" || s.field("10.1.0.1", "netname") != "A" || s.field("10.1.1.1", "netname") != "B" {
		t.Errorf("the sync left %q", s.records())
	}
}

func TestSyncPrunesASplitRecordAroundAnother(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.create(across)
	s.split(whole, "10.1.0.128/25")
	s.match(Options{Prune: true}, across)
}

func TestRowIsCheckedAgainstRecordsAndNotTheirParts(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, "10.1.0.128/25")
	if _, err := s.compare(rowsOf("10.1.0.128-10.1.1.127"), Options{}); err == nil {
		t.Error("a row that crosses the record is taken")
	}
	s.match(Options{}, across)
	s.match(Options{Prune: true}, "10.1.0.0/25", "10.1.0.128/25", across)
}

func TestLateCreationInsideASplitRecordIsOvertaken(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.delay(s.plan(rowsOf(across), Options{}))
	s.split(whole, "10.1.0.128/25")
	s.match(Options{Prune: true}, whole)
	left := s.records()
	s.deliver()
	if now := s.records(); !maps.Equal(now, left) {
		t.Errorf("the sync left %s, and the late step made that %s", slices.Collect(maps.Keys(left)), slices.Collect(maps.Keys(now)))
	}
}

func TestDoomedCreationAcrossASplitRecordFailsNoSync(t *testing.T) {
	t.Parallel()
	s, prune := newSyncer(t), Options{Prune: true}
	s.create("10.1.0.0/25")
	s.split("10.1.0.0/25", "10.1.0.64/26")
	s.delay(s.plan(rowsOf(across), prune))
	s.match(prune, "10.1.0.0/25")
}

func TestPartIsPrunedAfterTheRecordThatTheRestWouldCross(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.create(across)
	s.split(whole, "10.1.0.128/25")
	s.match(Options{Prune: true}, "10.1.0.0/25")
}

func TestLateCreationDoesNotDoubleAListedPiece(t *testing.T) {
	t.Parallel()
	const piece = "10.1.0.0/25"
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, piece)
	s.delay(s.plan(rowsOf(whole, piece), Options{}))
	s.match(Options{Prune: true}, piece)
	s.deliver()
	if pieces := must(s.c.Assignments(t.Context(), must(number.Parse(whole)))); len(pieces) != 1 {
		t.Errorf("one row has left %d pieces", len(pieces))
	}
}

func TestOneRunPrunesPartsOfTwoNestedRecords(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.create(across)
	s.split(whole, "10.1.0.0/25")
	s.split(across, "10.1.0.64/26")
	for _, result := range s.plan(rowsOf("10.1.0.0/25", "10.1.0.64/26"), Options{Prune: true}).Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
		if result.Err != nil {
			t.Errorf("%v", result.Err)
		}
	}
}

func TestBothEndsOfARecordArePrunedAroundAPartInsideAnother(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	kept := []string{"10.1.0.64/26", "10.1.0.72-10.1.0.100", "10.1.0.80/28", "10.1.0.192/27", "10.1.0.200/30"}
	s.create(whole)
	for i, r := range kept {
		if i == 2 || i == 4 {
			s.split(whole, r)
		} else {
			s.create(r)
		}
	}
	s.match(Options{Prune: true}, kept...)
}

func TestRecordsThatCrossAlreadyArePruned(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	const first, second = "10.1.0.0-10.1.0.9", "10.1.0.4-10.1.0.15"
	s.create(first)
	s.order(second)
	s.split(first, "10.1.0.2-10.1.0.5")
	s.split(second, "10.1.0.8-10.1.0.12")
	s.match(Options{Prune: true}, "10.1.0.2-10.1.0.5", "10.1.0.8-10.1.0.12")
}

func TestAPruningFileThatPassesItsDryRunIsSavedAmongRecordsThatCross(t *testing.T) {
	testenv.Slow(t)
	t.Parallel()
	for seed := range uint64(60) {
		s, random := newSyncer(t), rand.New(rand.NewPCG(seed, 0))
		within := func(low, high int) (first, last int, text string) {
			first = low + random.IntN(high-low+1)
			last = first + random.IntN(high-first+1)
			return first, last, fmt.Sprintf("10.1.0.%d-10.1.0.%d", first, last)
		}
		made := map[string]bool{}
		for range 5 {
			first, last, name := within(0, 23)
			if made[name] {
				continue
			}
			made[name] = true
			s.order(name)
			_, _, part := within(first, last)
			s.split(name, part)
		}
		var rows []string
		for _, piece := range must(s.c.Assignments(t.Context(), must(number.Parse(whole)))) {
			row := piece.Range.String()
			if random.IntN(3) == 0 || slices.Contains(rows, row) {
				continue
			}
			if _, err := s.compare(rowsOf(slices.Concat(rows, []string{row})...), Options{Prune: true}); err == nil {
				rows = append(rows, row)
			}
		}
		if len(rows) == 0 {
			continue
		}
		before := s.records()
		plan := s.plan(rowsOf(rows...), Options{Prune: true})
		for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
			if plan.Steps[i].Failed(result) {
				t.Errorf("seed %d: syncing %q to %q: %s: %v", seed, before, rows, plan.Steps[i].Op, result.Err)
				break
			}
		}
	}
}
