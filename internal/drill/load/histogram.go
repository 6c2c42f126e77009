package load

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

// precision is the bits of a latency that its bucket keeps, so that a reported
// percentile is never below the true one and less than 1% above it.
const precision = 7

// A histogram counts latencies in microseconds, from many goroutines.
type histogram struct {
	counts [(64 - precision + 1) << precision]atomic.Int64
}

func (h *histogram) add(d time.Duration, n int) {
	micros := uint64(max(0, d.Microseconds()))
	shift := max(0, bits.Len64(micros)-precision-1)
	h.counts[shift<<precision+int(micros>>shift)].Add(int64(n))
}

func (h *histogram) total() (n int64) {
	for i := range h.counts {
		n += h.counts[i].Load()
	}
	return n
}

// quantile returns the milliseconds within which a share q of requests ended.
func (h *histogram) quantile(q float64) float64 {
	left := int64(math.Ceil(q * float64(h.total())))
	for i := 0; left > 0; i++ {
		left -= h.counts[i].Load()
		if left <= 0 {
			shift := max(0, i>>precision-1)
			return float64(uint64(i-shift<<precision+1)<<shift) / 1000
		}
	}
	return 0
}
