package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestReplicasThatSendJunkTakeHalfOfACallTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 16 * time.Second
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		call := &failover{began: time.Now()}
		for range 4 {
			liar := new(endpoint)
			go func() {
				for ctx.Err() == nil {
					liar.TileBytes.Add(steadyBytes)
					time.Sleep(readAttempt / 4)
				}
			}()
			call.awaitTurn(ctx, liar, nil)
		}
		if waited := time.Since(call.began); waited > timeout/2 {
			t.Errorf("the honest replica was asked after %v of %v", waited, timeout)
		}
		cancel()
		time.Sleep(timeout) // until the liars have ended
	})
}
