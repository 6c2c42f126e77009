package replay_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"meridian.example/cadastre/internal/replay"
)

func TestNeitherKeepingAWaypointNorGoingOnFromOneChangesTheResult(t *testing.T) {
	var resumed atomic.Int32
	t.Cleanup(func() {
		if resumed.Load() == 0 {
			t.Error("no history had a waypoint")
		}
	})
	for seed := range max(1, *histories/3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(seed)
			h.run(1500)
			h.episode(4, 1000)
			for range 3 { // no recovery may follow a waypoint
				h.nextChunk()
				h.run(h.log.size + 500)
			}
			job := h.job()
			want := replayPlainly(h.log, job)
			if job.Earlier != nil {
				job.Earlier, job.Certified = nil, job.Earlier.Store()
			}
			var kept []*replay.Result
			job.Workers, job.Shards = 2, 2
			job.KeepWaypoint = func(r *replay.Result) { kept = append(kept, r) }
			compare(t, "past waypoints", job, want)

			job.KeepWaypoint, want.documents = nil, nil
			for _, job.From = range kept {
				compare(t, fmt.Sprint("from the waypoint at ", job.From.Size), job, want)
				resumed.Add(1)
			}
		})
	}
}
