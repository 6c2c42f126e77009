package replay_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
)

func TestSealsCheckedInBulkAreJudgedAsByThePlainRules(t *testing.T) {
	compareSeals(t, sealedHistory, *histories, false, 0)
}

func TestSealsCheckedOnWorkersAreJudgedAsByThePlainRules(t *testing.T) {
	testenv.Slow(t)
	compareSeals(t, sealedHistory, *histories/2+1, false, 2)
	t.Run("in little memory", func(t *testing.T) { compareSeals(t, sealedHistory, *histories/10+1, true, 2) })
}

func TestSealsCheckedInLittleMemoryAreJudgedAsByThePlainRules(t *testing.T) {
	testenv.Slow(t)
	compareSeals(t, sealedHistory, *histories/5+1, true, 0)
}

func TestSealsOverSetsAreJudgedAsByThePlainRules(t *testing.T) {
	testenv.Slow(t)
	for _, name := range []string{"set changes", "adoption"} {
		t.Run(name, func(t *testing.T) { compareSeals(t, generators[name], *histories/8, false, 0) })
		t.Run(name+" on workers", func(t *testing.T) { compareSeals(t, generators[name], *histories/12, false, 2) })
		t.Run(name+" in little memory", func(t *testing.T) { compareSeals(t, generators[name], *histories/12, true, 0) })
	}
}

func sealedHistory(seed uint64) *history {
	h := newHistory(1000 + seed)
	h.sealOdds = pick(h.dice, 1, 2, 6, 50)
	h.run(4000)
	h.calmChunks(1, 1000)
	if seed%2 == 1 { // until the first tombstones expire
		h.episode(rules.Window/replay.ChunkSize-3, 500)
		h.episode(0, 500)
	}
	h.episode(0, 1500)
	return h
}

func compareSeals(t *testing.T, generate func(seed uint64) *history, count uint64, fillsMemory bool, workers int) {
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := generate(seed)
			job := h.job()
			if seed%5 == 2 { // some chunks write too much for the tables
				job = replay.InRoom(job, pick[int64](h.dice, 3000, 100_000))
				// A check that goes in turns needs what CheckSeals asks for: no later ruling.
				if i := slices.IndexFunc(job.Epochs, func(e rules.Epoch) bool { return e.IsRecovery() }); i >= 0 {
					job.Size, job.Epochs, job.Earlier = job.Epochs[i].Index, job.Epochs[:i], nil
				}
			}
			h.log.sealsTruly = true
			replayPlainly(h.log, job)

			first := pick(h.dice, 0, h.Uint64N(4000))
			for _, e := range job.Epochs {
				if fillsMemory && e.IsRecovery() { // these turns are after the last ruling instead
					first = max(first, e.Index)
				}
			}
			var want replay.FalseSeals
			var spoiled []uint64
			for _, index := range h.log.sealed {
				if !h.oneIn(300) {
					continue
				}
				if h.log.set(index, filler); index >= first {
					spoiled = append(spoiled, index)
					want.Join(replay.FalseSeals{First: index, Last: index, Count: 1})
				}
			}
			if job.Earlier != nil {
				job.Certified = job.Earlier.Store()
			}
			job.Workers, job.Shards, job.Scratch = 1+h.IntN(4), pick(h.dice, 1, 2, 5), t.TempDir()
			switch seed % 3 {
			case 1:
				job.Stored = h.log.store(t)
			case 2:
				job = replay.InPieces(job, 20_000)
			}
			hasRoom := seed%5 != 2 && !fillsMemory
			if workers > 0 && hasRoom && seed%3 != 2 { // they leave a chunk in pieces to the coordinator
				job.Fleet = workertest.Strict(t, workers)
			} else if workers > 0 {
				job.Fleet = workertest.Start(t, workers).For(nil)
			}
			if fillsMemory {
				job.CountFrom = first
				if got, end, err := job.CheckSealsWithin(t.Context(), first, replay.Cost{Reads: 1 << 40, Bytes: 1 << 30}); err != nil || got != want || end < job.Size {
					t.Errorf("within an allowance it finds %+v up to entry %d, not %+v (%v)", got, end, want, err)
				}
				job = replay.InRoom(job, pick[int64](h.dice, 3000, 100_000, 1<<20))
			}
			if got, err := job.CheckSealsFrom(t.Context(), first); err != nil || got.False != want || got.End < job.Size {
				t.Errorf("from entry %d in %d shards it finds %+v, not %+v (%v)", first, job.Shards, got, want, err)
			}
			job.SealsOnTheWay, job.Certified = []rules.Stretch{{First: first, End: job.Size}}, nil
			compareOnTheWay(t, job, spoiled, hasRoom)
		})
	}
}

// compareOnTheWay is given the false seals in the job's one stretch, and whether the replay has room to check all of that.
func compareOnTheWay(t *testing.T, job replay.Job, spoiled []uint64, hasRoom bool) {
	result, err := job.Replay(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	asked := job.SealsOnTheWay[0]
	if hasRoom && 2*asked.First < asked.End && (len(result.Sealed) != 1 || !reflect.DeepEqual(result.Sealed[0].Stretch, asked)) {
		t.Errorf("on its way it checks %+v of %+v", result.Sealed, asked)
	}
	for _, got := range result.Sealed {
		var want replay.FalseSeals
		for _, index := range spoiled {
			if got.Contains(index) {
				want.Join(replay.FalseSeals{First: index, Last: index, Count: 1})
			}
		}
		if got.False != want {
			t.Errorf("on its way it finds %+v, not %+v", got, want)
		}
	}
}
