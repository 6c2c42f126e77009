package history

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testWorld(t *testing.T, o Options) *world {
	t.Helper()
	w, err := newWorld(o)
	must(t, err)
	return w
}

// sliceWriterAt returns a sliceWriter that starts at an entry, as one for a slice would.
func sliceWriterAt(t *testing.T, w *world, index uint64) *sliceWriter {
	t.Helper()
	ahead := &prepass{planner: newPlanner(w)}
	ahead.advance(index)
	s := new(sliceWriter)
	must(t, s.begin(&slice{planner: ahead.clone()}))
	return s
}

func TestBytesDoNotDependOnWhereASliceStarts(t *testing.T) {
	testenv.Slow(t)
	for seed, attack := range Attacks() {
		w := testWorld(t, Options{Changes: 9000, Attack: attack, Seed: uint64(seed), RecordFactor: 1 + seed%10})
		whole := sliceWriterAt(t, w, 0)
		for first, step := uint64(0), w.end.size/3+1; first < w.end.size; first += step {
			late, end := sliceWriterAt(t, w, first), min(first+step, w.end.size)
			must(t, whole.fillChunk(first, end))
			must(t, late.fillChunk(first, end))
			if !slices.EqualFunc(whole.entries, late.entries, bytes.Equal) {
				t.Errorf("%s: a sliceWriter that starts at %d writes other entries", attack, first)
			}
		}
	}
}

func TestAHistoryOfRelease070IsOfTheOldKind(t *testing.T) {
	dir := Dir(t.TempDir())
	must(t, os.WriteFile(dir.expectations(), []byte(`{"version":1,"changes":2000,"attack":"standard","seed":1,"record_factor":1}`), 0o644))
	e, err := dir.Expected()
	must(t, err)
	if epoch := testWorld(t, e.Options).chain.Current(); epoch.Escrows() || len(epoch.Config.Witnesses.Members) != 40 {
		t.Error("its past would be written for another registry")
	}
}

func TestAFoundingMayBeLongerThanAChunk(t *testing.T) {
	// A real one takes 9 million changes, so the cuts are made closer instead.
	w := testWorld(t, Options{Changes: 9000, Attack: "imported", Seed: 1})
	cut, end := uint64(len(w.founding)/2), uint64(len(w.founding)+100)
	whole, early, late := sliceWriterAt(t, w, 0), sliceWriterAt(t, w, 0), sliceWriterAt(t, w, cut)
	must(t, whole.fillChunk(0, end))
	must(t, early.fillChunk(0, cut))
	must(t, late.fillChunk(cut, end))
	got, founded := slices.Concat(early.entries, late.entries), len(w.founding)
	if len(got) != len(whole.entries) || !slices.EqualFunc(got[:founded], w.founding, bytes.Equal) || late.txn.Root() != whole.txn.Root() {
		t.Errorf("cut inside the founding, the first %d entries come out as %d, or as others", end, len(got))
	}
}

func TestRestoredStateAgreesOnceTombstonesExpire(t *testing.T) {
	w := testWorld(t, Options{Changes: 8_000_000, Seed: 3})
	// The plot's and the rarely used places' tombstones are the first to go.
	first := uint64(rules.Window + 12<<16 - 2000)
	s := sliceWriterAt(t, w, first)
	must(t, s.fillChunk(first, first+4000))
	if s.txn.Root() != sliceWriterAt(t, w, first+4000).txn.Root() {
		t.Error("the state restored after a period ends is not the one that the changes lead to")
	}
}

func TestChangesAreSignedValidAndTrulySealed(t *testing.T) {
	w := testWorld(t, Options{Changes: 8000, Seed: 7})
	s, txn := sliceWriterAt(t, w, 0), w.founded.Begin()
	must(t, s.fillChunk(0, w.plot.forgery.at.index()))
	for index := len(w.founding); index < len(s.entries); index++ {
		if root, ok := entry.ParseSeal(s.entries[index]); ok {
			if root != txn.Root() {
				t.Fatalf("seal %d is not the root of the state", index)
			}
			continue
		}
		c, err := entry.ParseChange(s.entries[index])
		must(t, err)
		act := rules.NewAct(uint64(index), c.ID(), c, func(i int) bool { return sig.Verify(c.Signatures[i].Key, c.ID(), c.Signatures[i].Value) })
		bad, planted := len(act.Signers) != len(c.Signatures), s.out.Spoiled.Find(uint64(index)) != nil
		if bad != planted {
			t.Fatalf("entry %d has a bad signature: %t; one was planted there: %t", index, bad, planted)
		}
		if bad {
			continue
		}
		// A leader would also refuse two keys' edits of one record in one batch.
		if refusal, ok := errors.AsType[*rules.Refusal](rules.Admit(txn, act, endOfHistory)); ok && refusal.Code != rules.RefusedConflict {
			t.Fatalf("a leader would refuse entry %d (%s): %v", index, c.Op, refusal)
		}
		must(t, applyClean(txn, act))
	}
}

func TestStampsComeFromAClockAndACheckpointThatLags(t *testing.T) {
	w := testWorld(t, Options{Changes: 8000, Seed: 7})
	s := sliceWriterAt(t, w, 0)
	must(t, s.fillChunk(0, w.end.size))
	checkpoints, lagging := []uint64{}, 0
	for index, e := range s.entries {
		if _, ok := entry.ParseSeal(e); ok {
			checkpoints = append(checkpoints, uint64(index)+1)
		}
		c, err := entry.ParseChange(e)
		if err != nil {
			continue
		}
		if !slices.Contains(checkpoints, c.Stamp.Seen) {
			t.Fatalf("entry %d has seen %d entries, which is no checkpoint before it", index, c.Stamp.Seen)
		}
		if c.Stamp.Seen != checkpoints[len(checkpoints)-1] {
			lagging++
		}
		if off := time.UnixMicro(int64(c.Stamp.Seq)).Sub(w.sealTime(uint64(len(checkpoints)))); off.Abs() > 2*time.Minute {
			t.Fatalf("the clock in entry %d is %v from its batch's time", index, off)
		}
	}
	if lagging < 2000 || len(s.out.Spoiled) < 4 {
		t.Errorf("only %d changes lag, and %d have bad signatures", lagging, len(s.out.Spoiled))
	}
}

func TestStandardHistoryKeepsItsProportions(t *testing.T) {
	const changes = 6_000_000
	w := testWorld(t, Options{Changes: changes, Seed: 1})
	s := &prepass{planner: newPlanner(w)}
	s.advance(w.end.size)
	c := takeCensus(s)
	length, families := 0, map[number.Family]bool{}
	for n := range uint64(10_000) {
		length += len(w.words.text(n))
	}
	for _, b := range w.layout.blocks {
		families[b.Family] = true
	}
	for _, row := range []struct {
		what           string
		got, low, high float64
	}{
		{"changes a batch", changes / float64(c.Seals), 5, 6},
		{"changes a second", changes / endOfHistory.Sub(w.sealTime(0)).Seconds(), 3, 3.3},
		{"changes a record", changes / float64(c.Records), 145, 155},
		{"holders", float64(c.Holders), 1000, 1000},
		{"share of edits", float64(c.Edits) / changes, 0.89, 0.91},
		{"share of creates and deletes", float64(c.CreatesDeletes) / changes, 0.075, 0.085},
		{"share of holder changes", float64(c.HolderChanges) / changes, 0.009, 0.011},
		{"share of transfers", float64(c.Transfers) / changes, 0.009, 0.011},
		{"records of the median holder", float64(c.MedianRecords), 2, 2},
		{"share of the top 1%", c.TopPercentShare, 0.81, 0.85},
		{"bytes a value", float64(length) / 10_000, 29, 34},
		{"families", float64(len(families)), 3, 3},
		{"transfers on the forged contact", float64(c.ForgedTransfers), 5000, 5000},
	} {
		if row.got < row.low || row.got > row.high {
			t.Errorf("%s: %g, not %g to %g", row.what, row.got, row.low, row.high)
		}
	}
}

func TestSlicesCoverTheLogOnce(t *testing.T) {
	for _, size := range []uint64{2370, 1 << 20, 7_053_358, 705_000_000} {
		for _, workers := range []int{1, 2, 5, 32} {
			at := uint64(0)
			for _, s := range cutSlices(0, size, workers) {
				if s.first != at || s.end <= at {
					t.Fatalf("%d entries, %d workers: slice %d to %d follows %d", size, workers, s.first, s.end, at)
				}
				at = s.end
			}
			if at != size {
				t.Errorf("%d entries, %d workers: the slices end at %d", size, workers, at)
			}
		}
	}
}

func TestComparisonMissesNoKindOfWrongVerdict(t *testing.T) {
	planted := verdict.List{
		{Index: 5, Class: verdict.Unauthorized, Fault: rules.NoAuthority},
		{Index: 9, Class: verdict.Dependent, Fault: rules.NotHeld, ReliedOn: []uint64{5}},
	}
	if wrong := CompareVerdicts(planted, planted); len(wrong) > 0 {
		t.Errorf("equal lists differ: %v", wrong)
	}
	for name, spoil := range map[string]func(l verdict.List) verdict.List{
		"missing":  func(l verdict.List) verdict.List { return l[:1] },
		"extra":    func(l verdict.List) verdict.List { return append(l, verdict.Verdict{Index: 11}) },
		"repeated": func(l verdict.List) verdict.List { return append(l, l[1]) },
		"class":    func(l verdict.List) verdict.List { l[1].Class = verdict.Voided; return l },
		"link":     func(l verdict.List) verdict.List { l[1].ReliedOn = []uint64{4}; return l },
		"partly":   func(l verdict.List) verdict.List { l[1].Skipped = []number.Range{number.IPv4.All()}; return l },
	} {
		if wrong := CompareVerdicts(planted, spoil(slices.Clone(planted))); len(wrong) != 1 {
			t.Errorf("%s: got %q", name, wrong)
		}
	}
}

func TestGenerateRefusesWhatItCannotDoAndTouchesNothing(t *testing.T) {
	dir := t.TempDir()
	theirs := filepath.Join(dir, "trust")
	must(t, os.WriteFile(theirs, []byte("somebody's"), 0o644))
	for want, o := range map[string]Options{
		"choose an empty directory": {Changes: MinChanges},
		"ask for 2000 to":           {Changes: 10},
		"use one of standard":       {Changes: MinChanges, Attack: "nonesuch"},
		"ask for 1 to 10":           {Changes: MinChanges, RecordFactor: 11},
	} {
		if _, err := Generate(t.Context(), Dir(dir), o, progress.New(io.Discard)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", o, err, want)
		}
	}
	if _, err := os.Stat(theirs); err != nil {
		t.Error(err)
	}
}
