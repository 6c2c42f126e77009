package replay

// A stage does one step of a long job on another core, to items in the order
// that one goroutine puts them.
type stage[T any] struct {
	do    func(T)
	batch []T
	// busy is closed once the last batch to be started is done.
	busy chan struct{}
}

func (s *stage[T]) put(item T) {
	const batchSize = 512
	if s.batch == nil {
		s.batch = make([]T, 0, batchSize)
	}
	if s.batch = append(s.batch, item); len(s.batch) == batchSize {
		s.start()
	}
}

func (s *stage[T]) start() {
	if s.busy != nil {
		<-s.busy
	}
	batch, busy := s.batch, make(chan struct{})
	s.batch, s.busy = nil, busy
	go func() {
		defer close(busy)
		for _, item := range batch {
			s.do(item)
		}
	}()
}

// drain returns once all that was put is done. More may be put afterwards.
func (s *stage[T]) drain() {
	s.start()
	<-s.busy
}
