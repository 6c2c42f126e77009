package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// CostOf and WithRoom are for the tests on random histories.
func CostOf(r *Result) Cost { return r.cost }

func JudgingCostOf(r *Result) Cost { return r.judgingCost }

// CountedAlike reports whether two results of WithoutRuling agree in all that a later one goes by.
func CountedAlike(a, b *Result) bool {
	if a.Ledger.Root() != b.Ledger.Root() || a.judgingCost != b.judgingCost || !slices.Equal(a.count.titleStarts, b.count.titleStarts) {
		return false
	}
	if a.State == nil || b.State == nil {
		return a.State == b.State
	}
	return a.State.Root() == b.State.Root() && a.cost == b.cost && a.count.largestUncut == b.count.largestUncut
}

func WithRoom(d *Doubts, room int) *Doubts {
	d.room = room
	return d
}

const scattered = 1000

var ample = Cost{Reads: 1 << 30, Bytes: 1 << 30}

// wideChanges are lines that each cut across all the scattered holdings.
var wideChanges = map[string]string{
	"sales":   strings.Repeat("a+b transfer alpha beta 10.0.0.0/16\na+b transfer beta alpha 10.0.0.0/16\n", 500),
	"records": "times 2000 a create alpha 10.0.0.0/16 descr=wide",
}

func scatteredThen(t *testing.T, line string) *script {
	return parseScript(t, twoHolders+eachAddress("registrar+a transfer pool alpha", scattered, 2)+line)
}

func TestWideChangesStopAReplayAtItsAllowance(t *testing.T) {
	testenv.Slow(t)
	for name, line := range wideChanges {
		for _, allowance := range []Cost{{Reads: 10 * scattered, Bytes: ample.Bytes}, {Reads: ample.Reads, Bytes: 1 << 20}} {
			s := scatteredThen(t, line)
			var err error
			cost := allocatedBy(func() { _, err = s.job(s.size()).WithoutRuling(t.Context(), allowance) })
			if !errors.Is(err, ErrTooWide) || cost > 64<<20 {
				t.Errorf("%s within %+v: it allocates %d MiB, and ends with %v", name, allowance, cost>>20, err)
			}
		}
	}
}

// Each of these has an outcome of few ranges, and only the clock used to stop it.
func TestWorkThatNoOutcomeShowsIsCounted(t *testing.T) {
	adjacent := eachAddress("registrar+a transfer pool alpha", scattered, 1)
	manyFields := ""
	for i := range 8 {
		manyFields += fmt.Sprintf("a set alpha f%d=%s\n", i, strings.Repeat("x", 8000))
	}
	for name, lines := range map[string]string{
		"sales of another's holdings":    adjacent + "times 100 a+b transfer beta alpha 10.0.0.0/16",
		"records over adjacent holdings": adjacent + "times 100 a create alpha 10.0.0.0/23 descr=wide",
		"sales that keep assignments":    adjacent + strings.Repeat("a+b transfer alpha beta 10.0.0.0/23 keep\na+b transfer beta alpha 10.0.0.0/23 keep\n", 50),
		"edits of a large holder":        manyFields + "times 100 a set alpha name=x",
	} {
		s := parseScript(t, twoHolders+lines)
		if _, err := s.job(s.size()).WithoutRuling(t.Context(), Cost{Reads: 10 * scattered, Bytes: ample.Bytes}); !errors.Is(err, ErrTooWide) {
			t.Errorf("%s: it ends with %v", name, err)
		}
	}
}

// The new records fill each shard's table at other times, while the large ones wait for their cuts.
func TestWideChangesCostTheSameInAnyShards(t *testing.T) {
	lines := wholeBlock + "registrar+a transfer pool alpha 10.1.0.0/16\n"
	for i := range 8 {
		lines += fmt.Sprintf("a create alpha 10.0.0.0-10.0.255.%d%s\n", i, largeFields)
	}
	lines += eachAddress("a+b transfer alpha beta", 40, 2) + strings.ReplaceAll(eachAddress("a create alpha", 2000, 1), " 10.0.", " 10.1.")
	s := parseScript(t, twoHolders+lines+"a edit alpha 10.0.0.0-10.0.255.0 descr=x\na+b transfer alpha beta 10.0.0.0/24 keep\na+b transfer beta alpha 10.0.0.0/24 keep")
	costs := map[Cost]bool{}
	job := s.job(s.size())
	for _, job.Shards = range []int{1, 2, 7} {
		costs[must(job.WithoutRuling(t.Context(), ample)).cost] = true
	}
	if len(costs) != 1 || costs[Cost{}] {
		t.Errorf("it counts %v", costs)
	}
}

func TestNarrowChangesSpendNoAllowance(t *testing.T) {
	s := scatteredThen(t, "times 100 a+b transfer alpha beta 10.0.0.0/30\ntimes 100 a create alpha 10.0.1.0/32"+largeFields)
	if r, err := s.job(s.size()).WithoutRuling(t.Context(), Cost{}); err != nil || r.State == nil {
		t.Errorf("it ends with %v, or has no state", err)
	}
}

func TestWideChangesBeforeTheCountedOnesSpendNoAllowance(t *testing.T) {
	s := scatteredThen(t, "times 10 a create alpha 10.0.0.0/16 descr=wide\na+b transfer alpha beta 10.0.0.0/16")
	job := s.job(s.size())
	job.CountFrom = s.size()
	if _, err := job.WithoutRuling(t.Context(), Cost{}); err != nil {
		t.Error(err)
	}
}

func TestAShortTailIsCountedToo(t *testing.T) {
	s := scatteredThen(t, "times 10 a create alpha 10.0.0.0/16 descr=wide")
	job := s.job(s.size())
	job.From = s.run(s.job(s.size() - 10))
	if _, err := job.WithoutRuling(t.Context(), Cost{Reads: scattered, Bytes: ample.Bytes}); !errors.Is(err, ErrTooWide) {
		t.Errorf("it ends with %v", err)
	}
}

func TestJudgingAuthorityReadsNoHolding(t *testing.T) {
	for name, line := range wideChanges {
		s := scatteredThen(t, line)
		if ledger, err := s.job(s.size()).JudgeAuthority(t.Context(), Cost{}); err != nil || ledger.Len() > 0 {
			t.Errorf("%s: it ends with %v, or has verdicts", name, err)
		}
	}
}

func TestACancelledReplayStopsWithinAChunk(t *testing.T) {
	for name, line := range wideChanges {
		s := scatteredThen(t, line)
		ctx, cancel := context.WithCancel(t.Context())
		job := s.job(s.size())
		job.Progress = func(done uint64) {
			if done > 0 {
				cancel()
			}
		}
		var err error
		cost := allocatedBy(func() { _, err = job.Replay(ctx) })
		cancel()
		if !errors.Is(err, context.Canceled) || cost > 64<<20 {
			t.Errorf("%s: it allocates %d MiB, and ends with %v", name, cost>>20, err)
		}
	}
}

var largeFields = " remarks=" + strings.Repeat("x", 7900)

const wholeBlock = "registrar+a transfer pool alpha 10.0.0.0/16\n"

// Each piece of a record has its own copy of the fields.
func TestOneRecordOfManyLargePiecesStopsAReplayBeforeItIsMade(t *testing.T) {
	testenv.Slow(t)
	const pieces = 10000
	create, edit := "a create alpha 10.0.0.0/16", "a edit alpha 10.0.0.0/16"
	for name, lines := range map[string]string{
		"cut":                 wholeBlock + create + largeFields + "\n" + eachAddress("a+b transfer alpha beta", pieces, 2) + edit + " descr=x",
		"written":             eachAddress("registrar+a transfer pool alpha", pieces, 2) + create + largeFields,
		"split by an edit":    wholeBlock + create + largeFields + "\n" + strings.ReplaceAll(eachAddress("a+b transfer alpha beta", pieces, 2), "\n", " keep\n") + edit + " descr=x",
		"edited in its parts": wholeBlock + create + " descr=x\n" + eachAddress("a+b transfer alpha beta", pieces, 2) + edit + largeFields,
	} {
		s := parseScript(t, twoHolders+lines)
		if _, err := s.job(s.size()).WithoutRuling(t.Context(), ample); !errors.Is(err, ErrTooWide) {
			t.Errorf("%s: it ends with %v", name, err)
		}
	}
}

// The cuts are put off until the state is built, where these take 800 MB.
func TestAReplayKeepsItsVerdictsAndStopsCuttingRecordsAtItsAllowance(t *testing.T) {
	lines := wholeBlock
	for i := range 200 {
		lines += fmt.Sprintf("a create alpha 10.0.0.0-10.0.255.%d%s\n", i, largeFields)
	}
	s := parseScript(t, twoHolders+lines+eachAddress("a+b transfer alpha beta", 500, 2)+"b set alpha name=forged")
	job := s.job(s.size())
	job.Shards, job.Workers = 1, 1
	var r *Result
	cost := allocatedBy(func() { r = must(job.WithoutRuling(t.Context(), Cost{Reads: ample.Reads, Bytes: 32 << 20})) })
	if r.State != nil || r.Ledger.Len() != 1 || cost > 256<<20 {
		t.Errorf("it allocates %d MiB, gives %d verdicts, and has a state: %t", cost>>20, r.Ledger.Len(), r.State != nil)
	}
}

// A full table used to drop the sold record in some shards only, and each later title then counted as a copy in the others.
func TestADroppedRecordStopsAReplayInNoShards(t *testing.T) {
	const sales = 600
	record := "a create alpha 10.0.0.0/16" + strings.Repeat(" f%d="+strings.Repeat("x", 7900), 4)
	start := twoHolders + wholeBlock + "registrar+a transfer pool alpha 10.1.0.0/16\n" + fmt.Sprintf(record, 1, 2, 3, 4) +
		"\na+b transfer alpha beta 10.0.0.0/16\na+b transfer beta alpha 10.0.0.0/16\n" +
		strings.ReplaceAll(eachAddress("a create alpha", 900, 1), " 10.0.", " 10.1.") + eachAddress("a+b transfer alpha beta", sales, 2)
	for _, end := range []string{"", "a create alpha 10.0.0.0/16 descr=again"} {
		s := parseScript(t, start+end)
		costs := map[Cost]bool{}
		job := s.job(s.size())
		for _, job.Shards = range []int{1, 7} {
			r, err := job.WithoutRuling(t.Context(), ample)
			if err != nil || r.State == nil {
				t.Fatalf("in %d shards it ends with %v, or has no state", job.Shards, err)
			}
			costs[r.cost] = true
		}
		if len(costs) != 1 {
			t.Errorf("it counts %v", costs)
		}
	}
}

func TestAnExpiredRecordCostsTheSameInAnyShards(t *testing.T) {
	s := parseScript(t, twoHolders+wholeBlock+"registrar+a transfer pool alpha 10.1.0.0/16\n"+
		"a create alpha 10.0.0.0/16 descr=x\na delete alpha 10.0.0.0/16\n"+eachAddress("a+b transfer alpha beta", 100, 2))
	s.log = append(s.log, make([][]byte, rules.Window+2*ChunkSize)...)
	for line := range strings.Lines(strings.ReplaceAll(eachAddress("a create alpha", 900, 1), " 10.0.", " 10.1.")) {
		s.step(strings.Fields(line))
	}
	job := s.job(s.size())
	job.Shards = 1
	one := must(job.WithoutRuling(t.Context(), ample))
	job.Shards = 7
	if seven := must(job.WithoutRuling(t.Context(), ample)); seven.cost != one.cost {
		t.Errorf("it counts %+v in one shard, and %+v in seven", one.cost, seven.cost)
	}
}

func TestRecordsOnDiskCostTheSameAsInMemory(t *testing.T) {
	before := wholeBlock + "a create alpha 10.0.0.0/16" + largeFields + "\na create alpha 10.0.0.0/17" + largeFields + "\n"
	_, job := ruledOver(t, before, "a edit alpha 10.0.0.0/16 descr=x\n"+eachAddress("a+b transfer alpha beta", 50, 2)+"a create alpha 10.0.0.0/8 descr=wide")
	want := must(job.WithoutRuling(t.Context(), ample))
	job.Scratch = t.TempDir()
	got := must(InRoom(InPieces(job, 2000), 1).WithoutRuling(t.Context(), ample))
	if got.cost != want.cost || got.judgingCost != want.judgingCost || want.cost == want.judgingCost || got.State.Root() != want.State.Root() {
		t.Errorf("it counts %+v and %+v, not %+v and %+v, or the states differ", got.judgingCost, got.cost, want.judgingCost, want.cost)
	}
}

func TestEditsOfALargeHolderDoNotStopTheJudgingOfAuthority(t *testing.T) {
	lines := twoHolders
	for i := range 8 {
		lines += fmt.Sprintf("a set alpha f%d=%s\n", i, strings.Repeat("x", 8000))
	}
	s := parseScript(t, lines+"times 100 a set alpha name=x\nb set alpha name=forged")
	if ledger, err := s.job(s.size()).JudgeAuthority(t.Context(), Cost{}); err != nil || ledger.Len() != 1 {
		t.Errorf("it ends with %v, or has not just the forgery's verdict", err)
	}
}

// ruledOver voids a first change, which lies in the log's second chunk, and has the lines follow it.
func ruledOver(t *testing.T, before, lines string) (ruled, unruled Job) {
	s := parseScript(t, twoHolders+before+fmt.Sprintf("pass %d\nfirst: a details alpha a\n%s\nstolen a first\npass %[1]d", ChunkSize, lines))
	ruled, unruled = s.job(s.size()), s.job(s.size())
	ruled.Pending, unruled.CountFrom = s.ruling, s.labels["first"]
	return ruled, unruled
}

func TestBothReplaysShareOneReadingOfTheLog(t *testing.T) {
	ruled, _ := ruledOver(t, "", "a set alpha descr=x")
	var read atomic.Uint64
	newReader := ruled.NewReader
	ruled.Second, ruled.NewReader = &ample, func() Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			read.Add(count)
			return newReader()(ctx, first, count)
		}
	}
	shown := 0
	ruled.Building = func(*state.Preview) { shown++ }
	first := must(ruled.Replay(t.Context()))
	ruled.Pending, ruled.CountFrom, ruled.Fork = rules.Ruling{}, ruled.Pending.Reach(), first.TakeFork()
	second := must(ruled.WithoutRuling(t.Context(), ample))
	if read.Load() != ruled.Size || first.Ledger.Len() != 2 || second.Ledger.Len() != 0 || shown != 1 {
		t.Errorf("it reads %d entries of %d, gives %d and %d verdicts, and shows %d states", read.Load(), ruled.Size, first.Ledger.Len(), second.Ledger.Len(), shown)
	}
}

func TestAForkGivesUpExactlyWhereAReplayOfItsOwnDoes(t *testing.T) {
	before := wholeBlock + "a create alpha 10.0.0.0/16" + largeFields + "\n" + strings.ReplaceAll(eachAddress("registrar+a transfer pool alpha", 50, 2), " 10.0.", " 10.1.")
	ruled, unruled := ruledOver(t, before, "a create alpha 10.0.0.0/8 descr=wide\n"+eachAddress("a+b transfer alpha beta", 50, 2))
	whole := must(unruled.WithoutRuling(t.Context(), ample))
	judging, all := whole.judgingCost, whole.cost
	if judging.Reads == 0 || all.Bytes <= judging.Bytes {
		t.Fatalf("the verdicts cost %+v, and with the state %+v", judging, all)
	}
	for _, left := range []Cost{all, {Reads: all.Reads, Bytes: all.Bytes - 1}, judging, {Reads: judging.Reads - 1, Bytes: ample.Bytes}} {
		want, wantErr := unruled.WithoutRuling(t.Context(), left)
		for _, ruled.Second = range []*Cost{&ample, &left} {
			job := unruled
			job.Fork = must(ruled.Replay(t.Context())).TakeFork()
			got, err := job.WithoutRuling(t.Context(), left)
			if !errors.Is(err, wantErr) || err == nil && (got.State == nil) != (want.State == nil) {
				t.Errorf("within %+v of %+v it ends with %v and not %v, or differs in having a state", left, *ruled.Second, err, wantErr)
			}
		}
	}
}

func TestTheFirstReplayGoesOnWhenTheSecondEnds(t *testing.T) {
	for name, lines := range map[string]string{
		"wide changes": "times 100 a create alpha 10.0.0.0/16 descr=wide",
		"a flood":      "times 100 a set alpha descr=" + strings.Repeat("x", 2000),
	} {
		ruled, _ := ruledOver(t, eachAddress("registrar+a transfer pool alpha", 100, 2), lines)
		want := must(ruled.Replay(t.Context()))
		ruled.Second = &Cost{Reads: 1000, Bytes: 100 << 10}
		got := must(ruled.Replay(t.Context()))
		if fork := got.TakeFork(); fork != nil && fork.result != nil || got.State.Root() != want.State.Root() || got.Ledger.Root() != want.Ledger.Root() {
			t.Errorf("%s: the second replay finishes, or changes the first", name)
		}
	}
}
