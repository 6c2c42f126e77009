package replica

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/node/replica/consensus"
)

func TestACallOutlastsMissedHeartbeatsButNotAnElection(t *testing.T) {
	const silence = 100 * time.Millisecond
	for name, scene := range map[string]struct {
		then  consensus.Status
		lasts time.Duration
	}{
		"the leader is heard again": {consensus.Status{Leader: 1, Term: 2}, submitTimeout},
		"an election begins":        {consensus.Status{Term: 3}, silence},
		"nobody leads":              {consensus.Status{Term: 2}, leaderMayReturn},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			scene.then.Since = began.Add(silence)
			c := &forwarder{raftStatus: func() consensus.Status {
				if time.Since(began) < silence {
					return consensus.Status{Term: 2, Since: began}
				}
				return scene.then
			}}
			ctx, cancel := context.WithTimeout(t.Context(), submitTimeout)
			defer cancel()
			if c.awaitLoss(ctx, consensus.Status{Leader: 1, Term: 2}); time.Since(began) != scene.lasts {
				t.Errorf("%s: the call is given up after %v, want %v", name, time.Since(began), scene.lasts)
			}
		})
	}
}
