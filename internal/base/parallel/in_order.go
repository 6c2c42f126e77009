package parallel

import (
	"cmp"
	"iter"
	"runtime"
)

// InOrder converts a long sequence on all cores, a part at a time, and gives use the results in order.
func InOrder[T, R any](items iter.Seq[T], convert func([]T) (R, error), use func(R) error) error {
	const partSize = 2048
	type outcome struct {
		result R
		err    error
	}
	var started []chan outcome
	var part []T
	start := func(part []T) {
		done := make(chan outcome, 1)
		started = append(started, done)
		go func() {
			result, err := convert(part)
			done <- outcome{result, err}
		}()
	}
	var err error
	// Even after a failure it waits for each part, so that none is read once the caller has gone on.
	leave := func(count int) {
		for ; len(started) > count; started = started[1:] {
			o := <-started[0]
			if err = cmp.Or(err, o.err); err == nil {
				err = use(o.result)
			}
		}
	}
	for item := range items {
		if part = append(part, item); len(part) < partSize {
			continue
		}
		start(part)
		part = nil
		if leave(runtime.GOMAXPROCS(0)); err != nil {
			break
		}
	}
	if len(part) > 0 {
		start(part)
	}
	leave(0)
	return err
}
