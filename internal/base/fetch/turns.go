package fetch

import (
	"context"
	"iter"
	"sync/atomic"
	"time"
)

// Turns remembers which of some copies was last of use, so that a silent one
// costs one wait, and not one for each question. The zero value is ready.
type Turns struct{ first atomic.Int32 }

// InTurn asks the copies one after another, and yields their answers as they come. It asks the next once
// an answer has not ended the loop, or after delay, and leaves the late calls open. When the loop
// ends, or ctx, their context is cancelled, and they are not waited for.
func InTurn[C, T any](ctx context.Context, turns *Turns, delay time.Duration, copies []C, ask func(context.Context, C) T) iter.Seq[T] {
	type answer struct {
		from  int
		value T
	}
	return func(yield func(T) bool) {
		ctx, cancel := context.WithCancel(together(ctx))
		defer cancel()
		answers := make(chan answer, len(copies))
		first := int(turns.first.Load())
		for asked, heard := 0, 0; heard < len(copies); {
			var late <-chan time.Time
			if asked < len(copies) {
				i := (first + asked) % len(copies)
				go func() { answers <- answer{i, ask(ctx, copies[i])} }()
				asked++
				late = time.After(delay)
			}
			select {
			case a := <-answers:
				heard++
				if !yield(a.value) {
					turns.first.Store(int32(a.from))
					return
				}
			case <-late:
			case <-ctx.Done():
				return
			}
		}
	}
}

// AtOnce asks all the copies together, so that none holds up another, and yields every answer as it comes.
// When the loop ends, the context of the open calls is cancelled, and they are not waited for.
func AtOnce[C, T any](ctx context.Context, copies []C, ask func(context.Context, C) (T, error)) iter.Seq[Answer[C, T]] {
	return func(yield func(Answer[C, T]) bool) {
		ctx, cancel := context.WithCancel(together(ctx))
		defer cancel()
		answers := make(chan Answer[C, T], len(copies))
		for _, from := range copies {
			go func() {
				value, err := ask(ctx, from)
				answers <- Answer[C, T]{from, value, err}
			}()
		}
		for range copies {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// An Answer is what one copy gave.
type Answer[C, T any] struct {
	From  C
	Value T
	Err   error
}
