package memory

import (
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
