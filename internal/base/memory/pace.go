package memory

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// pacing is shared by all who set the collector's pace, so that their calls may overlap in any way.
var pacing struct {
	sync.Mutex
	// paused, lean and frugal count the calls of Growing, Lean and Frugal that are in force.
	paused, lean, frugal int
	// usual is the pace to go back to.
	usual int
}

// repace makes a change to pacing, and sets the pace that follows.
func repace(change func()) {
	pacing.Lock()
	defer pacing.Unlock()
	if pacing.paused+pacing.lean+pacing.frugal == 0 {
		pacing.usual = pace()
	}
	change()
	switch {
	case pacing.paused > 0:
		debug.SetGCPercent(-1)
	case pacing.lean > 0:
		debug.SetGCPercent(min(pacing.usual, leanPercent))
	case pacing.frugal > 0:
		debug.SetGCPercent(min(pacing.usual, frugalPercent))
	default:
		debug.SetGCPercent(pacing.usual)
	}
}

func pace() int { return int(int32(read("/gc/gogc:percent"))) }

func setPace(percent int) { repace(func() { pacing.usual = percent }) }

// hold adds one to a count in pacing, until done is called.
func hold(count *int) (done func()) {
	repace(func() { *count++ })
	return sync.OnceFunc(func() { repace(func() { *count-- }) })
}

// Growing pauses the collector until done is called, unless memory runs short. It
// is for work that keeps what it allocates, where each collection would free
// nothing and hold up every core.
func Growing() (done func()) { return hold(&pacing.paused) }

// Starting is Growing for a process whose start somebody waits for. Its heap would be collected a dozen times on the
// way to its working size, each time with every core waiting. It ends by itself, at startingHeap or after startingTime.
// Only the first call counts.
func Starting() { starting() }

var starting = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		go endAt(min(startingHeap, Allowed()/16), time.Now().Add(startingTime), Growing())
	}
})

const startingHeap, startingTime = 384 << 20, 2 * time.Second

func endAt(size uint64, deadline time.Time, end func()) {
	defer end()
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	for metrics.Read(heap); heap[0].Value.Uint64() < size && time.Now().Before(deadline); metrics.Read(heap) {
		time.Sleep(10 * time.Millisecond)
	}
}
