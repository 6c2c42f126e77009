package replay_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

var anyCost = replay.Cost{Reads: math.MaxInt64, Bytes: math.MaxInt64}

func shortHistory(seed uint64) *history {
	h := newHistory(seed)
	h.runSets(100)
	h.run(2000)
	h.episode(0, 1000)
	h.calmChunks(1, 500)
	h.run(h.log.size + 1000)
	h.runSets(100)
	return h
}

func TestEveryMachineCountsTheSameCost(t *testing.T) {
	for seed := range max(1, *histories/2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			if seed%2 == 1 { // until the first tombstones expire
				h.episode(rules.Window/replay.ChunkSize, 1500)
			}
			job := h.job()
			job.CountFrom = pick[uint64](h.dice, 0, 2500)
			plain := must(job.Replay(t.Context()))
			want := replay.CostOf(must(job.WithoutRuling(t.Context(), anyCost)))
			for _, job.Shards = range []int{1, 2, 7} {
				job.Workers = 1 + h.IntN(4)
				got := must(job.WithoutRuling(t.Context(), anyCost))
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

// The operator and each trustee come by the state where a ruling begins in their own ways.
func TestEveryWayToARulingsStartCountsTheSameCost(t *testing.T) {
	var counted, beforeRecovery atomic.Int32
	t.Cleanup(func() {
		if !testing.Short() && (counted.Load() == 0 || beforeRecovery.Load() == 0) {
			t.Errorf("%d histories cost anything after a fork, and %d fork before a recovery", counted.Load(), beforeRecovery.Load())
		}
	})
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			h.episode(0, 1000)
			ruled := h.job()
			for ruled.Pending.Reach() >= ruled.Size || seed%4 > 0 && ruled.Pending.Reach() < replay.ChunkSize {
				ruled.Pending = h.ruling()
			}
			reach := ruled.Pending.Reach()
			unruled := h.job()
			unruled.CountFrom = reach
			plain, wantRuled := must(unruled.Replay(t.Context())), must(ruled.Replay(t.Context()))
			want := replay.CostOf(must(unruled.WithoutRuling(t.Context(), anyCost)))
			if reach >= replay.ChunkSize && want != (replay.Cost{}) {
				counted.Add(1)
				if slices.ContainsFunc(h.epochs, func(e rules.Epoch) bool { return e.IsRecovery() && e.Index > reach }) {
					beforeRecovery.Add(1)
				}
			}
			check := func(way string, job replay.Job) {
				got := must(job.WithoutRuling(t.Context(), anyCost))
				if replay.CostOf(got) != want || !sameOutcome(got, plain) {
					t.Errorf("%s it counts %+v of %+v, and has the plain result: %t", way, replay.CostOf(got), want, sameOutcome(got, plain))
				}
			}
			beside := func(way string, job replay.Job) (forked bool) {
				job.Second, job.Workers = &anyCost, 1+h.IntN(4)
				got := must(job.Replay(t.Context()))
				if !sameOutcome(got, wantRuled) {
					t.Errorf("%s the second replay changes the first", way)
				}
				// With no reader, only the fork can answer.
				if fork := got.TakeFork(); fork != nil {
					check(way, replay.Job{CountFrom: reach, Fork: fork})
					return true
				}
				return false
			}

			var kept savedWaypoints
			job := ruled
			job.Stored, job.KeepWaypoint = h.log.store(t), kept.keep
			// The tables stop where AS sets are converted, and so no second replay can pass there.
			adoption := slices.IndexFunc(h.epochs, func(e rules.Epoch) bool { return e.Version >= rules.SetsVersion })
			adoptsLater := adoption > 0 && h.epochs[adoption].Index > reach/replay.ChunkSize*replay.ChunkSize
			if !beside("in one pass", job) && h.epochs[len(h.epochs)-1].Index < job.Size && !adoptsLater {
				t.Error("one pass gives no fork")
			}
			job = replay.InPieces(ruled, 20<<10)
			job.Shards, job.From, job.Waypoints = 3, plain, &kept
			beside("from a waypoint", job)

			job = unruled
			job.From, job.Waypoints = plain.OnlySignatures(), &kept
			check("after later progress", job)
			kept = kept[:min(1, len(kept))]
			check("from an earlier waypoint", job)
			if seed%3 == 0 {
				job, ruled.Fleet = unruled, workertest.Start(t, 2).For(nil)
				job.Fleet = ruled.Fleet
				check("on workers", job)
				beside("after workers", ruled)

				job.Shards, ruled.Shards, ruled.Second = 3, 2, &anyCost
				job.Fleet = workertest.Strict(t, 2)
				ruled.Fleet = job.Fleet
				first := must(ruled.Replay(t.Context()))
				if !sameOutcome(first, wantRuled) {
					t.Error("workers that stop at the ruling's start give another result")
				}
				job.From, job.Fallback = first.OnlySignatures(), first.TakeRulingStart()
				if job.Fallback != nil {
					job.NewReader = readingOnlyFrom(job.Fallback.Size, job.NewReader)
				}
				check("counted by workers", job)
			}
		})
	}
}

func sameOutcome(a, b *replay.Result) bool {
	return a.State.Root() == b.State.Root() && a.Ledger.Root() == b.Ledger.Root() && slices.Equal(irregularIn(a), irregularIn(b))
}

func irregularIn(r *replay.Result) (indexes []uint64) {
	for remark := range r.Remarks(0) {
		if remark.Irregular != rules.Regular || remark.FalseClaim {
			indexes = append(indexes, remark.Index)
		}
	}
	return indexes
}

// savedWaypoints are kept as they are on a disk.
type savedWaypoints []*replay.Result

func (w *savedWaypoints) keep(r *replay.Result) {
	var file bytes.Buffer
	if err := r.Save(&file); err != nil {
		panic(err)
	}
	*w = append(*w, must(replay.Load(&file)))
}

func (w *savedWaypoints) Sizes() (sizes []uint64) {
	for _, r := range *w {
		sizes = append(sizes, r.Size)
	}
	return sizes
}

func (w *savedWaypoints) Load(size uint64) *replay.Result { return (*w)[slices.Index(w.Sizes(), size)] }

func TestNoChangeFaresOtherwiseUnlessItIsSettledOrInDoubt(t *testing.T) {
	for seed := range *histories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			job := h.job()
			unruled := must(job.Replay(t.Context()))
			job.From = unruled.OnlySignatures()
			authority := must(job.JudgeAuthority(t.Context(), anyCost))
			for range 4 {
				job.Pending = h.ruling()
				ruled := must(job.Replay(t.Context()))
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
