package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// frugalFrom is the size of the live heap from which Frugal acts. A smaller one is
	// mostly still growing, and each collection would hold up every core for little gain.
	frugalFrom = 2 << 30
	// frugalPercent is how far the heap may then grow between collections.
	frugalPercent = 20
	leanPercent   = 4
)

// Frugal has a large heap collected sooner, until done is called. It is for long work that
// keeps tables without pointers and makes little garbage: the collections are then few and
// cheap, but the garbage would still fill whatever room it is given. GOGC overrides it.
func Frugal() (done func()) { return frugal(frugalFrom) }

// Lean is Frugal for a heap with so few pointers that a collection takes only some 20 ms for each gigabyte.
// It acts from three quarters of that size and besides, since the heap can grow by half before the next collection tells its size.
func Lean(besides uint64) (done func()) { return paceFrom(frugalFrom*3/4+besides, &pacing.lean) }

// FrugalEarly is Frugal from a quarter of that size, for work that nobody's writes wait for.
func FrugalEarly() (done func()) { return frugal(frugalFrom / 4) }

// FrugalWhile is Frugal for a heap of any size, until the large value that holder keeps is collected.
func FrugalWhile[T any](holder *T) {
	runtime.AddCleanup(holder, func(done func()) { done() }, frugal(0))
}

func frugal(from uint64) (done func()) { return paceFrom(from, &pacing.frugal) }

// paceFrom holds a count in pacing once the live heap has reached a size.
func paceFrom(from uint64, count *int) (done func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		if !awaitLiveHeap(ctx, from) {
			return
		}
		defer hold(count)()
		<-ctx.Done()
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// Live is the bytes that the last collection found in use.
func Live() uint64 { return read("/gc/heap/live:bytes") }

// read returns one of the runtime's metrics.
func read(name string) uint64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// awaitLiveHeap reports whether a collection found size bytes in use before ctx ended.
func awaitLiveHeap(ctx context.Context, size uint64) bool {
	for {
		if Live() >= size {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-time.After(100 * time.Millisecond):
		}
	}
}
