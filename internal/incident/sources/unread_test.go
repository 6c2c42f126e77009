package sources

import (
	"testing"

	"meridian.example/cadastre/internal/incident/dating"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestAScanDoesNotCallAnUnreadCopyRewritten(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := incidenttest.NewSketch(size, size, segment.ChunkSize)
	c := &provenlog.Copies{Opened: []*provenlog.Source{
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://dead.example", Log: incidenttest.DeadCopy{Sketch: truth}}),
	}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
	tree := c.Pool.Prove(size, truth.Head().Root, stitch.Quick)
	if f := Bisect(c, tree, true)[1]; f.Rewritten || f.Unread == "" {
		t.Errorf("the dead copy: %+v", f)
	}
}

func TestAnUnreadHonestCopyIsNotTainted(t *testing.T) {
	t.Parallel()
	const size = 2*segment.ChunkSize + 100
	truth := incidenttest.NewSketch(size, size, segment.ChunkSize)
	witnesses := incidenttest.SlowWitnesses(t, truth, 0)
	var accused []findings.Source
	for _, proven := range []bool{true, false} {
		c := &provenlog.Copies{Opened: []*provenlog.Source{
			provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
			provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://dead.example", Log: incidenttest.DeadCopy{Sketch: truth}}),
		}}
		c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
		var tree *stitch.Tree
		if proven {
			tree = c.Pool.Prove(size, truth.Head().Root, stitch.Quick)
		}
		found := Bisect(c, tree, false)
		DateDepartures(t.Context(), c, witnesses.Dating(t, tree), tree, proven, found)
		if f := found[1]; f.Unread == "" {
			t.Errorf("with the head proven (%t), the dead copy: %+v", proven, f)
		} else if f.Tainted != nil || f.When != (dating.Period{}) {
			accused = append(accused, f)
		}
	}
	if len(accused) > 0 {
		t.Errorf("the dead copy is accused: %+v", accused)
	}
}

// A fickleCopy serves its hashes, and no entries.
type fickleCopy struct{ *incidenttest.Sketch }

func (fickleCopy) Read(uint64, int, *segment.Buffer) ([][]byte, error) {
	return nil, incidenttest.ErrDead
}

func TestAFailedReadDoesNotClearAForgedCopy(t *testing.T) {
	t.Parallel()
	const size, at = 2*segment.ChunkSize + 100, segment.ChunkSize + 5
	truth := incidenttest.NewSketch(size, size, at)
	witnesses := incidenttest.SlowWitnesses(t, truth, 0)
	c := &provenlog.Copies{Opened: []*provenlog.Source{
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "whole", Log: truth}),
		provenlog.NewSource(t.Context(), &archive.Copy{Name: "http://forged.example", Log: fickleCopy{incidenttest.NewSketch(size, at, at)}}),
	}}
	c.Pool = stitch.NewPool(t.Context(), c.Opened[0], c.Opened[1])
	tree := c.Pool.Prove(size, truth.Head().Root, stitch.Quick)
	found := Bisect(c, tree, false)
	DateDepartures(t.Context(), c, witnesses.Dating(t, tree), tree, true, found)
	if f := found[1]; f.Tainted == nil || f.Tainted.First > at {
		t.Errorf("the forged copy: %+v", f)
	}
}
