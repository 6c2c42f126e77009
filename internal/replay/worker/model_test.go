package worker_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/workertest"
)

// A watchedFleet counts the replays that its workers finish.
type watchedFleet struct {
	replay.Fleet
	started, finished int
}

type watchedCrew struct {
	replay.Coordinator
	of *watchedFleet
}

func (f *watchedFleet) Start(ctx context.Context, task replay.Task) replay.Coordinator {
	f.started++
	return watchedCrew{f.Fleet.Start(ctx, task), f}
}

func (c watchedCrew) Finish(ctx context.Context, lastChange uint64, into stage.Final) error {
	err := c.Coordinator.Finish(ctx, lastChange, into)
	if err == nil {
		c.of.finished++
	}
	return err
}

// runOnWorkers fails the test if the replay fell back on the auditor's machine.
func runOnWorkers(t *testing.T, n int, job replay.Job) *replay.Result {
	fleet := &watchedFleet{Fleet: workertest.Start(t, n).For(nil)}
	job.Fleet = fleet
	got, err := replay.Run(t.Context(), job)
	if err != nil {
		t.Fatal(err)
	}
	if fleet.started == 0 || fleet.finished != fleet.started {
		t.Errorf("%d workers finished %d of %d replays of %d entries", n, fleet.finished, fleet.started, job.Size)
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
