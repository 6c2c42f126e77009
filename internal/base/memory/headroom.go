package memory

import (
	"os"
	"time"
)

// A server's heap grows by servingPercent between collections, but by no more than
// mostHeadroom, unless that is under leastPercent.
const (
	servingPercent, leastPercent = 30, 5
	mostHeadroom                 = 512 << 20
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
	return int(min(servingPercent, max(leastPercent, 100*mostHeadroom/max(live, 1))))
}
