package assign

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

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

func TestPartIsPrunedAfterTheRecordThatTheRestWouldCross(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.create(across)
	s.split(whole, "10.1.0.128/25")
	s.match(Options{Prune: true}, "10.1.0.0/25")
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
			plan, err := s.compare(rowsOf(slices.Concat(rows, []string{row})...), Options{Prune: true})
			if err == nil && !slices.ContainsFunc(plan.Steps, func(step Step) bool { return step.Refusal != nil }) {
				rows = append(rows, row)
			}
		}
		if len(rows) == 0 {
			continue
		}
		before := s.records()
		plan := s.plan(rowsOf(rows...), Options{Prune: true})
		for i, result := range plan.Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
			if result.Err != nil {
				t.Errorf("seed %d: syncing %q to %q: %s: %v", seed, before, rows, plan.Steps[i].Op, result.Err)
				break
			}
		}
	}
}

func TestANewRowDoesNotKeepARecordFromBeingCutDown(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, "10.1.0.80/28")
	s.match(Options{Prune: true}, "10.1.0.80/28", "10.1.0.64/26")
}

// newSplitRemainder has only the lower half of a record, in two parts.
func newSplitRemainder(t *testing.T) *syncer {
	s := newSyncer(t)
	s.create(whole)
	s.lose(whole, upper)
	s.split(whole, "10.1.0.0/26")
	return s
}

func TestPruningKeepsAListedRemainderInTwoParts(t *testing.T) {
	t.Parallel()
	s := newSplitRemainder(t)
	s.match(Options{Prune: true}, lower)
	if s.field("10.1.0.1", "remarks") != "part" {
		t.Errorf("the field with no column is gone: %q", s.records())
	}
}

func TestRowListsARemainderInTwoParts(t *testing.T) {
	t.Parallel()
	s := newSplitRemainder(t)
	s.match(Options{}, lower)
	if pieces := s.records(); len(pieces) != 2 {
		t.Errorf("the row made a second record: %q", pieces)
	}
}

func TestRowAcrossASharedRecordStopsTheSync(t *testing.T) {
	t.Parallel()
	const shared = "10.1.0.64-10.1.0.255"
	s := newSyncer(t)
	buyer := s.r.Member("BOB", "10.2.0.0/16")
	s.create(shared)
	s.lose(shared, "10.1.0.96/27")
	s.r.Do(&entry.Transfer{From: s.holder, To: buyer, Range: must(number.Parse(upper)), KeepAssignments: true}, "ALICE", "BOB", "registrar")
	s.change(entry.CodeCreateRecord, shared, "10.1.0.64/26", nil)
	if _, err := s.compare(rowsOf(lower), Options{}); err == nil {
		t.Error("a row that partly overlaps the record is taken")
	}
}
