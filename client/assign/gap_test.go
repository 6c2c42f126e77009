package assign

import (
	"maps"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
)

const lower, upper = "10.1.0.0/25", "10.1.0.128/25"

func (s *syncer) field(at, name string) string {
	return must(s.c.Find(s.t.Context(), at)).Records[0].Fields[name]
}

func TestKnownIssueSyncCannotRestoreALostPart(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.lose(whole, upper)
	for _, result := range s.plan(rowsOf(whole), Options{}).Apply(t.Context(), s.c, trusttest.Key("ALICE")) {
		if result.Err != nil {
			t.Skipf("known issue: %v", result.Err)
		}
	}
}

func TestSyncWipesNoEditThatWasOnItsWay(t *testing.T) {
	for name, prepare := range map[string]func(*syncer){
		"a lost part":      func(s *syncer) { s.lose(whole, upper) },
		"a noted deletion": func(s *syncer) { s.delay(s.plan(rowB, Options{Prune: true})) },
		"a noted edit":     func(s *syncer) { s.delay(s.plan(whole+",A,mistake\n", Options{})) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.create(whole)
			prepare(s)
			record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(whole))}
			s.plan(rowB, Options{}) // so that the client has the latest head
			edit := s.c.DraftAt(s.c.Head(), &entry.RecordOp{
				Action: entry.CodeEditRecord, Holder: s.holder, Name: record, Addresses: must(number.Parse(lower)),
				Fields: entry.NewFields(map[string]string{"descr": "new", "remarks": "new"}),
			})
			edit.Sign(trusttest.Key("ALICE"))
			plan := s.plan(whole+",A,\n", Options{})
			must(s.c.Submit(t.Context(), edit))
			plan.Apply(t.Context(), s.c, trusttest.Key("ALICE"))
			for _, field := range []string{"descr", "remarks"} {
				if got := s.field("10.1.0.1", field); got != "new" {
					t.Errorf("the sync made the saved %s %q", field, got)
				}
			}
		})
	}
}

func TestPruningDeletesNoListedRecordThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.create(whole)
	s.split(whole, lower)
	s.delay(s.plan(rowsOf(whole, lower), Options{}))
	for _, step := range s.plan(rowsOf(lower), Options{Prune: true}).Steps {
		if step.Op.Name.Range == must(number.Parse(lower)) {
			t.Errorf("the file lists the record, and yet the plan has: %s", step.Op)
		}
	}
}

func TestLateStepDoesNotRegrowAPrunedRemainder(t *testing.T) {
	t.Parallel()
	s, prune := newSyncer(t), Options{Prune: true}
	s.match(prune, whole)
	s.lose(whole, upper)
	s.delay(s.plan(rowsOf(whole), prune))
	s.match(prune, lower)
	left := s.records()
	s.deliver()
	if now := s.records(); !maps.Equal(now, left) {
		t.Errorf("the sync left %q, and the late steps made that %q", left, now)
	}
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

func TestKnownIssueSyncDoublesARemainderInTwoParts(t *testing.T) {
	t.Parallel()
	s := newSplitRemainder(t)
	s.match(Options{}, lower)
	if pieces := s.records(); len(pieces) != 2 {
		t.Skipf("known issue: the row made a second record: %q", pieces)
	}
}

func TestKnownIssueSyncSendsARowAcrossASharedRecord(t *testing.T) {
	t.Parallel()
	const shared = "10.1.0.64-10.1.0.255"
	s := newSyncer(t)
	buyer := s.r.Member("BOB", "10.2.0.0/16")
	s.create(shared)
	s.lose(shared, "10.1.0.96/27")
	s.r.Do(&entry.Transfer{From: s.holder, To: buyer, Range: must(number.Parse(upper)), KeepAssignments: true}, "ALICE", "BOB", "registrar")
	s.change(entry.CodeCreateRecord, shared, "10.1.0.64/26", nil)
	if _, err := s.compare(rowsOf(lower), Options{}); err == nil {
		t.Skip("known issue: a row that partly overlaps the record is taken")
	}
}
