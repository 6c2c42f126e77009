package memory

import (
	"context"
	"runtime"
	"sync"
)

// Limit is the bytes that GOMEMLIMIT or a control group has granted this process, or 0 if neither is under the machine's own.
// Unlike Allowed it is never a guess, and somebody can raise it.
func Limit() uint64 {
	if Allowed() >= ofMachine() {
		return 0
	}
	return Allowed()
}

// FitCores has the process use no more cores than its memory allows, from now on. Each core that
// builds or hashes a state has megabytes in hand, and many of them outrun the collector.
func FitCores() {
	if cores := MostCores(); cores < runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(cores)
	}
}

// MostCores is the limit that FitCores sets.
func MostCores() int { return coresFor(Allowed()) }

func coresFor(allowed uint64) int { return int(min(max(2, allowed/(128<<20)), 1<<16)) }

// Within returns a context that ends with cause once two collections in a row find too much in use for the process
// to fit in limit bytes. A limit of 0 is none.
func Within(ctx context.Context, limit uint64, cause error) (_ context.Context, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	const program = 48 << 20 // its code, and the runtime's own tables
	full := limit - min(program, limit/10)
	check := func() {
		// The last collection may be long past, or have met a brief peak.
		if runtime.GC(); Live() >= full {
			cancel(cause)
		}
	}
	if limit > 0 {
		if Live() >= full {
			check()
		}
		watching.Go(func() {
			for ctx.Err() == nil && awaitLiveHeap(ctx, full) {
				check()
			}
		})
	}
	return ctx, func() {
		cancel(nil)
		watching.Wait()
	}
}
