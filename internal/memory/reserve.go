package memory

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// Reserve has the system back size bytes of the heap, in the background, and holds them
// until release is called. The heap then reuses them. A page's first use costs more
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
		runtime.GC()
	})
}
