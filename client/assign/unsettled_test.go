package assign

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/api"
	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/node/server"
	"meridian.example/cadastre/internal/node/server/servertest"
	"meridian.example/cadastre/internal/trusttest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/receipt"
)

func TestNoLateStepUndoesALaterSync(t *testing.T) {
	prune, remove := Options{Prune: true}, Options{EmptyCells: RemoveFields}
	for name, mistake := range map[string]struct {
		rows    string
		options Options
	}{
		"an edit":         {"10.1.0.0/28,MISTAKE,a\n", prune},
		"a removed field": {"10.1.0.0/28,A,\n", remove},
		"a deletion":      {rowB, prune},
		"a creation":      {rowA + rowB + "10.1.2.0/28,MISTAKE,a\n", prune},
		"a replacement":   {whole + ",MISTAKE,a\n" + rowB, prune},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA+rowB, prune))
			good := s.cells()
			s.delay(s.plan(mistake.rows, mistake.options))
			if _, err := s.compareOnly(rowA+rowB, prune); err == nil {
				t.Fatal("a plan is made while a step is on its way")
			}
			s.apply(s.plan(rowA+rowB, prune))
			if s.expectNoLateEffect(); !maps.Equal(s.cells(), good) || len(must(s.c.Pending().Batches())) > 0 {
				t.Errorf("the registry has %q, or a note remains", s.cells())
			}
		})
	}
}

// Runs of random files leave their steps on the way, and some arrive. A last run that prunes and
// succeeds must leave a registry that matches its file, and that none of the other steps can change.
func TestNoLateStepChangesWhatAPruningSyncLeft(t *testing.T) {
	ranges := []string{whole, lower, upper, "10.1.0.0/26", "10.1.1.0/28"}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, random := newSyncer(t), rand.New(rand.NewPCG(seed, 0))
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			draw := func() (string, Options) {
				for {
					var file strings.Builder
					for _, i := range random.Perm(len(ranges))[:1+random.IntN(len(ranges))] {
						fmt.Fprintf(&file, "%s,%s,%s\n", ranges[i], pick("", "A", "B"), pick("", "a", "b"))
					}
					options := Options{Prune: true, EmptyCells: RemoveFields}
					refused := slices.ContainsFunc(s.plan(file.String(), options).Steps, func(step Step) bool { return step.Refusal != nil })
					if refused != s.listsARecordWithAGap(file.String()) {
						t.Fatalf("%q is refused: %t; the registry has %q", file.String(), refused, s.cells())
					}
					if !refused {
						return file.String(), options
					}
				}
			}
			s.create(whole)
			if random.IntN(2) == 0 {
				s.change(entry.CodeEditRecord, whole, pick(lower, "10.1.0.0/26"), entry.Fields{}.With("descr", "part"))
			}
			if random.IntN(3) == 0 {
				s.lose(whole, upper)
			}
			for range 3 {
				s.delay(s.plan(draw()))
				for _, step := range s.onTheirWay {
					if random.IntN(3) == 0 {
						s.r.Submit(t.Context(), []server.Submission{step})
					}
				}
			}
			file, options := draw()
			s.apply(s.plan(file, options))
			random.Shuffle(len(s.onTheirWay), func(i, j int) { s.onTheirWay[i], s.onTheirWay[j] = s.onTheirWay[j], s.onTheirWay[i] })
			s.expectNoLateEffect()
			for _, step := range s.plan(file, options).Steps {
				t.Errorf("the file was synced, and yet it takes: %s", step.Op)
			}
		})
	}
}

// listsARecordWithAGap shares no code with the plan.
func (s *syncer) listsARecordWithAGap(file string) bool {
	for line := range strings.Lines(file) {
		name := must(number.Parse(strings.Split(line, ",")[0]))
		size, live := name.Last.Lo-name.First.Lo+1, uint64(0)
		for _, piece := range must(s.c.Assignments(s.t.Context(), name)) {
			if piece.Name.Range == name {
				live += piece.Range.Last.Lo - piece.Range.First.Lo + 1
			}
		}
		if 0 < live && live < size {
			return true
		}
	}
	return false
}

func TestAStepThatIsRefusedOnlyForNowStaysUnknown(t *testing.T) {
	for name, rows := range map[string]string{"an edit": "10.1.0.0/28,MISTAKE,a\n", "a creation": rowA + "10.1.0.16/28,MISTAKE,a\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, prune := newSyncer(t), Options{Prune: true}
			s.apply(s.plan(rowA, prune))
			s.delay(s.plan(rows, prune))
			s.c = s.via(s.holding(whole))
			if _, err := s.compare(rowA, prune); client.OutcomeOf(err) != api.Unknown {
				t.Fatalf("under a hold, the run ends with %v", err)
			}
			s.c = s.via(s.r)
			s.apply(s.plan(rowA, prune))
			s.expectNoLateEffect()
		})
	}
}

func TestAStepThatCanNeverBeSavedStopsNoSync(t *testing.T) {
	const name = "10.1.0.0/28"
	for since, write := range map[string]func(*syncer){
		"an edit":    func(s *syncer) { s.change(entry.CodeEditRecord, name, name, entry.Fields{}.With("netname", "LATER")) },
		"a deletion": func(s *syncer) { s.lose(name, name) },
	} {
		t.Run(since, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA, Options{}))
			s.delay(s.plan(name+",MISTAKE,a\n", Options{}))
			s.create("10.1.9.0/24") // so that the next write has a later head
			write(s)
			s.apply(s.plan(rowA, Options{}))
			s.expectNoLateEffect()
		})
	}
}

func TestASyncSendsNoEarlierStepThatItsFileCannotPutRight(t *testing.T) {
	const emptied = "10.1.0.0/28,A,\n"
	prune, omit := Options{Prune: true}, Options{Omit: []string{"descr"}}
	for name, c := range map[string]struct {
		mistake, rows  string
		first, options Options
		stops          bool
	}{
		"a deletion that loses a field with no column": {rowB, rowA + rowB, prune, omit, true},
		"an edit that also publishes such a field":     {"10.1.0.0/28,NEW,private\n", rowA, Options{}, omit, true},
		"a creation that publishes one":                {"10.1.2.0/28,C,private\n", "10.1.2.0/28,C,private\n", Options{}, omit, true},
		"a withdrawn row that needed consent":          {"10.1.2.0/28,C,jo@example.net\n", rowA + rowB, Options{Publish: []string{"descr"}}, prune, true},
		"a withdrawn row with an omitted field":        {"10.1.2.0/28,C,private\n", rowA + rowB, Options{}, Options{Prune: true, Omit: omit.Omit}, true},
		"a corrected value that needed consent":        {"10.1.0.0/28,A,jo@example.net\n", rowA + rowB, Options{Publish: []string{"descr"}}, Options{}, true},
		"an edit of a record that is now to be pruned": {"10.1.0.0/28,A,jo@example.net\n", rowB, Options{Publish: []string{"descr"}}, prune, false},
		"a removal of a field that the file keeps":     {emptied, emptied, Options{EmptyCells: RemoveFields}, Options{EmptyCells: KeepFields}, true},
		"a deletion of a record that it keeps":         {rowB, rowB, prune, Options{}, true},
		"an edit of an unlisted record":                {"10.1.0.0/28,NEW,a\n", rowB, Options{}, Options{}, false},
		"a creation of one":                            {"10.1.2.0/28,C,c\n", rowB, Options{}, Options{}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSyncer(t)
			s.apply(s.plan(rowA+rowB, Options{}))
			good := s.cells()
			s.delay(s.plan(c.mistake, c.first))
			if _, err := s.compare(c.rows, c.options); (err != nil) != c.stops || !maps.Equal(s.cells(), good) {
				t.Errorf("the run ends with %v, and the registry has %q", err, s.cells())
			}
			if steps := s.plan(c.mistake, c.first).Steps; len(steps) > 0 || len(must(s.c.Pending().Batches())) > 0 {
				t.Error("the earlier file does not settle its own step")
			}
		})
	}
}

// A file may repeat a value that it could not write: one that was imported, or published with consent.
func TestASyncSendsNoEarlierStepThatTakesAValueWhichItCannotWriteAgain(t *testing.T) {
	const personal = "10.1.0.0/28,A,jo@example.net\n"
	for name, mistake := range map[string]string{"a deletion": rowB, "an edit": rowA + rowB} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, consent := newSyncer(t), Options{Publish: []string{"descr"}}
			s.apply(s.plan(personal+rowB, consent))
			good := s.cells()
			s.delay(s.plan(mistake, Options{Prune: true}))
			if _, err := s.compare(personal+rowB, Options{}); err == nil || !maps.Equal(s.cells(), good) {
				t.Errorf("the run ends with %v, and the registry has %q", err, s.cells())
			}
			s.apply(s.plan(personal+rowB, consent))
			if s.expectNoLateEffect(); !maps.Equal(s.cells(), good) {
				t.Errorf("with consent, the registry has %q", s.cells())
			}
		})
	}
}

func TestASyncSendsNoEarlierDeletionOfARecordThatOnlyTheRegistrarCanMakeAgain(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	name := assignment(servertest.Range(whole))
	s.r.Do(&entry.RecordOp{Action: entry.CodeCreateRecord, Holder: s.holder, Name: name, Addresses: name.Range, Fields: entry.Fields{}.With("status", "ASSIGNED PI")}, "ALICE", "registrar")
	s.delay(s.plan(rowB, Options{Prune: true}))
	_, err := Compare(t.Context(), s.c, "ALICE", must(Parse([]byte("range,status\n"+whole+",ASSIGNED PI\n"))), Options{})
	if earlier, found := errors.AsType[*UnsettledError](err); !found || len(earlier.Lasting) != 1 {
		t.Errorf("the deletion would be sent again: %v", err)
	}
}

func TestAFreshSyncSendsNoEarlierMistake(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA+rowB, Options{}))
	good := s.cells()
	s.delay(s.plan(rowB, Options{Prune: true}))
	s.apply(s.plan(rowA, Options{Afresh: true}))
	if s.plan(rowA, Options{}); !maps.Equal(s.cells(), good) {
		t.Errorf("the registry has %q", s.cells())
	}
}

func TestAStoppedRunLeavesNoUnsentStepForTheNext(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA+rowB, Options{}))
	s.delay(s.plan(rowB+"10.1.2.0/28,NEVER SENT,a\n", Options{Prune: true}))
	if s.plan(rowB, Options{Prune: true}); len(s.records()) != 1 {
		t.Errorf("only the deletion was sent, and the registry has %q", s.records())
	}
}

func TestALateCommandDoesNotUndoASync(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, whole)
	name := assignment(servertest.Range(whole))
	late := must(s.c.Draft(t.Context(), &entry.RecordOp{Action: entry.CodeDeleteRecord, Holder: s.holder, Name: name, Addresses: name.Range}))
	late.Stamp.Seq += uint64(time.Hour.Microseconds()) // the clock has been set back since
	late.Sign(trusttest.Key("ALICE"))
	must(0, s.c.Pending().Keep(entry.Hash{1}, late))
	if s.plan(rowB, Options{}); len(s.records()) != 1 {
		t.Error("a file of another row sent the command's change")
	}
	s.match(Options{}, whole)
	s.onTheirWay = []server.Submission{{Change: late.Change}}
	s.expectNoLateEffect()
}

// Earlier releases noted every step of a run before they sent any, in a file for each request.
func TestNotedStepsAreSentAgainInTheOrderOfTheirStamps(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.match(Options{}, lower)
	for _, step := range s.plan(rowsOf(across), Options{Prune: true}).Steps {
		change := must(s.c.Draft(t.Context(), step.Op))
		change.Sign(trusttest.Key("ALICE"))
		must(s.c.Pending().KeepBatch([]*entry.Change{change.Change}))
	}
	if steps := s.plan(rowsOf(across), Options{Prune: true}).Steps; len(steps) > 0 {
		t.Errorf("it still takes: %s", steps[0].Op)
	}
}

func TestReceiptsThatCouldNotBeKeptAreHandedOverByTheNextRun(t *testing.T) {
	t.Parallel()
	s, full := newSyncer(t), errors.New("the disk is full")
	var handed int
	keeper := func(failure error) func([]*receipt.Receipt) error {
		handed = 0
		return func(receipts []*receipt.Receipt) error {
			for _, proof := range receipts {
				must(proof.Verify(s.r.Trust))
				handed++
			}
			return failure
		}
	}
	if _, err := s.plan(rowA+rowB, Options{}).ApplyAndKeep(t.Context(), s.c, keeper(full), trusttest.Key("ALICE")); !errors.Is(err, full) {
		t.Fatal(err)
	}
	for _, failure := range []error{full, nil} {
		_, err := s.compareOnly(rowA+rowB, Options{})
		earlier, found := errors.AsType[*UnsettledError](err)
		if !found {
			t.Fatalf("the steps are forgotten: %v", err)
		}
		if _, err = earlier.Settle(t.Context(), s.c, keeper(failure)); !errors.Is(err, failure) || handed != 2 {
			t.Errorf("got %d receipts and %v, want 2 and %v", handed, err, failure)
		}
	}
	must(s.compareOnly(rowA+rowB, Options{}))
}

func TestTwoRunsKeepTheirOwnNotesOfOneChange(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	plan := s.plan(rowB, Options{})
	same := []*entry.Change{s.c.DraftAt(plan.head, plan.Steps[0].Op).Change}
	must(s.c.Pending().KeepBatch(same))
	must(0, must(s.c.Pending().KeepBatch(same)).Replace(nil))
	if notes := must(s.c.Pending().Batches()); len(notes) != 1 {
		t.Errorf("one run has ended, and the other has %d notes", len(notes))
	}
}

func TestAnEarlierDraftOfTheSameKeyDoesNotSettleARefusedStep(t *testing.T) {
	t.Parallel()
	s := newSyncer(t)
	s.apply(s.plan(rowA, Options{}))
	const name = "10.1.0.0/28"
	record := entry.Name{Kind: entry.KindAssignment, Range: must(number.Parse(name))}
	edit := &entry.RecordOp{Action: entry.CodeEditRecord, Holder: s.holder, Name: record, Addresses: record.Range, Fields: entry.Fields{}.With("descr", "b")}
	earlier := &client.Change{Change: s.r.Change(edit, "ALICE")}
	s.create("10.1.9.0/24") // so that the step has a later stamp
	s.delay(s.plan(name+",MISTAKE,a\n", Options{}))
	must(s.c.Submit(t.Context(), earlier))
	s.c = s.via(s.holding(whole))
	if _, err := s.compare(name+",A,b\n", Options{}); client.OutcomeOf(err) != api.Unknown {
		t.Fatalf("under a hold, the run ends with %v", err)
	}
}
