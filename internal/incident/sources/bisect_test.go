package sources

import (
	"fmt"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/incidenttest"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
)

// bisectFirst bisects the first of some logs, against the head if they prove it.
func bisectFirst(t testing.TB, witnesses *incidenttest.WitnessesUp, head checkpoint.Tree, logs ...*incidenttest.Sketch) findings.Source {
	c := new(provenlog.Copies)
	var sources []stitch.Source
	for i, log := range logs {
		c.Opened = append(c.Opened, provenlog.NewSource(t.Context(), &archive.Copy{Name: fmt.Sprint(i), Log: log}))
		sources = append(sources, c.Opened[i])
	}
	c.Pool = stitch.NewPool(t.Context(), sources...)
	tree := c.Pool.Prove(head.Size, head.Root, stitch.Quick)
	found := Bisect(c, tree, false)
	DateDepartures(t.Context(), c, witnesses.Dating(t, tree), tree, true, found)
	return found[0]
}

func TestWithNoTrueHashesTheWitnessesStillPlaceARewrite(t *testing.T) {
	const size, at = 40_000_000, 31_234_567
	truth, rewritten := incidenttest.NewSketch(size, size, at), incidenttest.NewSketch(size, at, at)
	witnesses := incidenttest.SlowWitnesses(t, truth, 0)
	f := bisectFirst(t, witnesses, truth.Head(), rewritten)
	if f.Exact || f.Agreed != at-at%segment.ChunkSize || f.Probes > 16 || f.RoundTrips > 3 || f.Tainted.End != size {
		t.Errorf("alone: %+v", f)
	}
	if f = bisectFirst(t, witnesses, truth.Head(), rewritten, truth); !f.Exact || f.Agreed != at || f.Probes > 28 || f.RoundTrips != 1 {
		t.Errorf("beside a true copy: %+v", f)
	}
	witnesses.Witnesses = witnesses.Witnesses[:9]
	if f = bisectFirst(t, witnesses, truth.Head(), rewritten); f.Agreed != 0 {
		t.Errorf("nine witnesses were believed: %+v", f)
	}
}

// Ten witnesses include an honest one, but honest witnesses cosign rounds that are never saved.
func TestASourceOnADeadBranchThatTenWitnessesRetainIsNotTrue(t *testing.T) {
	testenv.Slow(t)
	const size, at = 40*segment.ChunkSize + 100, 20*segment.ChunkSize + 7
	// The true entries around the fork are unreadable, so hashes alone cannot place it exactly.
	truth, dead := incidenttest.NewSketch(size, size, segment.ChunkSize), incidenttest.NewSketch(size-100, at, segment.ChunkSize)
	witnesses := incidenttest.SlowWitnesses(t, dead, 0)
	witnesses.Witnesses = witnesses.Witnesses[:10]
	f := bisectFirst(t, witnesses, truth.Head(), dead, truth)
	const lastTrue = 21 * segment.ChunkSize // A sketch hashes only the first entry of such a chunk.
	if f.Exact || f.LastAgreed == nil {
		t.Fatalf("the witnesses did not place it: %+v", f)
	}
	if f.Agreed != lastTrue || f.LastAgreed.Size != lastTrue || f.Tainted == nil || *f.Tainted != (stitch.Span{First: lastTrue, End: dead.Entries}) {
		t.Errorf("it is true up to entry %d, but got %+v", lastTrue, f)
	}
}

// BenchmarkBisect bisects 700 million entries, the log of 600 million changes,
// with 50 ms to each witness. Proving the head is included.
func BenchmarkBisect(b *testing.B) {
	const size, at = 700_000_000, 654_321_987
	truth, rewritten := incidenttest.NewSketch(size, size, at), incidenttest.NewSketch(size, at, at)
	witnesses, head := incidenttest.SlowWitnesses(b, truth, 50*time.Millisecond), truth.Head()
	for name, logs := range map[string][]*incidenttest.Sketch{"exact": {rewritten, truth}, "no-true-hashes": {rewritten}} {
		b.Run(name, func(b *testing.B) {
			var f findings.Source
			for b.Loop() {
				if f = bisectFirst(b, witnesses, head, logs...); f.Agreed < at-segment.ChunkSize || f.Agreed > at {
					b.Fatalf("got %+v", f)
				}
			}
			b.ReportMetric(float64(f.Probes), "probes")
			b.ReportMetric(float64(f.RoundTrips), "round-trips")
		})
	}
}
