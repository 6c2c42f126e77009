package replay

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/rules"
)

// AtEveryChunk gives keep each stopover as a disk would return it.
func AtEveryChunk(t *testing.T, keep func(Stopover)) *Stopovers {
	dir := t.TempDir()
	reload := func(r *Result) *Result {
		if r == nil {
			return nil
		}
		var file bytes.Buffer
		_, save, err := r.SaveIndexed(dir)
		if err != nil || save(&file) != nil {
			panic("a stopover cannot be saved")
		}
		return must(LoadInto(io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), dir))
	}
	return &Stopovers{
		Dir: dir, everyChunk: true,
		Until: func(Gaps) uint64 { return math.MaxUint64 },
		Keep:  func(s Stopover) { keep(Stopover{reload(s.Result), reload(s.Second)}) },
	}
}

// A replay that loaded the true state would count less in each of these.
func TestASecondReplayCountsTheSameAfterAStopover(t *testing.T) {
	there, back := "a+b transfer alpha beta 10.0.0.0/16 keep\n", "a+b transfer beta alpha 10.0.0.0/16 keep\n"
	sales, pass := eachAddress("a+b transfer alpha beta", 100, 2), fmt.Sprintf("\npass %d\n", ChunkSize)
	for name, lines := range map[string]string{
		"titles that the holdings have joined": sales + back + there + back + pass + there + back,
		"cuts that were put off":               "a create alpha 10.0.0.0/16" + largeFields + "\n" + sales + pass + "a edit alpha 10.0.0.0/16 descr=x",
		"what was counted before":              sales + "times 5 a create alpha 10.0.0.0/16 descr=wide" + pass + "a set alpha descr=x",
	} {
		ruled, unruled := ruledOver(t, wholeBlock, lines)
		want := must(unruled.WithoutRuling(t.Context(), ample))
		var stops []Stopover
		ruled.Second, ruled.Stopovers = &ample, AtEveryChunk(t, func(s Stopover) { stops = append(stops, s) })
		must(ruled.Replay(t.Context()))
		ruled.Stopovers = nil
		if len(stops) != 3 || want.judgingCost == (Cost{}) {
			t.Fatalf("%s: %d stopovers, and a cost of %+v", name, len(stops), want.judgingCost)
		}
		for _, stop := range stops {
			ruled.From, ruled.Stopover = stop.Result, stop
			fork := must(ruled.Replay(t.Context())).TakeFork()
			if fork == nil || !CountedAlike(must(fork.within(ample)), want) {
				t.Errorf("%s: from entry %d it has no second replay, or counts otherwise", name, stop.Result.Size)
			}
		}
	}
}

func TestAPauseThatIsTooEarlyForAStopoverLosesNoVerdict(t *testing.T) {
	ruled, _ := ruledOver(t, wholeBlock, fmt.Sprintf("b create alpha 10.0.0.0/16 descr=x\npass %d\nb create alpha 10.0.0.0/17 descr=y", ChunkSize))
	want := must(ruled.Replay(t.Context()))
	ruled.Stopovers = AtEveryChunk(t, func(Stopover) { t.Error("a short replay made a stopover") })
	ruled.Stopovers.Every = time.Hour
	if got := must(ruled.Replay(t.Context())); got.Ledger.Root() != want.Ledger.Root() || got.State.Root() != want.State.Root() || want.Ledger.Len() < 2 {
		t.Errorf("it has %d verdicts, and with no pause %d", got.Ledger.Len(), want.Ledger.Len())
	}
}

func TestAStopoverOutlastsTheSecondReplay(t *testing.T) {
	ruled, _ := ruledOver(t, eachAddress("registrar+a transfer pool alpha", 100, 2), "times 100 a create alpha 10.0.0.0/16 descr=wide")
	want := must(ruled.Replay(t.Context()))
	var last Stopover
	ruled.Second, ruled.Stopovers = &Cost{Reads: 1000, Bytes: 100 << 10}, AtEveryChunk(t, func(s Stopover) { last = s })
	must(ruled.Replay(t.Context()))
	ruled.From, ruled.Stopover = last.Result, last
	got := must(ruled.Replay(t.Context()))
	if last.Result.Size != 2*ChunkSize || last.Second != nil || got.TakeFork() != nil || got.State.Root() != want.State.Root() || got.Ledger.Root() != want.Ledger.Root() {
		t.Errorf("the last is at entry %d, and has a second replay: %t", last.Result.Size, last.Second != nil)
	}
}

// A wide ruling's replay was stopped early, and the ruling has since been narrowed.
func TestAnEarlyStopoverDoesNotHideALaterWaypoint(t *testing.T) {
	s := parseScript(t, twoHolders+fmt.Sprintf("pass %d\nearly: a set alpha descr=x\npass %d\nlate: a set alpha descr=y", 2*ChunkSize, 2*ChunkSize))
	job, kept, stops := s.job(s.size()), keptWaypoints{}, map[uint64]Stopover{}
	job.KeepWaypoint, job.Stopovers = kept.keep, AtEveryChunk(t, func(s Stopover) { stops[s.Result.Size] = s })
	audited := must(job.Replay(t.Context()))
	for label, from := range map[string]uint64{"early": ChunkSize, "late": 3 * ChunkSize} {
		job = s.job(s.size())
		job.Pending.Void = []rules.Void{{Index: s.labels[label], ID: s.change(label).ID()}}
		job.From, job.Waypoints, job.Stopover = audited, kept, stops[ChunkSize]
		var read atomic.Uint64
		newReader := job.NewReader
		job.NewReader = func() Reader {
			return func(ctx context.Context, first, count uint64) ([][]byte, error) {
				read.Add(count)
				return newReader()(ctx, first, count)
			}
		}
		if got := must(job.Replay(t.Context())); got.Ledger.Len() != 1 || read.Load() != s.size()-from {
			t.Errorf("voiding the %s change gives %d verdicts, and reads from entry %d where %d would do", label, got.Ledger.Len(), s.size()-read.Load(), from)
		}
	}
}

// Never write these files again. They are the first of the cases above, as 0.18.0 saved it.
func TestAReplayGoesOnFromAReleasesStopover(t *testing.T) {
	there, back := "a+b transfer alpha beta 10.0.0.0/16 keep\n", "a+b transfer beta alpha 10.0.0.0/16 keep\n"
	ruled, unruled := ruledOver(t, wholeBlock, eachAddress("a+b transfer alpha beta", 100, 2)+back+there+back+fmt.Sprintf("\npass %d\n", ChunkSize)+there+back)
	want, wantUnruled := must(ruled.Replay(t.Context())), must(unruled.WithoutRuling(t.Context(), ample))
	load := func(name string) *Result {
		file := must(os.ReadFile("testdata/stopover-0.18.0/" + name))
		return must(LoadInto(io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))), t.TempDir()))
	}
	stop, newReader := Stopover{load("ruled"), load("unruled")}, ruled.NewReader
	ruled.Second, ruled.From, ruled.Stopover = &ample, stop.Result, stop
	ruled.NewReader = func() Reader {
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			if first < stop.Result.Size {
				t.Errorf("it reads entry %d again", first)
			}
			return newReader()(ctx, first, count)
		}
	}
	got := must(ruled.Replay(t.Context()))
	if got.State.Root() != want.State.Root() || got.Ledger.Root() != want.Ledger.Root() {
		t.Error("the result under the ruling is wrong")
	}
	if fork := got.TakeFork(); fork == nil || !CountedAlike(must(fork.within(ample)), wantUnruled) {
		t.Error("it has no second replay, or counts otherwise")
	}
}
