package parallel

// A Queue does work in the background, in the order in which it was added. The zero Queue is
// empty. Add may not be called during another call.
type Queue struct{ last chan struct{} }

// Add returns at once. The function that it returns waits until work is done.
func (q *Queue) Add(work func()) (wait func()) {
	earlier, done := *q, make(chan struct{})
	q.last = done
	go func() {
		defer close(done)
		earlier.Wait()
		work()
	}()
	return func() { <-done }
}

// Wait returns once all the work is done.
func (q *Queue) Wait() {
	if q.last != nil {
		<-q.last
	}
}
