package memory

import (
	"os"
	"sync/atomic"
	"time"
)

// A server's heap grows by servingPercent between collections, but by no more than
// mostHeadroom, unless that is under leastPercent.
const (
	servingPercent, leastPercent = 30, 5
	leastHeadroom, mostHeadroom  = 32 << 20, 512 << 20
)

// Stacks are slow to mark, and a leader has some for each cosigner. So each of their bytes earns headroomPerStackByte,
// up to mostHeadroom. Anyone's connections have stacks too, so only stacksPerCosigner count. See journal/thousand-witnesses.md.
const headroomPerStackByte, stacksPerCosigner, mostPercent = 48, 16 << 10, 400

var cosigners atomic.Uint64

// ExpectCosigners tells Serving how many cosigners this process may call.
func ExpectCosigners(n int) { cosigners.Store(uint64(n)) }

// Serving paces the collector for the rest of a process whose heap is mostly a state. The default would
// double that heap, though its packs have no pointers and are quick to mark. GOGC overrides it.
func Serving() {
	if os.Getenv("GOGC") != "" {
		return
	}
	setPace(servingPercent)
	go func() {
		last := servingPercent
		for range time.Tick(time.Second) {
			if percent := servingPace(Live(), read("/gc/scan/stack:bytes"), cosigners.Load()); percent != last {
				last = percent
				setPace(percent)
			}
		}
	}()
}

func servingPace(live, stacks, cosigners uint64) (percent int) {
	share := func(headroom uint64) uint64 { return 100 * headroom / max(live, 1) }
	forState := min(servingPercent, max(leastPercent, share(mostHeadroom)))
	forSmallState := min(100, share(leastHeadroom))
	forStacks := min(mostPercent, share(min(mostHeadroom, headroomPerStackByte*min(stacks, stacksPerCosigner*cosigners))))
	return int(max(forState, forSmallState, forStacks))
}
