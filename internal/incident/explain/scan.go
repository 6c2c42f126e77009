package explain

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/mentions"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/internal/replay/stage"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A Log is the true log of a case. Only NewReader is needed; the rest saves time.
type Log struct {
	NewReader func() replay.Reader
	Stored    stage.Stored
	// RuledOut marks the chunks whose notes fail a test.
	RuledOut func(may func(mentions.Note) bool) []bool
}

// OpenLog opens the log that the findings in dir are of, from the same sources and any more.
func (c Case) OpenLog(ctx context.Context, dir string, more []string) (Log, error) {
	log, err := findings.OpenLog(ctx, dir, c.Findings, more...)
	if err != nil {
		return Log{}, err
	}
	ruledOut := func(may func(mentions.Note) bool) []bool {
		return mentions.RuledOut(dir, log.Tree.Chunks(), log.ChunkHash, may)
	}
	return Log{log.NewReader, log.Stored(), ruledOut}, nil
}

// A search is for what some entries of a span yield.
type search[T any] struct {
	span stitch.Span
	// may reports whether a chunk with this note may yield anything.
	may func(mentions.Note) bool
	// pick adds to a chunk's list what an entry yields, and keeps none of its bytes. It may
	// be shown entries that prove false, whose list is then dropped. All cores call it at once.
	pick func(list []T, index uint64, b []byte) []T
	// take gets the lists in order.
	take func([]T) error
}

// chunks returns the numbers of those that must be read.
func (s *search[T]) chunks(log Log) (chunks []uint64) {
	var ruledOut []bool
	if log.RuledOut != nil {
		ruledOut = log.RuledOut(s.may)
	}
	for n := s.span.First / replay.ChunkSize; n*replay.ChunkSize < s.span.End; n++ {
		if ruledOut == nil || !ruledOut[n] {
			chunks = append(chunks, n)
		}
	}
	return chunks
}

func (s *search[T]) run(ctx context.Context, c Case, log Log) error {
	return s.read(ctx, c, log, s.chunks(log))
}

// read reads some chunks of the true log on all cores. Only a few lists are held at a time, so the
// answer may be of any length.
func (s *search[T]) read(ctx context.Context, c Case, log Log, chunks []uint64) error {
	type job struct {
		chunk uint64
		done  chan []T
	}
	cores := runtime.GOMAXPROCS(0)
	// The chunks that wait among the jobs are being read ahead.
	jobs, inOrder := make(chan job, cores), make(chan job, 3*cores)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(jobs)
		defer close(inOrder)
		for _, n := range chunks {
			if log.Stored != nil {
				log.Stored.Expect(ctx, n, n+1)
			}
			next := job{n, make(chan []T, 1)}
			for _, queue := range []chan job{inOrder, jobs} {
				select {
				case queue <- next:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
		return nil
	})
	var turn sync.Mutex
	for range cores {
		group.Go(func() (err error) {
			var walker *segment.Walker
			read := log.NewReader()
			for j := range jobs {
				if walker == nil {
					walker = new(segment.Walker)
				}
				list, found := s.fromStored(ctx, log.Stored, walker, j.chunk)
				if !found {
					list, err = s.fromReader(ctx, c, read, &turn, j.chunk)
				}
				if err != nil {
					return err
				}
				j.done <- list
			}
			return nil
		})
	}
	group.Go(func() error {
		for j := range inOrder {
			select {
			case list := <-j.done:
				if err := s.take(list); err != nil {
					return err
				}
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

// fromStored picks from a chunk in the pass that proves it, if some source stores it whole.
func (s *search[T]) fromStored(ctx context.Context, stored stage.Stored, walker *segment.Walker, chunk uint64) (list []T, found bool) {
	visit := func(run *segment.Run) error {
		for i := range run.Entries {
			index := chunk*replay.ChunkSize + uint64(run.Place+i)
			if s.span.First <= index && index < s.span.End {
				list = s.pick(list, index, run.Entry(i))
			}
		}
		return nil
	}
	found = stored != nil && stored.Offer(ctx, chunk, func(p *segment.Packed, want entry.Hash) bool {
		list = nil
		got, err := walker.Walk(p, visit)
		return err == nil && entry.Hash(got) == want
	})
	return list, found
}

func (s *search[T]) fromReader(ctx context.Context, c Case, read replay.Reader, turn *sync.Mutex, chunk uint64) (list []T, err error) {
	first := chunk * replay.ChunkSize
	// Huge chunks take turns, or every core would hold a block of one.
	huge := false
	ctx = stage.WithTurn(ctx, sync.OnceFunc(func() {
		turn.Lock()
		huge = true
	}))
	err = read.Each(ctx, first, min(replay.ChunkSize, c.Head.Size-first), func(first uint64, entries [][]byte) error {
		for index := max(first, s.span.First); index < min(first+uint64(len(entries)), s.span.End); index++ {
			b := entries[index-first]
			if b == nil && !c.isLost(index) {
				return fmt.Errorf("the audit's sources no longer hold entry %d, so the answer would be incomplete: name a copy with --source", index)
			}
			list = s.pick(list, index, b)
		}
		return nil
	})
	if huge {
		turn.Unlock()
	}
	return list, err
}

// isLost reports whether the audit itself had to go without the entry at index.
func (c Case) isLost(index uint64) bool {
	return slices.ContainsFunc(c.Missing, func(s stitch.Span) bool { return s.First <= index && index < s.End }) ||
		slices.ContainsFunc(c.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End })
}

// Search gives take, in order, what pick yields from the entries of a span. It leaves out the
// chunks whose notes fail may. pick is as in the type search.
func Search[T any](ctx context.Context, c Case, log Log, span stitch.Span, may func(mentions.Note) bool,
	pick func(list []T, index uint64, b []byte) []T, take func([]T) error) error {
	return (&search[T]{span, may, pick, take}).run(ctx, c, log)
}
