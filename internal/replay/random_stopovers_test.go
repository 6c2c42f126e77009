package replay_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestAReplayThatIsKilledAgainAndAgainGivesWhatAnUnbrokenOneDoes(t *testing.T) {
	testenv.Slow(t)
	var seen struct{ second, revived, holes atomic.Int32 }
	t.Cleanup(func() {
		if !t.Failed() && seen.second.Load()*seen.revived.Load()*seen.holes.Load() == 0 {
			t.Errorf("%d histories went on with a second replay, %d had a revived change, and %d a hole", seen.second.Load(), seen.revived.Load(), seen.holes.Load())
		}
	})
	for _, name := range slices.Sorted(maps.Keys(forkedHistories)) {
		for seed := range max(2, *histories/8) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				h := forkedHistories[name](seed)
				if h.oneIn(2) {
					h.loseEntries()
					seen.holes.Add(1)
				}
				var draft rules.Ruling
				for draft.Reach() >= h.log.size {
					draft = h.ruling()
				}
				inChunks(h, (*history).step, 100, 100)
				ruled, unruled := h.job(), h.job()
				ruled.Pending, ruled.Second, unruled.CountFrom = draft, &anyCost, draft.Reach()
				want, wantUnruled := must(ruled.Replay(t.Context())), must(unruled.WithoutRuling(t.Context(), anyCost))

				got, withSecond := replayKilled(t, h, ruled)
				if !sameOutcome(got, want) || !slices.Equal(got.Gaps, want.Gaps) || got.Changes != want.Changes {
					t.Error("the result under the ruling is wrong")
				}
				fork := got.TakeFork()
				if (fork == nil) != (want.TakeFork() == nil) {
					t.Fatalf("it has a replay without the ruling: %t, unlike an unbroken one", fork != nil)
				}
				if fork == nil {
					return
				}
				second := must(replay.Job{CountFrom: unruled.CountFrom, Fork: fork}.WithoutRuling(t.Context(), anyCost))
				if !sameOutcome(second, wantUnruled) || replay.JudgingCostOf(second) != replay.JudgingCostOf(wantUnruled) {
					t.Errorf("the result without the ruling is wrong, or counts %+v and not %+v", replay.JudgingCostOf(second), replay.JudgingCostOf(wantUnruled))
				}
				if withSecond {
					seen.second.Add(1)
					seen.revived.Add(revivedIn(got, second))
				}
			})
		}
	}
}

// replayKilled kills each replay at a random place, and starts the next from the last stopover, on another kind of machine.
func replayKilled(t *testing.T, h *history, job replay.Job) (_ *replay.Result, withSecond bool) {
	var last replay.Stopover
	for stuck := uint64(0); ; {
		ctx, kill := context.WithCancel(t.Context())
		try := replay.Forking(job, h.oneIn(3), h.oneIn(3), pick[int64](h.dice, 1, 1<<30))
		try.Shards, try.Workers = 1+h.IntN(3), 1+h.IntN(3)
		if h.oneIn(4) { // The states then share a reference file.
			try = replay.InRoom(try, 1)
		}
		var from uint64
		if last.Result != nil {
			try.From, try.Stopover, from = last.Result, last, last.Result.Size
			try.NewReader, withSecond = readingOnlyFrom(from, try.NewReader), withSecond || last.Second != nil
		}
		// That is either in the replay or while it stops over. A swollen state gives no stopover, and so needs a longer run.
		killAt, inStopover := from+1+h.Uint64N((3+stuck)*replay.ChunkSize), h.oneIn(2)
		try.Progress = func(done uint64) {
			if !inStopover && done >= killAt {
				kill()
			}
		}
		try.Stopovers = replay.AtEveryChunk(t, func(s replay.Stopover) {
			if inStopover && s.Result.Size >= killAt {
				kill()
			} else {
				last = s
			}
		})
		result, err := try.Replay(ctx)
		wasKilled := ctx.Err() != nil
		if kill(); err == nil {
			return result, withSecond
		}
		if !wasKilled {
			t.Fatalf("from entry %d: %v", from, err)
		}
		if last.Result == nil || last.Result.Size == from {
			stuck += 1 + stuck/2
		}
	}
}

// revivedIn counts the changes that have a verdict only without the ruling.
func revivedIn(ruled, unruled *replay.Result) (count int32) {
	verdicts := ruled.Ledger.Finder()
	for line := range unruled.Ledger.Lines(0) {
		if line.Fault != rules.None && verdicts.Find(line.Index) == nil {
			count++
		}
	}
	return count
}
