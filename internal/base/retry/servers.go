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

// A copy of the log gets 3 s to open, and a distant one that is empty must not use them up.
const (
	openingTries     = 3
	openingTriesLast = time.Second
)

// AmongServers makes a request again while ask reports that the reply lacked what its URL is known to have.
// One URL may be several servers, whether or not a header says so, and a load balancer deals each request anew.
// To begin the whole read again would not do: dealt in rotation, its requests would fall as before.
// It reports whether the last reply still lacked it.
func AmongServers(ctx context.Context, ask func() (lacked bool)) bool {
	return amongServers(ctx, 1, serverTriesLast, ask)
}

// AmongServersBriefly is AmongServers for a request that opens a copy of the log.
func AmongServersBriefly(ctx context.Context, ask func() (lacked bool)) bool {
	return amongServers(ctx, openingTries, openingTriesLast, ask)
}

func amongServers(ctx context.Context, atLeast int, limit time.Duration, ask func() (lacked bool)) bool {
	began := time.Now()
	for try := 1; ask(); try++ {
		if try == serverTries || try >= atLeast && time.Since(began) > limit || ctx.Err() != nil {
			return true
		}
	}
	return false
}
