package worker_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/replay/worker/workertest"
)

func TestAReplayOnWorkersNeverDiffersFromTheModel(t *testing.T) {
	modeltest.Seeds(t, 8, func(t *testing.T, seed uint64) {
		h := modeltest.Tangled(seed, seed%16 == 6)
		job := h.Job(h.Size, len(h.Epochs))
		if seed%2 == 1 {
			job.Earlier = h.Certified(t)
			h.Punch(rand.New(rand.NewPCG(seed, 6)))
		}
		here, err := job.Replay(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		l := model.Read(h.Entries)
		for _, n := range []int{1, 2, 5} {
			job.Fleet = workertest.Strict(t, n)
			got, err := job.Replay(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			modeltest.Check(t, fmt.Sprint(n, " workers"), l, job, got)
			if got.State.Root() != here.State.Root() || got.Changes != here.Changes {
				t.Errorf("%d workers give another state root, or %d changes for %d", n, got.Changes, here.Changes)
			}
		}
	})
}
