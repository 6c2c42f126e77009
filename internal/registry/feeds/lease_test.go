package feeds

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/state"
)

func TestAFeedThatNoPassHasRenewedAnswersNoQuery(t *testing.T) {
	w := newWorld("10.0.0.0/8")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		live := new(Live)
		live.Run(ctx, func() (*state.State, Source) { return w.State, Source{} }, slog.New(slog.DiscardHandler))
		answered := live.Current() != nil
		if time.Sleep(time.Minute); !answered || live.Current() != nil {
			t.Errorf("it answers at once: %v, and a minute later: %v", answered, live.Current() != nil)
		}
	})
}
