package explain

import (
	"context"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
	"meridian.example/cadastre/trust"
)

// scan reads the true log in a span on all cores. pick adds to a chunk's list what
// an entry yields, and take gets the lists in order. Only a few are held at a time,
// so the answer may be of any length.
func scan[T any](ctx context.Context, c Case, newReader func() replay.Reader, span stitch.Span,
	pick func(list []T, index uint64, b []byte) []T, take func([]T) error,
) error {
	type job struct {
		first uint64
		done  chan []T
	}
	cores := runtime.GOMAXPROCS(0)
	jobs, inOrder := make(chan job), make(chan job, 2*cores)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(jobs)
		defer close(inOrder)
		for first := span.First - span.First%replay.ChunkSize; first < span.End; first += replay.ChunkSize {
			next := job{first, make(chan []T, 1)}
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
	for range cores {
		group.Go(func() error {
			read := newReader()
			for j := range jobs {
				log, err := read(ctx, j.first, min(replay.ChunkSize, c.Head.Size-j.first))
				if err != nil {
					return err
				}
				var list []T
				for index := max(j.first, span.First); index < min(j.first+uint64(len(log)), span.End); index++ {
					b := log[index-j.first]
					if b == nil && !c.isLost(index) {
						return fmt.Errorf("the audit's sources no longer hold entry %d, so the answer would be incomplete: name a copy with --source", index)
					}
					list = pick(list, index, b)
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
				if err := take(list); err != nil {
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

// isLost reports whether the audit itself had to go without the entry at index.
func (c Case) isLost(index uint64) bool {
	return slices.ContainsFunc(c.Missing, func(s stitch.Span) bool { return s.First <= index && index < s.End }) ||
		slices.ContainsFunc(c.Lost, func(h trust.Hole) bool { return h.First <= index && index < h.End })
}
