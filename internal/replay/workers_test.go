package replay_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/rules"
)

func TestWorkersJoinPiecesThatTwoChangesWroteAlike(t *testing.T) {
	h := newHistory(1)
	fields := entry.Fields{}.With("descr", strings.Repeat("x", 40))
	for range 60 {
		h.focus = h.name()
		h.flawlessly(func() {
			part, whole := h.recordOp(entry.CodeCreateRecord, fields), h.recordOp(entry.CodeCreateRecord, fields)
			part.Addresses = h.partOf(h.focus.Range)
			first, second := h.draft(part), h.draft(whole)
			second.Stamp = first.Stamp
			h.signAndLog(first, h.signersFor(part.Holder, entry.RoleEdit))
			h.signAndLog(second, h.signersFor(part.Holder, entry.RoleEdit))
			h.write(entry.CodeEditRecord, entry.Fields{}.With("remarks", "the last write of both"))
		})
	}
	job := h.job()
	compareOnWorkers(t, 2, job, replayPlainly(h.log, job))

	want := must(job.WithoutRuling(t.Context(), anyCost))
	job.Fleet = workertest.Start(t, 2).For(nil)
	if got := must(job.WithoutRuling(t.Context(), anyCost)); !replay.CountedAlike(got, want) {
		t.Errorf("workers count %+v, and one machine %+v", replay.CostOf(got), replay.CostOf(want))
	}
}

func compareOnWorkers(t *testing.T, count int, job replay.Job, want outcome) {
	job.Fleet = workertest.Strict(t, count)
	compare(t, fmt.Sprint("on ", count, " workers"), job, want)
}

// readingOnlyFrom fails a replay that asks for a chunk before the one with the entry at index.
func readingOnlyFrom(index uint64, newReader func() replay.Reader) func() replay.Reader {
	return func() replay.Reader {
		read := newReader()
		return func(ctx context.Context, first, count uint64) ([][]byte, error) {
			if first/replay.ChunkSize < index/replay.ChunkSize {
				return nil, fmt.Errorf("entry %d is read again, before %d", first, index)
			}
			return read(ctx, first, count)
		}
	}
}

func TestWorkersGoOnFromAnEarlierState(t *testing.T) {
	for seed := range max(1, *histories/2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			earlier := must(h.job().Replay(t.Context()))
			h.run(h.log.size + 1000)
			h.calmChunks(2, 500)
			job := h.job()
			want := replayPlainly(h.log, job)
			job.From, job.Shards, job.NewReader, want.documents = earlier, 1+h.IntN(3), readingOnlyFrom(earlier.Size, job.NewReader), nil
			compareOnWorkers(t, 2, job, want)
		})
	}
}

func TestWorkersGoOnWithTheReplayWhereSealsCostTooMuch(t *testing.T) {
	for seed := range max(1, *histories/3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := shortHistory(seed)
			h.calmChunks(2, 500)
			job := replay.WithChunkWork(h.job(), 1000<<(2*seed))
			job.SealsOnTheWay = []rules.Stretch{{End: job.Size}}
			h.log.sealsTruly = true
			want := replayPlainly(h.log, job)
			job.Fleet, job.Shards = workertest.Strict(t, 2), 3
			for _, checked := range compare(t, "on workers", job, want).Sealed {
				if checked.False.Count > 0 {
					t.Errorf("true seals are called false: %+v", checked)
				}
			}
		})
	}
}

func TestWorkersGiveUpAtTheSameAllowanceAsOneMachine(t *testing.T) {
	for seed := range max(1, *histories/2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			job := shortHistory(seed).job()
			whole := must(job.WithoutRuling(t.Context(), anyCost))
			spread := job
			spread.Shards, spread.Fleet = 1+int(seed%3), workertest.Start(t, 2).For(nil)
			for _, cost := range []replay.Cost{replay.JudgingCostOf(whole), replay.CostOf(whole)} {
				for _, allowance := range []replay.Cost{cost, {Reads: cost.Reads, Bytes: anyCost.Bytes}, {Reads: cost.Reads - 1, Bytes: anyCost.Bytes}, {Reads: cost.Reads, Bytes: cost.Bytes - 1}} {
					want, wantErr := job.WithoutRuling(t.Context(), allowance)
					got, err := spread.WithoutRuling(t.Context(), allowance)
					if !errors.Is(err, wantErr) || err == nil && !replay.CountedAlike(got, want) {
						t.Errorf("within %+v workers end otherwise: %v for %v", allowance, err, wantErr)
					}
				}
			}
		})
	}
}

func TestWorkersFindNoRecordTooLargeForPiecesThatTheRulesJoin(t *testing.T) {
	h := newHistory(1)
	for seed := uint64(2); h.epochs[0].Version < rules.Version; seed++ {
		h = newHistory(seed)
	}
	large := entry.Fields{}.With("descr", strings.Repeat("x", 7000))
	for range 20 {
		h.focus = h.name()
		h.flawlessly(func() {
			h.write(entry.CodeCreateRecord, nil)
			stamp := h.draft(h.recordOp(entry.CodeEditRecord, large)).Stamp
			edit := func(addresses number.Range, fields entry.Fields) {
				op := h.recordOp(entry.CodeEditRecord, fields)
				op.Addresses = addresses
				change := h.draft(op)
				change.Stamp = stamp
				h.signAndLog(change, h.signersFor(op.Holder, entry.RoleEdit))
			}
			// Every second number gets the value, and then those between them.
			all := h.focus.Range
			for i, n := 0, all.First; i < 8 && n.Less(all.Last); i, n = i+1, n.Next().Next() {
				edit(number.Single(all.Family, n), large)
			}
			edit(all, large)
			h.write(entry.CodeEditRecord, entry.Fields{}.With("remarks", "this joins them"))
			h.write(entry.CodeEditRecord, entry.Fields{}.With("remarks", strings.Repeat("y", 7000)))
		})
	}
	job := h.job()
	job.Pending.VoidIrregular = &rules.Stretch{End: job.Size}
	compareOnWorkers(t, 2, job, replayPlainly(h.log, job))
}
