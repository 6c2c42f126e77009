package history

import (
	"io"
	"testing"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// BenchmarkFullSizeSlice times the prepass over half of a full-size history, and
// one sliceWriter on the segments that follow. Run it with -benchtime 1x.
func BenchmarkFullSizeSlice(b *testing.B) {
	machine.UseHugePages(8 << 30)
	w, err := newWorld(Options{Changes: 600_000_000, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	job := &slice{first: 336 * segment.Size}
	job.end = job.first + uint64(b.N)*segment.Size
	ahead := &prepass{planner: newPlanner(w)}
	b.ResetTimer()
	ahead.advance(job.first)
	job.planner = ahead.clone()
	planned, dir := b.Elapsed(), b.TempDir()
	meter := progress.New(io.Discard).Meter("", job.end)
	defer meter.Stop()
	writer := &sliceWriter{dir: dir, meter: meter}
	if err := archive.Create(dir); err != nil {
		b.Fatal(err)
	}
	if err := writer.begin(job); err != nil {
		b.Fatal(err)
	}
	restored := b.Elapsed()
	for first := job.first; first < job.end; first += segment.Size {
		if err := writer.writeSegment(b.Context(), first, first+segment.Size); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(planned.Nanoseconds())/float64(ahead.changes), "prepass-ns/change")
	b.ReportMetric((restored - planned).Seconds(), "restore-s")
	b.ReportMetric(float64((b.Elapsed()-restored).Nanoseconds())/float64(writer.changes-ahead.changes), "writer-ns/change")
}
