package fetch

import (
	"slices"
	"time"
)

// IsWiderThan reports whether r's link has lately carried so many bytes a second. One quick
// download shows that too, since a reader that is short of cores never fills its link.
func (r *Route) IsWiderThan(bytesPerSecond float64) bool {
	l := r.link
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.best.at(time.Now(), bestMemory) >= bytesPerSecond || slices.ContainsFunc(l.routes, func(r *Route) bool {
		speed, _ := r.lastSpeed()
		return speed >= bytesPerSecond
	})
}
