package retry

import (
	"sync/atomic"
	"time"
)

// A Limit is the time limit of work that is tried again and again, by a caller that cannot wait for ever.
// It doubles whenever a try runs out of it. The zero value is ready, and it is safe for concurrent use.
type Limit struct{ learned atomic.Int64 }

// Between returns the limit for the next try.
func (l *Limit) Between(least, most time.Duration) time.Duration {
	return max(least, min(time.Duration(l.learned.Load()), most))
}

// Took notes how long a try lasted, whether it ended by itself or ran out of time.
func (l *Limit) Took(d time.Duration) { l.learned.Store(int64(2 * d)) }
