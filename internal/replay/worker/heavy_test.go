package worker

import (
	"testing"

	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestOnlyAHeavySegmentIsCutIntoSingleChunks(t *testing.T) {
	disk := diskInfo{Segments: []uint64{0, 1, 2, 3, 4}, Sizes: []int64{900, 100, 210, 120, 90}}
	pool := &Pool{members: []*member{{greeting: greeting{Disks: []diskInfo{disk}}}}}
	task := replay.Task{First: 5, Plan: &stage.Plan{Size: 8*segment.Size + 9}}
	c := &coordinator{fleet: fleet{pool: pool}, Task: task, nodes: make([]*node, 1)}
	c.cutSpans()
	next := task.First
	for _, s := range c.spans {
		n := s.first / segment.Size
		if s.first != next || s.heavy != (n == 0 || n == 2) || c.spanOf(s.first) != s || c.spanOf(s.end-1) != s {
			t.Fatalf("after entry %d comes the span from %d to %d (heavy: %t)", next, s.first, s.end, s.heavy)
		}
		next = s.end
	}
	if want := 2*segment.Chunks + 7; len(c.spans) != want || next != task.Plan.Size {
		t.Errorf("%d spans end at entry %d, for %d", len(c.spans), next, want)
	}
}
