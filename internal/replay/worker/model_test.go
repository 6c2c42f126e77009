package worker_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/worker/workertest"
)

// runOnWorkers fails the test if the replay fell back on the auditor's machine.
func runOnWorkers(t *testing.T, n int, job replay.Job) *replay.Result {
	pool, offers := workertest.Start(t, n), 0
	unpacked := func(uint64, *segment.Packed) (entry.Hash, func(), bool) { return entry.Hash{}, nil, false }
	job.Spread = func(ctx context.Context, table *replay.Table) (*replay.Result, error) {
		result, err := pool.Replay(ctx, table, unpacked)
		if result == nil {
			t.Errorf("%d workers gave no result: %v", n, err)
		}
		offers++
		return result, err
	}
	got, err := replay.Run(t.Context(), job)
	if err != nil {
		t.Fatal(err)
	}
	if offers == 0 {
		t.Errorf("a replay of %d entries was not offered to the workers", job.Size)
	}
	return got
}

func TestAReplayOnWorkersNeverDiffersFromTheModel(t *testing.T) {
	modeltest.Seeds(t, 8, func(t *testing.T, seed uint64) {
		h := modeltest.Tangled(seed, seed%16 == 6)
		job := h.Job(h.Size, len(h.Epochs))
		if seed%2 == 1 {
			job.Earlier = h.Certified(t)
			h.Punch(rand.New(rand.NewPCG(seed, 6)))
		}
		here, err := replay.Run(t.Context(), job)
		if err != nil {
			t.Fatal(err)
		}
		l := model.Read(h.Entries)
		for _, n := range []int{1, 2, 5} {
			got := runOnWorkers(t, n, job)
			modeltest.Check(t, fmt.Sprint(n, " workers"), l, job, got)
			if got.State.Root() != here.State.Root() || got.Changes != here.Changes {
				t.Errorf("%d workers give another state root, or %d changes for %d", n, got.Changes, here.Changes)
			}
		}
	})
}
