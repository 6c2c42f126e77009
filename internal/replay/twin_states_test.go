package replay_test

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/state"
)

// Each of these has entries in at least three chunks, so that the tables lie over a state, change it, and then fork.
var forkedHistories = map[string]func(seed uint64) *history{
	"busy": shortHistory,
	"expiring": func(seed uint64) *history {
		h := shortHistory(seed)
		h.log.size += rules.Window
		return inChunks(h, (*history).step, 20, 500)
	},
	"facts": func(seed uint64) *history { // whose imported facts are soon sold
		return inChunks(newHistoryOfFacts(seed), (*history).stateFacts, 3, 3, 3, 200)
	},
	"sets": func(seed uint64) *history {
		return inChunks(newHistoryOfSets(seed, rules.SetsVersion), func(h *history) { h.runSets(1) }, 500, 500, 100, 20)
	},
	"market": func(seed uint64) *history {
		m := newMarket(seed)
		return inChunks(m.history, func(*history) { m.run(1) }, 500, 100, 100, 20)
	},
}

// inChunks takes so many steps in each further chunk. A few leave most records in the base.
func inChunks(h *history, step func(*history), steps ...int) *history {
	for _, count := range steps {
		for range count {
			step(h)
		}
		h.log.size += replay.ChunkSize - h.log.size%replay.ChunkSize
		h.log.append(filler)
	}
	return h
}

func TestAStateThatIsLaidOverItsTwinIsTheOneThatIsBuilt(t *testing.T) {
	testenv.Slow(t)
	var unbuilt atomic.Int32
	t.Cleanup(func() {
		if !t.Failed() && unbuilt.Load() == 0 {
			t.Error("no ruling that changes the state was replayed without building one")
		}
	})
	for _, name := range slices.Sorted(maps.Keys(forkedHistories)) {
		for seed := range max(1, *histories/8) {
			t.Run(fmt.Sprintf("%s/%d", name, seed), func(t *testing.T) {
				t.Parallel()
				unbuilt.Add(compareEveryFork(t, forkedHistories[name](seed)))
			})
		}
	}
}

// compareEveryFork returns how many of the ways gave another state than that without the ruling, and built none.
func compareEveryFork(t *testing.T, h *history) (unbuilt int32) {
	unruled, ruled := h.job(), h.job()
	for ruled.Pending.Reach() >= ruled.Size || ruled.Pending.Reach() < 2*replay.ChunkSize {
		ruled.Pending = h.ruling()
	}
	unruled.CountFrom = ruled.Pending.Reach()
	before := ruled.EndingAt((unruled.CountFrom/replay.ChunkSize - pick[uint64](h.dice, 0, 1, 1, 1)) * replay.ChunkSize)
	if before.Pending = (rules.Ruling{}); len(before.Epochs) < len(ruled.Epochs) {
		before.Earlier = nil
	}
	ruled.From, ruled.Fallback = must(unruled.Replay(t.Context())).OnlySignatures(), must(before.Replay(t.Context()))
	ruled.Shards, unruled.Shards, unruled.Prior = 2, 2, ruled.Prior
	want, plain := must(ruled.Replay(t.Context())), must(unruled.Replay(t.Context()))
	counted := must(unruled.WithoutRuling(t.Context(), anyCost))

	for way := range 8 {
		keepsBase, reloadsFork, isKnown, isFew := way&1 != 0, way&2 != 0, way&4 != 0, !h.oneIn(4)
		most, built := map[bool]int64{true: 1 << 30, false: 1}[isFew], 0
		job := replay.Forking(ruled, keepsBase, reloadsFork, most)
		job.Second, job.Shards = &anyCost, 1+h.IntN(3)
		job.Building = func(*state.Preview) { built++ }
		if isKnown {
			job.Unruled = func() *replay.Result { return plain }
		} else if h.oneIn(2) { // which must be passed over
			job.Unruled = func() *replay.Result { return pick(h.dice, want, ruled.Fallback, nil) }
		}
		var sealed []replay.CheckedSeals
		if h.oneIn(3) {
			alone := job
			alone.Second, alone.Building, alone.SealsOnTheWay = nil, nil, []rules.Stretch{{First: before.Size, End: unruled.CountFrom}}
			job.SealsOnTheWay, sealed = alone.SealsOnTheWay, must(alone.Replay(t.Context())).Sealed
		}
		got := must(job.Replay(t.Context()))
		if !sameOutcome(got, want) || !reflect.DeepEqual(got.Sealed, sealed) {
			t.Errorf("way %d: the result under the ruling is wrong, or has the seals %v and not %v", way, got.Sealed, sealed)
		}
		fork := got.TakeFork()
		if fork == nil {
			continue
		}
		second := must(replay.Job{CountFrom: unruled.CountFrom, Fork: fork}.WithoutRuling(t.Context(), anyCost))
		if !sameOutcome(second, plain) || replay.JudgingCostOf(second) != replay.JudgingCostOf(counted) {
			t.Errorf("way %d: the result without the ruling is wrong, or counts %+v and not %+v", way, replay.JudgingCostOf(second), replay.JudgingCostOf(counted))
		}
		if !keepsBase && !reloadsFork && !replay.CountedAlike(second, counted) {
			t.Errorf("way %d: its state costs %+v and not %+v, or a later replay would count otherwise", way, replay.CostOf(second), replay.CostOf(counted))
		}
		if built == 0 && got.State.Root() != plain.State.Root() {
			unbuilt++
		}
	}
	return unbuilt
}
