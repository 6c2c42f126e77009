package assign

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/state"
)

const lower, upper = "10.1.0.0/25", "10.1.0.128/25"

func (s *syncer) field(at, name string) string {
	return must(s.c.Find(s.t.Context(), at)).Records[0].Fields[name]
}

func TestSyncRestoresALostPart(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.change(entry.CodeCreateRecord, whole, whole, entry.Fields{}.With("descr", "old"))
	s.lose(whole, upper)
	s.match(Options{}, whole)
	if name, descr := s.field("10.1.0.129", "netname"), s.field("10.1.0.1", "descr"); name != "A" || descr != "a" {
		t.Errorf("the restored record has netname %q and descr %q", name, descr)
	}
}

// Each write is drafted before the sync's head or at it, and arrives after each of the sync's requests in turn.
func TestRestoringWipesNoSavedEdit(t *testing.T) {
	for _, draftedEarlier := range []bool{false, true} {
		for request := range 2 {
			t.Run(fmt.Sprint(draftedEarlier, request), func(t *testing.T) {
				t.Parallel()
				s := newSyncer(t)
				s.create(whole)
				s.lose(whole, upper)
				s.records() // so that the client has the latest head
				edit := s.c.DraftAt(s.c.Head(), &entry.RecordOp{
					Action: entry.CodeEditRecord, Holder: s.holder, Name: Row{Range: must(number.Parse(whole))}.name(),
					Addresses: must(number.Parse(lower)), Fields: entry.Fields{}.With("remarks", "new"),
				})
				edit.Sign(trusttest.Key("ALICE"))
				if draftedEarlier {
					s.create("10.1.9.0/24")
				}
				plan := s.plan(rowsOf(whole), Options{})
				var outcome error
				sent := 0
				s.applyAround(plan, func() {
					if sent++; sent == request+1 {
						_, outcome = s.c.Submit(t.Context(), edit)
					}
				})
				if saved := s.field("10.1.0.1", "remarks") == "new"; sent <= request || saved != (outcome == nil) {
					t.Errorf("after %d requests the edit ended with %v, and the registry has %q", sent, outcome, s.records())
				}
			})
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
	plan := s.plan(rowsOf(lower), Options{Prune: true})
	s.deliver()
	plan.Apply(t.Context(), s.c, trusttest.Key("ALICE"))
	listed := must(number.Parse(lower))
	if !slices.ContainsFunc(must(s.c.Assignments(t.Context(), listed)), func(piece state.Record) bool {
		return piece.Name.Range == listed && piece.Fields["netname"] == "A"
	}) {
		t.Errorf("the file lists the record that was saved, and the sync left %q", s.records())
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

func TestPruningDeletesNoListedRecordThatAnyOfSeveralRunsSaved(t *testing.T) {
	for late := range 2 {
		for request := range 4 {
			t.Run(fmt.Sprint(late, request), func(t *testing.T) {
				t.Parallel()
				s := newSyncer(t)
				s.change(entry.CodeCreateRecord, whole, whole, entry.NewFields(map[string]string{"netname": "A", "descr": "a"}))
				s.split(whole, lower)
				var creations []server.Submission
				for range 2 {
					s.delay(s.plan(rowsOf(whole, lower), Options{}))
					creations = append(creations, s.held()[len(s.held())-1])
				}
				plan := s.plan(rowsOf(lower), Options{Prune: true})
				sent, saved := 0, false
				s.applyAround(plan, func() {
					if sent++; sent == request+1 {
						saved = s.r.Submit(t.Context(), creations[late:late+1])[0].Outcome == api.Saved
					}
				})
				listed := must(number.Parse(lower))
				pieces := must(s.c.Assignments(t.Context(), listed))
				kept := slices.ContainsFunc(pieces, func(piece state.Record) bool { return piece.Name.Range == listed })
				whole := slices.ContainsFunc(pieces, func(piece state.Record) bool { return piece.Name.Range == listed && piece.Fields["netname"] == "A" })
				if kept != saved || whole != saved || request == 0 && !saved {
					t.Errorf("the late creation was saved: %t; the sync left %+v", saved, pieces)
				}
			})
		}
	}
}

func TestSyncRestoresUnlikePartsAroundAnotherRecord(t *testing.T) {
	t.Parallel()
	const middle = "10.1.0.32-10.1.0.223"
	s := newSyncer(t)
	s.create(whole)
	s.lose(whole, "10.1.0.0/26")
	s.lose(whole, "10.1.0.192/26")
	s.change(entry.CodeEditRecord, whole, "10.1.0.64/26", entry.Fields{}.With("descr", "unlike"))
	s.create(middle)
	s.match(Options{}, whole, middle)
}
