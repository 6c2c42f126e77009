package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/trusttest"
)

// All nodes were down as the survey began, but for a frozen witness, which keeps it from ending.
func TestCallAsksTheReplicasAgainWhileAFrozenWitnessHoldsTheSurvey(t *testing.T) {
	c, err := New(trusttest.Found(t, trusttest.Founding(1, 1, 1)), Options{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	synctest.Test(t, func(t *testing.T) {
		s := &survey{settled: make(chan struct{}), ended: make(chan struct{})}
		close(s.settled)
		c.surveys.latest, c.surveys.running = s, true
		ctx, cancel := context.WithTimeout(t.Context(), c.options.Timeout)
		defer cancel()
		call := failover{client: c, began: time.Now()}
		for time.Since(call.began) < 2*refusalPatience {
			if !call.again(ctx, refusalPatience) {
				t.Fatalf("it gave up after %v", time.Since(call.began))
			}
		}
		close(s.ended)
		if !call.again(ctx, refusalPatience) || call.again(ctx, refusalPatience) {
			t.Error("the survey's end was not followed by one last round")
		}
	})
}
