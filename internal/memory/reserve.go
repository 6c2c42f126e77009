package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// Reserve has the system back size bytes of the heap, in the background, and holds them
// until release is called. The heap then keeps them for good. A page's first use costs more
// than most work on it, most of all in a virtual machine, so this is for a process
// that is idle now and will soon need them in a hurry.
func Reserve(size uint64) (release func()) {
	const piece = 16 << 20
	pieces := make([][]byte, size/piece)
	var next atomic.Int64
	var touching sync.WaitGroup
	for range (runtime.GOMAXPROCS(0) + 1) / 2 {
		touching.Go(func() {
			for n := next.Add(1) - 1; n < int64(len(pieces)); n = next.Add(1) - 1 {
				pieces[n] = make([]byte, piece)
				for at := 0; at < piece; at += os.Getpagesize() {
					pieces[n][at] = 1
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		next.Store(int64(len(pieces)))
		touching.Wait()
		clear(pieces)
		keepHeap(size)
	})
}

// keepHeap has the collector wait until the heap has size bytes, or has grown by half. At
// its usual pace, the runtime would give the reserve back within a second.
func keepHeap(size uint64) {
	Growing()
	most := debug.SetMemoryLimit(-1)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	adjust := func() {
		const rest = 256 << 20 // stacks, and the runtime's own tables
		metrics.Read(live)
		debug.SetMemoryLimit(min(most, int64(max(size, live[0].Value.Uint64()*3/2)+rest)))
	}
	runtime.GC()
	adjust()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			adjust()
		}
	}()
}
