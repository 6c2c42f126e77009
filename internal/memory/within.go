package memory

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

// InUse collects the garbage, and returns the bytes of the heap that are left.
func InUse() uint64 {
	runtime.GC()
	return heapSize()
}

// heapSize includes garbage.
func heapSize() uint64 {
	objects := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(objects)
	return objects[0].Value.Uint64()
}

// Within returns a context that ends with cause soon after the whole process has over most bytes
// of heap in use. Garbage does not count, so the pace of the collector does not matter.
func Within(ctx context.Context, most uint64, cause error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		tick := time.NewTicker(2 * time.Millisecond)
		defer tick.Stop()
		for next := most; ; {
			select {
			case <-ctx.Done():
				return
			case <-tick.C:
			}
			if heapSize() <= next {
				continue
			}
			used := InUse()
			if used > most {
				cancel(cause)
			}
			// Work that stays just under the limit must not be collected without pause.
			next = max(most, used+most/16)
		}
	}()
	return ctx, func() { cancel(nil) }
}
