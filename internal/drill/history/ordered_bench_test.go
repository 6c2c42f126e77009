package history

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/replay/holdings"
	"meridian.example/cadastre/internal/replay/scan"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/replay/worker/wire"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
)

// BenchmarkFullSizeHoldings times what a coordinator does with the ordered entries of a
// full-size history, from the workers' replies to the effects. A shorter history has too few
// holders to miss the cache. It takes minutes to set up: run it with -benchtime 1x -cpu 6.
func BenchmarkFullSizeHoldings(b *testing.B) {
	w, err := newWorld(Options{Changes: 600_000_000, Seed: 1})
	if err != nil {
		b.Fatal(err)
	}
	ruled := append(w.chain.Effects(), rules.Epoch{Index: w.end.size})
	plan := (&stage.Plan{Size: w.end.size, Ruled: ruled, Shards: 1, IgnoreExpiries: true}).Prepare()
	source := &orderedSource{composer: composer{planner: newPlanner(w)}}
	replies, bytes := source.scan(b, plan)
	var spent time.Duration
	for b.Loop() {
		before := processorTime(b)
		applyReplies(b, plan, replies)
		spent += processorTime(b) - before
	}
	b.ReportMetric(float64(spent)/float64(b.N*source.count), "cpu-ns/entry")
	b.ReportMetric(float64(bytes)/float64(source.count), "bytes/entry")
}

func processorTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// An orderedSource is a log with holes in place of seals and everyday record changes, and
// with blank signatures. It is also its scanner's sink.
type orderedSource struct {
	composer
	count   int
	entries [stage.ChunkSize][]byte
	chunks  [segment.Chunks]stage.Chunk
	filled  []*stage.Chunk
}

// A reply is a worker's, for one span.
type reply struct {
	names []byte
	parts [][]byte
}

func (s *orderedSource) scan(b *testing.B, plan *stage.Plan) (replies []reply, bytes int) {
	scanner := &scan.Scanner{Plan: plan, Checked: stage.Checked{Size: plan.Size}, NewReader: func() stage.Reader { return s.read }}
	for first := uint64(0); first < plan.Size; first += segment.Size {
		s.filled = s.filled[:0]
		if err := scanner.Span(b.Context(), first, min(plan.Size, first+segment.Size), s); err != nil {
			b.Fatal(err)
		}
		names, parts := wire.PackOrdered(s.filled)
		replies = append(replies, reply{names: names, parts: parts})
		bytes += len(names)
		for _, part := range parts {
			bytes += len(part)
		}
	}
	return replies, bytes
}

// read must be asked for the chunks in order.
func (s *orderedSource) read(_ context.Context, first, count uint64) ([][]byte, error) {
	clear(s.entries[:])
	var m move
	for s.size < first+count {
		if s.sealDue() {
			s.seal()
			continue
		}
		s.next(&m)
		if m.kind < movePlot {
			continue
		}
		s.entries[m.at.index()-first] = s.entryOf(&m)
		s.count++
	}
	return s.entries[:count], nil
}

func (s *orderedSource) entryOf(m *move) []byte {
	if m.kind == movePlot {
		return s.plot.steps[m.subject].bytes
	}
	s.compose(m)
	change := entry.Change{Context: s.act.Context, Stamp: s.act.Stamp, Op: s.act.Op}
	for _, key := range s.act.Signers {
		change.Signatures = append(change.Signatures, entry.Signature{Key: key})
	}
	return change.Bytes()
}

func (*orderedSource) HasRoom(uint64) bool                     { return true }
func (*orderedSource) AwaitTurn(context.Context, *stage.Chunk) {}
func (*orderedSource) Filled(*stage.Chunk)                     {}
func (s *orderedSource) Put(c *stage.Chunk)                    { s.filled = append(s.filled, c) }

func (s *orderedSource) Take(_ context.Context, first uint64) (*stage.Chunk, error) {
	return &s.chunks[first/stage.ChunkSize%segment.Chunks], nil
}

func applyReplies(b *testing.B, plan *stage.Plan, replies []reply) {
	type pending struct {
		chunk    stage.Chunk
		work     holdings.Work
		prepared sync.WaitGroup
	}
	const inFlight = 48
	free, taken := make(chan *pending, inFlight), make(chan *pending, inFlight)
	for range inFlight {
		free <- new(pending)
	}
	go func() {
		defer close(taken)
		for first := uint64(0); first < plan.Size; first += stage.ChunkSize {
			p, r := <-free, &replies[first/segment.Size]
			p.chunk.Reset(plan, first, min(plan.Size, first+stage.ChunkSize))
			p.prepared.Go(func() {
				if err := wire.ReadOrdered(r.parts[first%segment.Size/stage.ChunkSize], r.names, &p.chunk); err != nil {
					b.Error(err)
				}
				p.work.Prepare(plan, &p.chunk)
			})
			taken <- p
		}
	}()
	sequence := holdings.NewTables().NewSequence(plan, holdings.Tally{})
	for p := range taken {
		p.prepared.Wait()
		sequence.Apply(&p.work, func() { free <- p })
	}
	sequence.Finish()
}
