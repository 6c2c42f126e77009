// Package modeltest compares the product with the reference model. It makes
// seeded random histories, in which every kind of entry collides with every
// other, and says whether a replay's result is what the model expects:
//
//	h := modeltest.Tangled(seed, false)
//	job := h.Job(h.Size, len(h.Epochs))
//	result, err := job.Replay(ctx)
//	modeltest.Check(t, "on one machine", model.Read(h.Entries), job, result)
package modeltest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian.example/cadastre/internal/drill/model"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

var (
	scale     = flag.Uint64("model.scale", 1, "run this many times the usual number of seeds")
	firstSeed = flag.Uint64("model.seed", 0, "the first seed")
)

// Seeds runs a test for each seed, side by side, and returns when all are done.
func Seeds(t *testing.T, n uint64, test func(t *testing.T, seed uint64)) {
	t.Run("seed", func(t *testing.T) {
		for seed := *firstSeed; seed < *firstSeed+n**scale; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				test(t, seed)
			})
		}
	})
}

// Check ends the test unless got has the state, lookups, verdicts, root causes, quarantine
// root and irregular changes that the model gives for this job over l. The failure starts with how.
func Check(t testing.TB, how string, l *model.Log, job Job, got *replay.Result) {
	t.Helper()
	s, q := expect(l, job)
	if lines := append(disagreement(s, q, got), misremarked(s, job, got)...); len(lines) > 0 {
		t.Fatalf("%s, %d entries, %d epochs:\n%s", how, job.Size, len(job.Epochs), lines)
	}
}

// Certified returns the quarantine of the latest recovery.
func (h *History) Certified(t *testing.T) verdict.List {
	last := len(h.Epochs) - 1
	for h.Epochs[last].Pool == nil {
		last--
	}
	result, err := h.Job(h.Epochs[last].Index, last+1).Replay(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result.Quarantine
}

// Stages returns some of the jobs that audits of a growing log would run, in order.
func (h *History) Stages(r *rand.Rand) (jobs []Job) {
	d := dice{r}
	for i, e := range h.Epochs {
		end, draft := h.Size, rules.Ruling{}
		if i+1 < len(h.Epochs) {
			end, draft = h.Epochs[i+1].Index, h.Epochs[i+1].Ruling
		}
		for _, size := range []uint64{e.Index, e.Index + d.Uint64N(end-e.Index+1), end - min(end-e.Index, d.Uint64N(20)), end} {
			job := h.Job(size, i+1)
			if d.percent(40) && draft.Reach() <= size {
				job.Pending = draft
			}
			if size > 0 && d.percent(40) && (len(jobs) == 0 || jobs[len(jobs)-1].Size <= size) {
				jobs = append(jobs, job)
			}
		}
	}
	return jobs
}
