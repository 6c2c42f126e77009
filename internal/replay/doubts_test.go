package replay_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

var anyCost = replay.Cost{Reads: math.MaxInt64, Bytes: math.MaxInt64}

func shortHistory(seed uint64) *history {
	h := newHistory(seed)
	h.run(2000)
	h.episode(0, 1000)
	h.calmChunks(1, 500)
	h.run(h.log.size + 1000)
	return h
}

func TestEveryMachineCountsTheSameCost(t *testing.T) {
	for seed := range *histories / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			if seed%2 == 1 { // until the first tombstones expire
				h.episode(rules.Window/replay.ChunkSize, 1500)
			}
			job := h.job()
			job.CountFrom = pick[uint64](h.dice, 0, 2500)
			plain := must(replay.Run(t.Context(), job))
			want := replay.CostOf(must(replay.RunWithin(t.Context(), job, anyCost)))
			for _, job.Shards = range []int{1, 2, 7} {
				job.Workers = 1 + h.IntN(4)
				got := must(replay.RunWithin(t.Context(), job, anyCost))
				if replay.CostOf(got) != want {
					t.Errorf("in %d shards it counts %+v, and not %+v", job.Shards, replay.CostOf(got), want)
				}
				if got.State.Root() != plain.State.Root() || got.Ledger.Root() != plain.Ledger.Root() {
					t.Errorf("in %d shards the counting changes the result", job.Shards)
				}
				job.Stored, job.From = h.log.store(t), plain.OnlySignatures()
			}
		})
	}
}

func TestNoChangeFaresOtherwiseUnlessItIsSettledOrInDoubt(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			job := h.job()
			unruled := must(replay.Run(t.Context(), job))
			job.From = unruled.OnlySignatures()
			authority := must(replay.JudgeAuthority(t.Context(), job, anyCost))
			for range 4 {
				job.Pending = h.ruling()
				ruled := must(replay.Run(t.Context(), job))
				checkDoubts(t, h, job, ruled, unruled, nil, 0)
				for _, room := range []int{0, 10, 1 << 20} {
					checkDoubts(t, h, job, ruled, unruled, authority, room)
				}
			}
		})
	}
}

func checkDoubts(t *testing.T, h *history, job replay.Job, ruled, unruled *replay.Result, authority *replay.Ledger, room int) {
	doubts := replay.WithRoom(replay.NewDoubts(job.Epochs, job.Pending, ruled, authority), room)
	var settled verdict.Finder
	if authority != nil {
		settled = authority.Finder()
	}
	for index := job.Pending.Reach(); index < job.Size; index++ {
		b := h.log.at(index)
		if b == nil {
			continue
		}
		fell, was := ruled.Quarantine.Find(index), unruled.Quarantine.Find(index)
		c, err := entry.ParseChange(b)
		if err != nil {
			doubts.Other(b, fell)
			continue
		}
		doubted := doubts.Change(index, c, fell)
		if v := settled.Find(index); v != nil && !v.Partly() {
			if was == nil || was.Partly() || was.Fault != v.Fault {
				t.Fatalf("entry %d has the verdict %+v, and %+v on authority alone", index, was, v)
			}
			continue
		}
		stands := fell == nil || fell.Partly()
		same := fell == nil && was == nil || fell != nil && was != nil && slices.Equal(fell.Skipped, was.Skipped)
		if stands && !same && !doubted && was != nil {
			t.Fatalf("with room for %d, and authority known: %t, entry %d (%s) is not in doubt. It has %+v, and %+v without the ruling",
				room, authority != nil, index, c.Op.Code(), fell, was)
		}
	}
}
