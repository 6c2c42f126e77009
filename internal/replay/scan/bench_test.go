package scan

import (
	"context"
	"flag"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/store/archive/segment"
)

var benchSegment = flag.String("segment", "", "a full segment file, from cadastre-drill generate, for BenchmarkScan")

// recycler is a Sink that reuses one span's memory.
type recycler struct {
	chunks  [segment.Chunks]stage.Chunk
	changes uint64
}

func (*recycler) HasRoom(uint64) bool                     { return true }
func (*recycler) AwaitTurn(context.Context, *stage.Chunk) {}
func (*recycler) Filled(*stage.Chunk)                     {}
func (r *recycler) Put(c *stage.Chunk)                    { r.changes += c.Changes }

func (r *recycler) Take(_ context.Context, first uint64) (*stage.Chunk, error) {
	return &r.chunks[first/stage.ChunkSize%segment.Chunks], nil
}

// BenchmarkScan scans a real segment, with its signatures known and not.
func BenchmarkScan(b *testing.B) {
	if _, err := os.Stat(*benchSegment); err != nil {
		b.Skip("it needs -segment")
	}
	n, _ := segment.Number(filepath.Base(*benchSegment))
	dir, first := segment.NewDir(filepath.Dir(*benchSegment)), n*segment.Size
	roots, _, err := dir.Roots(n)
	logtest.Must(b, err)
	stored := &copies{packed: make([][]*segment.Packed, n*segment.Chunks), roots: make([]merkle.Hash, n*segment.Chunks)}
	hints := segment.ReadHints(filepath.Dir(*benchSegment), n)
	for i, root := range roots {
		p := new(segment.Packed)
		logtest.Must(b, dir.Pack(n*segment.Chunks+uint64(i), root, p))
		p.Hints = hints[i].Bytes
		stored.packed, stored.roots = append(stored.packed, []*segment.Packed{p}), append(stored.roots, root)
	}
	var buf segment.Buffer
	read := func(_ context.Context, first, _ uint64) ([][]byte, error) {
		entries, err := stored.packed[first/stage.ChunkSize][0].Decode(&buf)
		merkle.RootOf(entries, first, nil)
		return entries, err
	}
	plan := newPlan(32)
	entries, err := read(b.Context(), first, 0)
	logtest.Must(b, err)
	for _, e := range entries[:100] {
		if c, err := entry.ParseChange(e); err == nil {
			plan.Ruled = append(plan.Ruled[:1], plan.Ruled[0])
			plan.Ruled[0].Context = c.Context
		}
	}
	known := stage.Checked{Size: first + segment.Size}
	for name, s := range map[string]*Scanner{
		"stored": {Stored: stored}, "stored-known": {Stored: stored, Checked: known},
		"parsed": {}, "parsed-known": {Checked: known},
	} {
		s.Plan, s.NewReader = plan, func() stage.Reader { return read }
		b.Run(name, func(b *testing.B) {
			sink := new(recycler)
			logtest.Must(b, s.Span(b.Context(), first, first+segment.Size, sink))
			before := processorTime(b)
			sink.changes = 0
			for b.Loop() {
				logtest.Must(b, s.Span(b.Context(), first, first+segment.Size, sink))
			}
			b.ReportMetric(float64(processorTime(b)-before)/float64(sink.changes), "cpu-ns/change")
		})
	}
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	logtest.Must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
