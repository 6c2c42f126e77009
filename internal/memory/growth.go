package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// pause is shared by all who have paused the collector.
var pause struct {
	sync.Mutex
	holders int
	percent int // to go back to
}

// Growing pauses the collector until done is called, unless memory runs short. It
// is for work that keeps what it allocates, where each collection would free
// nothing and hold up every core. Calls may overlap.
func Growing() (done func()) {
	pause.Lock()
	defer pause.Unlock()
	if pause.holders == 0 {
		pause.percent = debug.SetGCPercent(-1)
	}
	pause.holders++
	return sync.OnceFunc(func() {
		pause.Lock()
		defer pause.Unlock()
		pause.holders--
		if pause.holders == 0 {
			debug.SetGCPercent(pause.percent)
		}
	})
}

// Borrow takes size bytes from the system now, and gives them to the heap when
// release is called. A virtual machine can take 2 s over the first touch of a
// gigabyte, which a process that is waiting anyway can get done beforehand. What
// the heap then does not use goes back to the system by itself.
func Borrow(size uint64) (release func()) {
	const piece = 16 << 20
	pieces := make([][]byte, size/piece)
	defer Growing()()
	var touching sync.WaitGroup
	for i := range pieces {
		touching.Go(func() {
			pieces[i] = make([]byte, piece)
			for at := 0; at < piece; at += os.Getpagesize() {
				pieces[i][at] = 1
			}
		})
	}
	touching.Wait()
	return sync.OnceFunc(func() {
		clear(pieces)
		runtime.GC()
	})
}
