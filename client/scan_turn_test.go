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
		began, turn := time.Now(), newLinkTurn()
		for range 4 {
			liar := new(endpoint)
			go func() {
				_ = turn.run(ctx, liar, func() error {
					for ctx.Err() == nil {
						liar.TileBytes.Add(steadyBytes)
						time.Sleep(readAttempt / 4)
					}
					return ctx.Err()
				})
			}()
			synctest.Wait()
		}
		err := turn.run(ctx, new(endpoint), func() error { return nil })
		if waited := time.Since(began); err != nil || waited > timeout/2 {
			t.Errorf("the honest replica was asked after %v of %v: %v", waited, timeout, err)
		}
		cancel()
		time.Sleep(timeout) // until the liars have ended
	})
}
