package replay

// A stage does one step of a long job on other cores, to items in the order
// that one goroutine puts them.
type stage[T any] struct {
	// prepare, if set, comes before do, and runs on many items at once.
	prepare, do func(T)
	batch       []T
	// started has a channel for each of the latest batches, closed once it is done.
	started []chan struct{}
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
	const depth = 4
	if len(s.started) == depth {
		<-s.started[0]
		s.started = s.started[1:]
	}
	batch, earlier, done := s.batch, s.started, make(chan struct{})
	s.batch, s.started = nil, append(s.started, done)
	go func() {
		defer close(done)
		if s.prepare != nil {
			for _, item := range batch {
				s.prepare(item)
			}
		}
		if len(earlier) > 0 {
			<-earlier[len(earlier)-1]
		}
		for _, item := range batch {
			s.do(item)
		}
	}()
}

// drain returns once all that was put is done. More may be put afterwards.
func (s *stage[T]) drain() {
	s.start()
	<-s.started[len(s.started)-1]
}
