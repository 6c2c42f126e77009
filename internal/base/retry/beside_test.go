package retry

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
)

const usual = 5 * time.Second

func TestCallEndsHoweverSlowAndSoonAfterALoss(t *testing.T) {
	refused := errors.New("refused")
	for name, c := range map[string]struct {
		lostUntil, takes time.Duration // tries that start before lostUntil are never answered
		answer           error
		want             time.Duration
	}{
		"quick":                  {takes: time.Second, want: time.Second},
		"refused":                {takes: time.Second, answer: refused, want: time.Second},
		"slow":                   {takes: 19 * time.Second, want: 19 * time.Second},
		"very slow":              {takes: 100 * time.Second, want: (20 + 40 + 80 + 100) * time.Second},
		"lost once":              {lostUntil: time.Second, takes: time.Second, want: usual + time.Second},
		"lost for an hour":       {lostUntil: time.Hour, takes: time.Second, want: time.Hour + time.Second},
		"lost and then too slow": {lostUntil: time.Second, takes: 7 * time.Second, want: 27 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				var open atomic.Int32
				_, err := Beside(t.Context(), usual, func(ctx context.Context) (struct{}, error) {
					if open.Add(1) > 2 {
						t.Error("more than two tries are open")
					}
					defer open.Add(-1)
					if time.Since(began) < c.lostUntil {
						<-ctx.Done()
					}
					if !sleep.For(ctx, c.takes) {
						return struct{}{}, ctx.Err()
					}
					return struct{}{}, c.answer
				})
				if took := time.Since(began); !errors.Is(err, c.answer) || took != c.want || open.Load() != 0 {
					t.Errorf("got %v after %v with %d tries open, want %v after %v", err, took, open.Load(), c.answer, c.want)
				}
			})
		})
	}
}

func TestCallEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := Beside(ctx, usual, func(ctx context.Context) (int, error) {
			<-ctx.Done()
			return 0, ctx.Err()
		})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Error(err)
		}
	})
}
