package retry

import (
	"context"
	"sync"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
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
	var tries sync.WaitGroup
	defer tries.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result, 2)
	repeat := func(limit time.Duration, doubling bool) {
		for ctx.Err() == nil {
			limited, cancel := context.WithTimeout(ctx, limit)
			value, err := try(limited)
			// A socket can notice the deadline before the context does.
			deadline, _ := limited.Deadline()
			cancel()
			if err == nil || time.Now().Before(deadline) {
				results <- result{value, err}
				return
			}
			if doubling {
				limit *= 2
			}
		}
	}
	tries.Go(func() { repeat(firstPatience*usual, true) })
	tries.Go(func() {
		if sleep.For(ctx, usual) {
			repeat(usual, false)
		}
	})
	select {
	case r := <-results:
		return r.value, r.err
	case <-ctx.Done():
		var none T
		return none, ctx.Err()
	}
}
