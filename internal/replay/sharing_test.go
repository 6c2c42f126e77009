package replay_test

import (
	"bytes"
	"io"
	"testing"

	"meridian.example/cadastre/internal/replay"
)

func TestLargeStatesAfterAWaypointShareItsReference(t *testing.T) {
	t.Parallel()
	h := newHistory(1)
	h.run(1500)
	h.episode(4, 1000)
	for range 3 {
		h.nextChunk()
		h.run(h.log.size + 50) // a reference is shared only while it spares half
	}
	job := h.job()
	want := replayPlainly(h.log, job)
	var waypoint *replay.Result
	job.Shards, job.Scratch, job.KeepWaypoint = 1, t.TempDir(), func(r *replay.Result) { waypoint = r }
	job = replay.InRoom(job, 1<<10)
	head, err := job.Replay(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	job.KeepWaypoint, want.documents = nil, nil
	names := map[string]bool{}
	for _, r := range []*replay.Result{waypoint, head} {
		var file bytes.Buffer
		name, save, err := r.SaveIndexed(job.Scratch)
		if err == nil {
			err = save(&file)
		}
		if err == nil {
			job.From, err = replay.LoadInto(io.NewSectionReader(bytes.NewReader(file.Bytes()), 0, int64(file.Len())), job.Scratch)
		}
		if err != nil {
			t.Fatal(err)
		}
		compare(t, "from a saved state", job, want)
		names[name] = true
	}
	if len(names) != 1 || names[""] {
		t.Errorf("the two states have the references %v", names)
	}
}
