package replay

import "slices"

// A relay does the last steps of a long job on other cores, to items in the
// order that one goroutine fills them.
type relay[T any] struct {
	// prepare runs on many items at once, and then do on each in turn.
	prepare, do func(*T)
	// filling is the next batch to start, and started are the latest.
	filling []T
	started []batchOf[T]
}

type batchOf[T any] struct {
	items []T
	done  chan struct{}
}

// next returns an item to fill before the next call. It may have been used before.
func (s *relay[T]) next() *T {
	const batchSize = 512
	if len(s.filling) == batchSize {
		s.start()
	}
	n := len(s.filling)
	s.filling = slices.Grow(s.filling, 1)[:n+1]
	return &s.filling[n]
}

func (s *relay[T]) start() {
	const depth = 4
	batch, earlier := batchOf[T]{s.filling, make(chan struct{})}, s.started
	s.filling, s.started = nil, append(s.started, batch)
	go func() {
		defer close(batch.done)
		for i := range batch.items {
			s.prepare(&batch.items[i])
		}
		if len(earlier) > 0 {
			<-earlier[len(earlier)-1].done
		}
		for i := range batch.items {
			s.do(&batch.items[i])
		}
	}()
	if oldest := s.started[0]; len(s.started) > depth {
		<-oldest.done
		s.filling, s.started = oldest.items[:0], s.started[1:]
	}
}

// drain returns once every item is done. More may follow.
func (s *relay[T]) drain() {
	s.start()
	<-s.started[len(s.started)-1].done
}
