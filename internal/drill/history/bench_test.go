package history

import (
	"io"
	"testing"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/progress"
)

// BenchmarkFullSizeSlice times the scout over half of a full-size history, and
// one scribe on the segments that follow. Run it with -benchtime 1x.
func BenchmarkFullSizeSlice(b *testing.B) {
	machine.UseHugePages(8 << 30)
	w, err := newWorld(Options{Changes: 600_000_000, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	job := &slice{first: 336 * segment.Size}
	job.end = job.first + uint64(b.N)*segment.Size
	ahead := &scout{planner: newPlanner(w)}
	b.ResetTimer()
	ahead.advance(job.first)
	job.planner = ahead.clone()
	scouted, dir := b.Elapsed(), b.TempDir()
	meter := progress.New(io.Discard).Meter("", job.end)
	defer meter.Stop()
	writer := &scribe{dir: dir, meter: meter}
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
	b.ReportMetric(float64(scouted.Nanoseconds())/float64(ahead.changes), "scout-ns/change")
	b.ReportMetric((restored - scouted).Seconds(), "restore-s")
	b.ReportMetric(float64((b.Elapsed()-restored).Nanoseconds())/float64(writer.changes-ahead.changes), "scribe-ns/change")
}
