package memory

import (
	"os"
	"time"
)

// A server's heap grows by servingPercent between collections, but by no more than
// mostHeadroom, unless that is under leastPercent.
const (
	servingPercent, leastPercent = 30, 5
	leastHeadroom, mostHeadroom  = 32 << 20, 512 << 20
)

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
			if percent := servingPace(Live()); percent != last {
				last = percent
				setPace(percent)
			}
		}
	}()
}

func servingPace(live uint64) (percent int) {
	// A small state leaves mostly connections and their stacks, which are slow to mark.
	small := min(100, 100*leastHeadroom/max(live, 1))
	return int(max(small, min(servingPercent, max(leastPercent, 100*mostHeadroom/max(live, 1)))))
}
