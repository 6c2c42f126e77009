package worker_test

import (
	"testing"

	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/drill/model/modeltest"
	"meridian.example/cadastre/internal/replay/worker/workertest"
)

func TestWorkersRespectRangesAsTheModelDoes(t *testing.T) {
	modeltest.Seeds(t, 8, func(t *testing.T, seed uint64) {
		h := modeltest.TangledWithRanges(seed)
		job := h.Job(h.Size, len(h.Epochs))
		job.Fleet = workertest.Strict(t, 2)
		got, err := job.Replay(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		modeltest.Check(t, "on workers", model.Read(h.Entries), job, got)
	})
}
