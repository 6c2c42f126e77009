package retry

import (
	"context"
	"time"
)

// firstPatience is how many usual limits the first try gets.
const firstPatience = 4

// Beside makes a call that may be lost, or may only be slow. A short limit mends a lost call soon, and never lets
// a slow one end. A long limit does the opposite. So a late call stays open, and is made again beside itself.
//
// It returns the result of the first try that ends before its own limit, or ctx's error.
//
// At most two tries are open at once. One has a limit that doubles whenever it runs out. The other
// starts once the usual limit has passed, and is made again each time that passes. So try must
// be safe to repeat, and must return when its context ends. None is running when Beside returns.
func Beside[T any](ctx context.Context, usual time.Duration, try func(context.Context) (T, error)) (T, error) {
	type result struct {
		value T
		err   error
	}
	trying, stop := context.WithCancel(ctx)
	defer stop()
	results := make(chan result, 2)
	repeat := func(limit time.Duration, doubling bool) {
		for trying.Err() == nil {
			limited, cancel := context.WithTimeout(trying, limit)
			value, err := try(limited)
			// A socket can notice the deadline before the context does.
			deadline, _ := limited.Deadline()
			cancel()
			if err == nil || time.Now().Before(deadline) && trying.Err() == nil {
				results <- result{value, err}
				stop()
			}
			if doubling {
				limit *= 2
			}
		}
	}
	// Nearly every call ends in time, and so needs no goroutine.
	ended := make(chan struct{})
	second := time.AfterFunc(usual, func() {
		defer close(ended)
		repeat(usual, false)
	})
	repeat(firstPatience*usual, true)
	if !second.Stop() {
		<-ended
	}
	select {
	case r := <-results:
		return r.value, r.err
	default:
		var none T
		return none, ctx.Err()
	}
}
