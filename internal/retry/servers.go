package retry

import (
	"context"
	"time"
)

// One of four servers that are chosen at random is found 99 times in 100. A slow liar gains only the time.
const (
	serverTries     = 16
	serverTriesLast = 5 * time.Second
)

// AmongServers makes a request again while ask reports that the reply lacked what its URL is known to have.
// One URL may be several servers, whether or not a header says so, and a load balancer deals each request anew.
// To begin the whole read again would not do: dealt in rotation, its requests would fall as before.
// It reports whether the last reply still lacked it.
func AmongServers(ctx context.Context, ask func() (lacked bool)) bool {
	began := time.Now()
	for try := 1; ask(); try++ {
		if try == serverTries || time.Since(began) > serverTriesLast || ctx.Err() != nil {
			return true
		}
	}
	return false
}
