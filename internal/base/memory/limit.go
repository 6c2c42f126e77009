package memory

import (
	"context"
	"runtime"
	"sync"
)

// Limit is the bytes that GOMEMLIMIT or a control group has granted this process, or 0 if neither is under the machine's own.
// Unlike Allowed it is never a guess, and no swap adds to it.
func Limit() uint64 {
	if Allowed() >= ofMachine() {
		return 0
	}
	return Allowed()
}

// FitCores has the process use no more cores than its memory allows, from now on. Each core that
// builds or hashes a state has megabytes in hand, and many of them outrun the collector.
func FitCores() {
	if cores := coresFor(Allowed()); cores < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cores)
	}
}

func coresFor(allowed uint64) int { return int(min(max(2, allowed/(128<<20)), 1<<16)) }

// Within returns a context that ends with cause once a collection finds too much in use for the process to fit in limit bytes.
// The collector can free none of that. A limit of 0 is none.
func Within(ctx context.Context, limit uint64, cause error) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	const program = 48 << 20 // its code, and the runtime's own tables
	if full := limit - min(program, limit/10); limit > 0 && Live() >= full {
		cancel(cause)
	} else if limit > 0 {
		watching.Go(func() {
			if awaitLiveHeap(ctx, full) {
				cancel(cause)
			}
		})
	}
	return ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}
