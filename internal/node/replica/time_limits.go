package replica

import (
	"context"
	"time"

	"meridian.example/cadastre/internal/base/retry"
	"meridian.example/cadastre/internal/node/peer"
)

// longestLimit bounds a wait for other nodes, during which a leader can neither resign nor take an upkeep.
const longestLimit = 20 * time.Second

// limits are the time limits of the questions that a replica asks until they are answered.
// The round trip between replicas says nothing of how far the cosigners are.
type limits struct {
	group                                *peer.Group
	witnesses, mirrors, lostRound, fence retry.Limit
}

// try returns the context for one try. Done ends it, and returns how long it lasted.
// If that tells how slow the others are, the next try gets twice as long.
func (s *limits) try(ctx context.Context, l *retry.Limit, least time.Duration) (_ context.Context, done func(telling bool) time.Duration) {
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, l.Between(s.group.Patience(least), longestLimit))
	return limited, func(telling bool) time.Duration {
		cancel()
		took := time.Since(began)
		switch {
		case ctx.Err() != nil: // the caller cut it short
		case telling:
			l.Took(took)
		default:
			l.Took(0)
		}
		return took
	}
}
